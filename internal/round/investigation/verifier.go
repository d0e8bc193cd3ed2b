package investigation

import (
	"cmp"
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/wire"
)

// Verifier does the cryptography of one investigation. It is for workers, and is safe for concurrent use.
type Verifier struct {
	scope        *Scope
	getQuestions func() *protocol.QuestionSet
}

// NewVerifier returns the verifier of scope. It decodes the roster at its first use.
func NewVerifier(scope *Scope) *Verifier {
	return &Verifier{scope: scope, getQuestions: sync.OnceValue(func() *protocol.QuestionSet {
		roster, err := wire.Decode[protocol.Roster](scope.Roster)
		if err != nil {
			panic(fmt.Sprintf("roster of the investigated round %d: %v", scope.Subject.Masks.Domain.Round, err))
		}
		return protocol.NewQuestionSet(scope.Subject, roster.Members, scope.Credited)
	})}
}

// VerifyDelivery returns the summary of an untrusted delivery, or its first fault.
func (verifier *Verifier) VerifyDelivery(delivery *protocol.AnswerDelivery) (*protocol.AnswerSummary, error) {
	answerCount := len(delivery.Answers)
	if answerCount > protocol.MaxAnswersPerDelivery || (answerCount == 0) == (delivery.Refutation == nil) {
		return nil, fmt.Errorf("delivery has %d answers, expected either 1 to %d or a refutation",
			answerCount, protocol.MaxAnswersPerDelivery)
	}
	summary, errs := verifier.SummarizeDelivery(delivery)
	return summary, cmp.Or(errs...)
}

// SummarizeDelivery returns the summary of the valid parts of delivery, and nil or the fault of each part: the
// refutation, or else each answer.
func (verifier *Verifier) SummarizeDelivery(delivery *protocol.AnswerDelivery) (*protocol.AnswerSummary, []error) {
	summary := &protocol.AnswerSummary{Round: verifier.scope.Subject.Masks.Domain.Round}
	errs := make([]error, 1)
	if delivery.Refutation != nil {
		summary.Edge, errs[0] = verifier.recomputeEdge(delivery.Refutation)
	} else {
		summary.Answers, errs = verifier.verifyAnswers(delivery.Answers)
	}
	return summary, errs
}

func (verifier *Verifier) verifyAnswers(answers []answer.Answer) (verified []protocol.VerifiedAnswer, errs []error) {
	errs = make([]error, len(answers))
	var questions []*answer.Question
	var candidates []answer.Answer
	var answerIndexes []int
	for index, candidate := range answers {
		position, isCredited := verifier.getQuestions().FindCredited(candidate.Workstation)
		if !isCredited {
			errs[index] = fmt.Errorf("workstation %d is not credited", candidate.Workstation)
			continue
		}
		questions = append(questions, verifier.getQuestions().BuildQuestion(position, verifier.scope.Budgets[position]))
		candidates = append(candidates, candidate)
		answerIndexes = append(answerIndexes, index)
	}
	for index, err := range answer.VerifyAnswers(questions, candidates) {
		errs[answerIndexes[index]] = err
		if err == nil {
			verified = append(verified, summarizeAnswer(questions[index], &candidates[index]))
		}
	}
	return verified, errs
}

func summarizeAnswer(question *answer.Question, valid *answer.Answer) protocol.VerifiedAnswer {
	verified := protocol.VerifiedAnswer{
		Workstation: valid.Workstation, Hospital: question.Member.Hospital, MaskedSketch: valid.MaskedSketch,
	}
	for index, neighbor := range question.Neighbors {
		verified.Edges = verified.Edges.AppendEdge(protocol.Edge{
			Neighbor: neighbor.Workstation, Hospital: neighbor.Hospital, Commitment: valid.GetCommitment(index),
		})
	}
	return verified
}

func (verifier *Verifier) recomputeEdge(refutation *protocol.EdgeRefutation) (*protocol.RecomputedEdge, error) {
	dispute := verifier.getQuestions().BuildDispute(refutation.Workstation, refutation.Neighbor)
	if dispute == nil {
		return nil, fmt.Errorf("workstation %d or %d is not credited", refutation.Workstation, refutation.Neighbor)
	}
	evidence := answer.Evidence{Dispute: *dispute, Refutation: refutation.Refutation}
	commitment, err := evidence.ComputeCommitment()
	if err != nil {
		return nil, err
	}
	return &protocol.RecomputedEdge{Evidence: evidence, Commitment: commitment}, nil
}

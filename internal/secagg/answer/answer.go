// Package answer creates and verifies what a workstation sends in an investigation.
//
// An Answer proves that the sketch of the workstation's update is within its budget, given a commitment to the sketch
// of each pair mask. Both ends of an edge commit to it. If they differ, a Refutation opens that edge, so that anyone
// can recompute it. The mask key authenticates both, so neither depends on the enrollment, which may have changed.
// The package has no I/O or clock.
package answer

import (
	"fmt"
	"io"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// CommitmentLength is the number of bytes that each neighbor adds to an Answer.
const CommitmentLength = len(normproof.Commitment{})

// Subject is what all questions of one investigation share.
type Subject struct {
	Masks mask.Context
	// Seed expands to the sketch matrix.
	Seed           wire.Digest
	ParameterCount int
}

// Question is what one credited workstation must answer. The workstation must derive it from certified entries:
// with a false list of neighbors, its answer would reveal the sketch of its update.
type Question struct {
	Subject Subject
	Member  mask.Member
	// Budget bounds the L2 norm of the member's encoded update. It is at most sketch.MaxBudget.
	Budget uint64
	// Neighbors lists the member's credited neighbors by increasing ID.
	Neighbors []mask.Member
}

// Answer is a workstation's reply to a Question.
type Answer struct {
	_           struct{} `cbor:",toarray"`
	Workstation uint32
	// MaskedSketch is the sketch of the update plus the pair masks of the credited neighbors.
	MaskedSketch sketch.Sketch
	// Commitments has CommitmentLength bytes for each neighbor.
	Commitments []byte
	Proof       []byte
	Signature   []byte
}

// GetCommitment returns the commitment of a verified answer to its edge to Question.Neighbors[index].
func (answer *Answer) GetCommitment(index int) normproof.Commitment {
	return normproof.Commitment(answer.Commitments[index*CommitmentLength:])
}

// Witness holds the secret sketches behind an Answer.
type Witness struct {
	Update sketch.Sketch
	// Edges is parallel to Question.Neighbors.
	Edges []normproof.Opening
}

// ComputeWitness sketches each pair mask and update, the member's encoded update as field elements.
// For a large model it takes nearly all the time of an answer.
func (question *Question) ComputeWitness(maskKey escrow.Scalar, update sketch.Source) (*Witness, error) {
	key, err := question.Member.DecodeMaskKey(maskKey)
	if err != nil {
		return nil, err
	}
	masks := question.Subject.Masks
	var terms []prg.Term
	for _, neighbor := range question.Neighbors {
		point, err := neighbor.DecodePublicKey()
		if err != nil {
			return nil, err
		}
		point.ScalarMult(key, point)
		terms = append(terms, masks.DerivePairTerm(question.Member.Workstation, neighbor.Workstation, point))
	}
	openings, updateSketches := question.Subject.sketchEdges(terms, update)
	return &Witness{Update: updateSketches[0], Edges: openings}, nil
}

// CreateAnswer returns normproof.ErrOverBudget if the update of witness fails the norm test. Repeated calls differ
// only in the proof and the signature.
func (question *Question) CreateAnswer(random io.Reader, maskKey escrow.Scalar, witness *Witness) (*Answer, error) {
	key, err := question.Member.DecodeMaskKey(maskKey)
	if err != nil {
		return nil, err
	}
	answer := &Answer{Workstation: question.Member.Workstation, MaskedSketch: witness.Update}
	for index, opening := range witness.Edges {
		commitment := opening.ComputeCommitment()
		answer.Commitments = append(answer.Commitments, commitment[:]...)
		if question.isEdgeNegative(index) {
			answer.MaskedSketch = answer.MaskedSketch.Subtract(opening.Sketch)
		} else {
			answer.MaskedSketch = answer.MaskedSketch.Add(opening.Sketch)
		}
	}
	statement := question.buildStatement(answer)
	proof, err := normproof.CreateProof(random, statement, witness.Edges)
	if err != nil {
		return nil, err
	}
	answer.Proof = proof
	answer.Signature = proveKey(question.hashAnswer(statement, answer), key)
	return answer, nil
}

// VerifyAnswers returns nil or the fault of each answer. answers is untrusted, and parallel to questions.
func VerifyAnswers(questions []*Question, answers []Answer) []error {
	errs := make([]error, len(answers))
	var claims []normproof.Claim
	var answerIndexes []int
	for index, question := range questions {
		statement, err := question.authenticateAnswer(&answers[index])
		if err != nil {
			errs[index] = err
			continue
		}
		claims = append(claims, normproof.Claim{Statement: statement, Proof: answers[index].Proof})
		answerIndexes = append(answerIndexes, index)
	}
	for position, err := range normproof.VerifyClaims(claims) {
		errs[answerIndexes[position]] = err
	}
	return errs
}

// authenticateAnswer checks all of answer but its proof, and returns the statement of that proof.
func (question *Question) authenticateAnswer(answer *Answer) (*normproof.Statement, error) {
	expectedLength := CommitmentLength * len(question.Neighbors)
	if answer.Workstation != question.Member.Workstation || len(answer.Commitments) != expectedLength {
		return nil, fmt.Errorf("the answer is of workstation %d with %d bytes of commitments, expected %d with %d",
			answer.Workstation, len(answer.Commitments), question.Member.Workstation, expectedLength)
	}
	publicKey, err := question.Member.DecodePublicKey()
	if err != nil {
		return nil, err
	}
	statement := question.buildStatement(answer)
	if !verifyKeyProof(question.hashAnswer(statement, answer), answer.Signature, publicKey) {
		return nil, fmt.Errorf("the answer is not signed with the mask key of workstation %d", answer.Workstation)
	}
	return statement, nil
}

func (question *Question) isEdgeNegative(index int) bool {
	return mask.IsPairMaskSubtracted(question.Member.Workstation, question.Neighbors[index].Workstation)
}

func (question *Question) buildStatement(answer *Answer) *normproof.Statement {
	statement := &normproof.Statement{
		Context:      question.Subject.Masks.Domain.Hash("question", question),
		Budget:       question.Budget,
		MaskedSketch: answer.MaskedSketch,
	}
	for index := range question.Neighbors {
		edge := normproof.Edge{Commitment: answer.GetCommitment(index), IsNegative: question.isEdgeNegative(index)}
		statement.Edges = append(statement.Edges, edge)
	}
	return statement
}

func (question *Question) hashAnswer(statement *normproof.Statement, answer *Answer) wire.Digest {
	domain := question.Subject.Masks.Domain
	return domain.Hash("answer", statement.Context, answer.MaskedSketch, answer.Commitments, answer.Proof)
}

// sketchEdges returns the opening of each pair mask, without its sign, and the sketches of others from the same pass.
func (subject Subject) sketchEdges(terms []prg.Term, others ...sketch.Source) ([]normproof.Opening, []sketch.Sketch) {
	var sources []sketch.Source
	for _, term := range terms {
		sources = append(sources, prg.NewMaskSet([]prg.Term{{Seed: term.Seed}}).AddTo)
	}
	sources = append(sources, others...)
	// Answers and refutations are computed beside the next round.
	sketches := sketch.NewBackgroundMatrix(subject.Seed).ComputeSketches(sources, 0, subject.ParameterCount)
	openings := make([]normproof.Opening, len(terms))
	for index, term := range terms {
		blindingSeed := subject.Masks.Domain.Hash("edge-blinding", subject.Seed, term.Seed[:])
		openings[index] = normproof.Opening{Sketch: sketches[index], BlindingSeed: blindingSeed}
	}
	return openings, sketches[len(terms):]
}

package submission

import (
	"encoding/json"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
)

// Standing is what a certified entry asks of a workstation. Exactly one field is set. A validator may present an
// outdated one; acting on that repeats a request and reveals nothing new.
type Standing struct {
	// IsReleased means that the workstation owes nothing, and deletes its obligation and update.
	IsReleased bool
	Question   *answer.Question
	// Disputes lists the edges that the workstation must open.
	Disputes []*answer.Dispute
}

// VerifyStanding verifies the response to protocol.GetStanding, SubmitAnswer or SubmitRefutations. An error is the
// fault of the validator that answered.
func (obligation *Obligation) VerifyStanding(trust *Trust, response *protocol.Response) (*Standing, error) {
	var header auditlog.Header
	if response.Proof == nil || json.Unmarshal([]byte(response.Proof.Entry), &header) != nil {
		return nil, fmt.Errorf("the response has no entry, expected the standing in round %d", obligation.GetRound())
	}
	if header.Type != auditlog.TypeRoundOpen && header.Round != obligation.GetRound() {
		return nil, fmt.Errorf("the standing is of round %d, expected %d", header.Round, obligation.GetRound())
	}
	if header.Type == auditlog.TypeInvestigation {
		return obligation.verifyDemand(trust, response)
	}
	isReleased, err := obligation.verifyRelease(trust, response, header.Type)
	if err != nil {
		return nil, err
	}
	if !isReleased {
		return nil, fmt.Errorf("the %q entry does not release workstation %d from round %d",
			header.Type, obligation.Workstation, obligation.GetRound())
	}
	return &Standing{IsReleased: true}, nil
}

func (obligation *Obligation) verifyRelease(trust *Trust, response *protocol.Response, entryType string) (bool, error) {
	switch entryType {
	case auditlog.TypeRoundOpen:
		entry, err := verifyEntry[auditlog.RoundOpen](trust, response, entryType)
		if err != nil {
			return false, err
		}
		opening, err := decodeCertified[protocol.Opening]("opening", response.Opening, entry.OpeningDigest)
		return err == nil && obligation.IsReleasedBy(opening), err
	case auditlog.TypeAnswer:
		entry, err := verifyEntry[auditlog.Answer](trust, response, entryType)
		return err == nil && entry.WorkstationID == obligation.Workstation && len(entry.Disputes) == 0, err
	case auditlog.TypeDisputeEnd:
		entry, err := verifyEntry[auditlog.DisputeEnd](trust, response, entryType)
		return err == nil && entry.WorkstationID == obligation.Workstation, err
	case auditlog.TypeClearance:
		entry, err := verifyEntry[auditlog.Clearance](trust, response, entryType)
		return err == nil && entry.Hospital == obligation.Hospital, err
	case auditlog.TypeVerdict:
		entry, err := verifyEntry[auditlog.Verdict](trust, response, entryType)
		return err == nil && entry.Hospital == obligation.Hospital && entry.Verdict == auditlog.VerdictGuilty, err
	}
	return false, nil
}

// verifyDemand derives the question or the disputes from a response with an investigation entry.
func (obligation *Obligation) verifyDemand(trust *Trust, response *protocol.Response) (*Standing, error) {
	entry, err := verifyEntry[auditlog.Investigation](trust, response, auditlog.TypeInvestigation)
	if err != nil {
		return nil, err
	}
	roster, err := decodeCertified[protocol.Roster]("roster", response.Roster, obligation.Masks.Roster)
	if err != nil {
		return nil, err
	}
	subject := answer.Subject{Masks: obligation.Masks, Seed: entry.Seed, ParameterCount: obligation.ParameterCount}
	questions := protocol.NewQuestionSet(subject, roster.Members, entry.Credited)
	position, isCredited := questions.FindCredited(obligation.Workstation)
	switch {
	case entry.RosterDigest != obligation.Masks.Roster:
		return nil, fmt.Errorf("the investigation has roster %s, expected %s",
			entry.RosterDigest, obligation.Masks.Roster)
	case !isCredited:
		return &Standing{IsReleased: true}, nil
	case response.AnswerProof != nil:
		return obligation.verifyDisputes(trust, response.AnswerProof, questions)
	}
	question := questions.BuildQuestion(position, obligation.Budget)
	// The answer is masked only by the credited neighbors, so more than f hospitals must be among them.
	hospitals := map[identity.HospitalIndex]bool{}
	for _, neighbor := range question.Neighbors {
		hospitals[neighbor.Hospital] = true
	}
	if len(hospitals) < obligation.MinNeighborHospitals {
		return nil, fmt.Errorf("the question has credited neighbors in %d hospitals, expected at least %d",
			len(hospitals), obligation.MinNeighborHospitals)
	}
	return &Standing{Question: question}, nil
}

func (obligation *Obligation) verifyDisputes(
	trust *Trust, proof *auditlog.Proof, questions *protocol.QuestionSet,
) (*Standing, error) {
	entry, err := auditlog.VerifyEntry[auditlog.Answer](trust.GetVerifier(), *proof, auditlog.TypeAnswer)
	if err != nil {
		return nil, err
	}
	if entry.Round != obligation.GetRound() || entry.WorkstationID != obligation.Workstation {
		return nil, fmt.Errorf("the answer entry is of workstation %d in round %d, expected %d in round %d",
			entry.WorkstationID, entry.Round, obligation.Workstation, obligation.GetRound())
	}
	standing := &Standing{IsReleased: len(entry.Disputes) == 0}
	for _, logged := range entry.Disputes {
		dispute := questions.BuildDispute(obligation.Workstation, logged.NeighborID)
		if dispute == nil {
			return nil, fmt.Errorf("the disputed neighbor %d is not credited", logged.NeighborID)
		}
		standing.Disputes = append(standing.Disputes, dispute)
	}
	return standing, nil
}

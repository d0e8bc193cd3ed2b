package submission

import (
	"fmt"
	"io"
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/mask"
)

// Obligation is what a workstation keeps, besides its encoded update, to answer if the round is investigated. It has
// no self-mask seed, so it cannot mask another update. It is immutable.
//
// The workstation sends GetStandingRequest. It passes each response to VerifyStanding and sends the result of
// MakeRequest, until its standing is released.
type Obligation struct {
	Masks          mask.Context
	Workstation    uint32
	Hospital       string
	ParameterCount int
	Budget         uint64
	// MinNeighborHospitals is m of the abort rule in the round.
	MinNeighborHospitals int
	// MaskKey is as secret as the update.
	MaskKey escrow.Scalar
}

// NewObligation returns the obligation for the update that Mask gets next. It fails when Mask would.
func (participation *Participation) NewObligation() (*Obligation, error) {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	if _, err := participation.getWeightLocked(); err != nil {
		return nil, err
	}
	opening := participation.opening
	return &Obligation{
		Masks: mask.Context{
			Domain: opening.Domain, Roster: participation.roster.digest, Model: opening.Model,
		},
		Workstation:          participation.enrollment.ID,
		Hospital:             participation.enrollment.Hospital,
		ParameterCount:       opening.GetUpdateLength(),
		Budget:               participation.roster.budget,
		MinNeighborHospitals: opening.Settings.GetMinNeighborHospitals(len(opening.Hospitals)),
		MaskKey:              participation.secrets.MaskKey,
	}, nil
}

// GetRound returns the round of the update.
func (obligation *Obligation) GetRound() uint64 { return obligation.Masks.Domain.Round }

// IsReleasedBy reports whether a certified opening shows that the round has ended and has no open investigation.
func (obligation *Obligation) IsReleasedBy(opening *protocol.Opening) bool {
	round := obligation.GetRound()
	return opening.Domain.Ledger == obligation.Masks.Domain.Ledger && opening.Domain.Round > round &&
		!slices.Contains(opening.InvestigatedRounds, round)
}

// GetStandingRequest returns the protocol.GetStanding request.
func (obligation *Obligation) GetStandingRequest() protocol.Request {
	return protocol.Request{Operation: protocol.GetStanding, Round: obligation.GetRound()}
}

// MakeRequest returns the answer or the refutations that standing, which is not released, asks for. encoded is the
// update as Mask got it, and is read only if standing has a Question. random must be secret and fresh. The error is
// normproof.ErrOverBudget if encoded fails the norm test.
func (obligation *Obligation) MakeRequest(
	random io.Reader, standing *Standing, encoded []int32,
) (protocol.Request, error) {
	if standing.Question == nil {
		return obligation.makeRefutations(standing.Disputes)
	}
	if len(encoded) != obligation.ParameterCount {
		return protocol.Request{}, fmt.Errorf("the update has %d parameters, expected %d",
			len(encoded), obligation.ParameterCount)
	}
	witness, err := standing.Question.ComputeWitness(obligation.MaskKey, func(tile []uint32, offset int) {
		field.ReduceSigned(tile, encoded[offset:][:len(tile)])
	})
	if err != nil {
		return protocol.Request{}, err
	}
	created, err := standing.Question.CreateAnswer(random, obligation.MaskKey, witness)
	return protocol.Request{Operation: protocol.SubmitAnswer, Round: obligation.GetRound(), Answer: created}, err
}

func (obligation *Obligation) makeRefutations(disputes []*answer.Dispute) (protocol.Request, error) {
	request := protocol.Request{Operation: protocol.SubmitRefutations, Round: obligation.GetRound()}
	for _, dispute := range disputes {
		refutation, err := dispute.CreateRefutation(obligation.MaskKey)
		if err != nil {
			return protocol.Request{}, err
		}
		request.Refutations = refutation.AppendTo(request.Refutations)
	}
	return request, nil
}

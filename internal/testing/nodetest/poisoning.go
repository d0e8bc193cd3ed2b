package nodetest

import (
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// MaskGarbage waits for the roster, and masks an update that fails the norm test. It leaves no Respondent.
func (workstation *Workstation) MaskGarbage() {
	cluster := workstation.cluster
	_, _, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
	cluster.RequireNoError(err)
	values := make([]int32, cluster.parameterCount)
	workstation.Update, err = workstation.Participation.Mask(values, nil)
	cluster.RequireNoError(err)
	values[0] = field.Modulus / 2 // An update is masked when it is first read.
}

// AnswerWithFalseEdges gives a valid answer whose commitments to the neighbors in hospitals are wrong.
func (respondent *Respondent) AnswerWithFalseEdges(hospitals ...identity.HospitalIndex) *submission.Standing {
	cluster := respondent.Owner.cluster
	question := respondent.FetchStanding().Question
	witness, err := question.ComputeWitness(respondent.MaskKey, func(tile []uint32, offset int) {
		field.ReduceSigned(tile, respondent.Plaintext[offset:][:len(tile)])
	})
	cluster.RequireNoError(err)
	for index, neighbor := range question.Neighbors {
		if slices.Contains(hospitals, neighbor.Hospital) {
			witness.Edges[index].BlindingSeed[respondent.Workstation] ^= 1
		}
	}
	created, err := question.CreateAnswer(rand.NewChaCha8(deriveSeed("false edges")), respondent.MaskKey, witness)
	cluster.RequireNoError(err)
	request := protocol.Request{Operation: protocol.SubmitAnswer, Round: respondent.GetRound(), Answer: created}
	return respondent.SendRequest(request)
}

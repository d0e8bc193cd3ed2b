package simulation

import (
	"math/rand/v2"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// drawFirewalls has its own generator, so that it changes no other part of a seed's schedule.
func (schedule *Schedule) drawFirewalls() {
	const stream = 15
	random := rand.New(rand.NewPCG(schedule.Seed, stream))
	for index := range schedule.Hospitals {
		// Behind a validator that never serves them, workstations are promised nothing.
		hospital := &schedule.Hospitals[index]
		isServed := hospital.isHonest() && !hospital.IsDown && schedule.isPermanent(index)
		hospital.IsFirewalled = random.IntN(2) == 0 && isServed
	}
}

// settleRound learns the outcome of round from the own validator alone, as a firewalled workstation does after a
// restart. That validator must prove the credit or its absence, whatever it has lost or missed during the run.
func (workstation *workstation) settleRound(actor *actor, round uint64) {
	resultRequest := protocol.Request{Operation: protocol.GetResult, Round: round}
	result := workstation.requestWithFailover(actor, resultRequest)
	answer := workstation.runWithFailover(actor, operation{
		round: round, proveRefusal: proveByResult(round),
		exchange: func(opened *connection) *protocol.Response {
			// Like the real client, it waits for the result at the same gateway, which may lag behind the other.
			response := opened.call(resultRequest, nil)
			if response.Refusal != nil {
				return response
			}
			return opened.call(protocol.Request{Operation: protocol.GetReceipt, Round: round}, nil)
		},
	})
	key := workstation.key.GetPublicKey()
	if answer.Refusal == nil {
		_, err := workstation.trust.VerifyReceipt(answer, round, key)
		requireNoError(err, "verify a receipt behind a firewall")
		actor.requireLogged(answer.Proof)
		return
	}
	requireNoError(workstation.trust.VerifyAbsence(submission.AbsenceClaim{
		Round: round, Key: key, Opening: answer.Proof, Result: result,
		FetchEntries: func(start, end int64) ([][]byte, error) {
			request := protocol.Request{Operation: protocol.GetEntries, Start: start, End: end}
			return workstation.requestWithFailover(actor, request).Entries, nil
		},
	}), "verify a missing credit behind a firewall")
	for _, entry := range actor.history.entries {
		credit, err := auditlog.ParseEntry[auditlog.Contribution](entry, auditlog.TypeContribution)
		if err == nil && credit.Round == round && credit.Workstation == workstation.name {
			actor.fail("%s accepts a missing credit in round %d, but the log has %s", workstation.name, round, entry)
		}
	}
	actor.count("missing credits proven")
}

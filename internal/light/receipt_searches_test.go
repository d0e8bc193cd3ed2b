package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestSimultaneousProofsOfAbsenceEndBeforeTheClientsTimeout(t *testing.T) {
	const workstationCount, proofTimeout = 40, 3 * time.Second
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, workstationCount, nodetest.ParameterCount)
	member := cluster.Validators[memberIndex]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	cluster.RunRound(cluster.Workstations[:memberIndex*workstationCount]...)
	cluster.WaitUntil("round 2", func() bool { return member.Core.GetStatus().Round == 2 })
	for start, roundTrip := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond} {
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind == wire.KindQueryAnswer {
				envelope.Delay = roundTrip
			}
		}
		proofCount, maxProofTime := 0, time.Duration(0)
		for _, workstation := range cluster.Workstations[memberIndex*workstationCount:] {
			session := nodetest.OpenSession(member.Core, workstation.Key.GetPublicKey())
			receipt := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
			page := protocol.Request{Operation: protocol.GetEntries, Start: int64(start), End: 9}
			session.HandleRequest(&receipt, func(*protocol.Response) {
				refusedAt := cluster.Elapsed
				session.HandleRequest(&receipt, func(*protocol.Response) {
					session.HandleRequest(&page, func(*protocol.Response) {
						proofCount++
						maxProofTime = max(maxProofTime, cluster.Elapsed-refusedAt)
					})
				})
			})
		}
		cluster.WaitUntil("all proofs", func() bool { return proofCount == workstationCount })
		if maxProofTime >= proofTimeout {
			t.Errorf("roundTrip=%v: a proof takes %v, expected less than %v", roundTrip, maxProofTime, proofTimeout)
		}
	}
}

package light_test

import (
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestScanOfTheLogIsChargedToTheLightGateway(t *testing.T) {
	const workstationCount, entryBytes = 5, 600
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, workstationCount, nodetest.ParameterCount)
	member := cluster.Validators[memberIndex]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	cluster.RunRound(cluster.Workstations[:memberIndex*workstationCount]...)
	cluster.WaitUntil("round 2", func() bool { return member.Core.GetStatus().Round == 2 })
	scannedBytes := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindQueryAnswer {
			scannedBytes = max(scannedBytes, envelope.Message.GetScannedBytes())
		}
	}
	session := nodetest.OpenSession(member.Core, cluster.Workstations[memberIndex*workstationCount].Key.GetPublicKey())
	receipt := protocol.Request{Operation: protocol.GetReceipt, Round: 1}
	isAnswered := false
	session.HandleRequest(&receipt, func(*protocol.Response) {
		session.HandleRequest(&receipt, func(*protocol.Response) { isAnswered = true })
	})
	cluster.WaitUntil("the refusal", func() bool { return isAnswered })
	if expected := memberIndex * workstationCount * entryBytes; scannedBytes < expected {
		t.Errorf("the answer is charged for %d scanned bytes, expected at least %d", scannedBytes, expected)
	}
}

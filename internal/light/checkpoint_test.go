package light_test

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

func TestGatewayLooksPastAValidatorThatIsBehindItsClient(t *testing.T) {
	fixture := newFixture(t).startMember()
	key := fixture.own[0].Key
	request := protocol.Request{Operation: protocol.GetCheckpoint}
	stale := fixture.Validators[0].Call(key, request).Checkpoint
	fixture.RunRound(fixture.Workstations...)
	expected, err := auditlog.ParseHead(fixture.Validators[0].Call(key, request).Checkpoint)
	fixture.RequireNoError(err)
	fixture.falsifyAnswers(func(response *protocol.Response) { response.Checkpoint = stale })
	// The second size is that of a client after a true rollback, which must get the evidence.
	for _, knownSize := range []int64{expected.Size, expected.Size + 1} {
		request.KnownSize = knownSize
		for range fixture.Committee.Keys {
			if actual, _ := auditlog.ParseHead(fixture.member.Call(key, request).Checkpoint); actual != expected {
				t.Fatalf("knownSize=%d: the checkpoint has size %d, expected %d", knownSize, actual.Size, expected.Size)
			}
		}
	}
}

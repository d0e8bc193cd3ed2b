package ledger

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Such a payload would otherwise move between the two queues, and start an empty job each time.
func TestEvictedPayloadOfALaterRoundLeavesTheValidationQueues(t *testing.T) {
	committee := &identity.Committee{Keys: make([]identity.PublicKey, 4)}
	lagging := &instance{committee: committee, pool: mempool.NewPool(0, 0)}
	author := identity.ValidatorIndex(identity.HospitalIndex(1).GetStandby())
	evicted := &mempool.Entry{Payload: &protocol.Payload{Author: author, Round: 1}, Digest: wire.Digest{1}}
	if !lagging.isAuthorKeyUnknown(evicted) {
		t.Fatal("the payload does not wait for its round")
	}
	queue := &lagging.validation
	queue.earlyEntries = []*mempool.Entry{evicted}
	lagging.resumeEarlyEntries()
	if queuedCount := len(queue.entries) + len(queue.earlyEntries); queuedCount != 0 {
		t.Errorf("%d entries are queued, expected 0", queuedCount)
	}
}

package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// Entries leave from the front, so the one that is being written leaves only with all that were taken before it.
func TestEarlyAcknowledgementsReleaseEachEntryOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	queue := newSendQueue(4)
	for sequence := range uint64(20_000) {
		_, isFound := queue.take(sequence)
		for range random.IntN(4) {
			switch random.IntN(8) {
			case 0:
				queue.acknowledge(math.MaxUint64)
			case 1:
				queue.acknowledge(sequence - random.Uint64N(3))
			case 2:
				queue.expire(time.Now().Add(time.Hour))
			default:
				message := wire.NewMessage(wire.KindArtifact, random.Uint64())
				queue.push(message.WithPriority(wire.Priority(random.IntN(4))), math.MaxInt)
			}
		}
		if isFound && random.IntN(2) == 0 {
			queue.dropTaken()
		}
		expectedBytes := 0
		for _, entry := range queue.entries {
			expectedBytes += entry.message.GetSize()
		}
		if queue.sizeBytes != expectedBytes {
			t.Fatalf("sequence=%d: sizeBytes is %d, expected %d", sequence, queue.sizeBytes, expectedBytes)
		}
	}
}

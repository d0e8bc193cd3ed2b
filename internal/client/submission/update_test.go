package submission

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

func newUnmaskedUpdate(length, maskCount int) *Update {
	terms := make([]prg.Term, maskCount)
	for index := range terms {
		terms[index] = prg.Term{Seed: prg.Seed{byte(index)}, IsNegative: index%2 == 1}
	}
	return &Update{
		vector: make([]uint32, length), addMasks: prg.NewMaskSet(terms).AddTo,
		hasher: wire.Domain{}.NewBulkHasher("test"),
	}
}

func TestChunksThatAreMaskedInParallelMatchOneCall(t *testing.T) {
	update := newUnmaskedUpdate(2*minStepCount*chunkLength+chunkLength+5, 1)
	expected := make([]uint32, len(update.vector))
	update.addMasks(expected, 0)
	var written bytes.Buffer
	written.Grow(update.GetSizeBytes())
	requireValue(update.WriteTo(&written))
	if !bytes.Equal(written.Bytes(), field.AsBytes(expected)) {
		t.Error("the written bytes differ from the masks of one call")
	}
	if digest := (wire.Domain{}).HashBulk("test", written.Bytes()); update.GetDigest() != digest {
		t.Errorf("digest=%s, expected %s", update.GetDigest(), digest)
	}
}

func TestRemainderHasTheMaskedBytesAfterTheGatewaysPart(t *testing.T) {
	const length = 2*chunkLength + 5
	expected := field.AsBytes(newUnmaskedUpdate(length, 1).GetVector())
	for _, receivedBytes := range []int{0, 4, len(expected) - 4*chunkLength, len(expected)} {
		// The gateway may state bytes that were never sent, and so are not yet masked.
		var written bytes.Buffer
		requireValue(requireValue(newUnmaskedUpdate(length, 1).GetRemainder(receivedBytes)).WriteTo(&written))
		if !bytes.Equal(written.Bytes(), expected[receivedBytes:]) {
			t.Errorf("the bytes after %d differ from those of the masked update", receivedBytes)
		}
	}
	for _, receivedBytes := range []int{-4, 3, len(expected) + 4} {
		if _, err := newUnmaskedUpdate(length, 1).GetRemainder(receivedBytes); err == nil {
			t.Errorf("ReceivedBytes=%d is accepted, expected an error", receivedBytes)
		}
	}
}

func BenchmarkMaskAndHash(b *testing.B) {
	for _, length := range []int{5e6, 100e6} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			vector := make([]uint32, length)
			b.SetBytes(int64(field.ElementSize * length))
			for b.Loop() {
				update := newUnmaskedUpdate(0, 60)
				update.vector = vector
				requireValue(update.WriteTo(io.Discard))
			}
		})
	}
}

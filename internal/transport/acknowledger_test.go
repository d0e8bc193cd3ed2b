package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

func TestOnlyALargeFrameIsAcknowledgedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, link := startTestPair(t, 0)
		acceptCount := link.acceptCount.Load()
		for _, bodyBytes := range []int{pacing.MinChunkBytes / 2, minLargeFrameBytes} {
			time.Sleep(2 * acknowledgementTimeout)
			egressBefore := second.GetEgressBytes()
			first.Send(second.key, wire.NewMessage(wire.KindShardDelivery, 0).WithBody(make([]byte, bodyBytes)))
			second.receiveMessage(t)
			synctest.Wait()
			isAcknowledged := second.GetEgressBytes() > egressBefore
			if expected := bodyBytes >= minLargeFrameBytes; isAcknowledged != expected {
				t.Errorf("isAcknowledged=%t for a body of %d bytes, expected %t", isAcknowledged, bodyBytes, expected)
			}
		}
		time.Sleep(2 * acknowledgementTimeout)
		if dialCount := link.acceptCount.Load() - acceptCount; dialCount != 0 {
			t.Errorf("delayed heartbeats caused %d dials, expected 0", dialCount)
		}
	})
}

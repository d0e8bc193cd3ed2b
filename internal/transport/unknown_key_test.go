package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnknownKeyIsDeferredOnlyWhileTheServerCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startTestValidator(t, 2, serveEcho)
		requireDeferral := func(situation string, expected bool) {
			t.Helper()
			_, err := (&Dialer{Key: newTestKey(77)}).Dial(t.Context(), server.address, server.key)
			if !errors.Is(err, ErrKeyRejected) || errors.Is(err, ErrKeyDeferred) != expected {
				t.Fatalf("%s: the dial gives %v, expected a rejection with isDeferred=%t", situation, err, expected)
			}
		}
		chunkCount := &server.acceptor.config.Mesh.chunkCount
		requireDeferral("ready", false)
		server.acceptor.ReportReadiness(false)
		requireDeferral("not ready", true)
		time.Sleep(DefaultSilenceTimeout)
		requireDeferral("without progress", false)
		chunkCount.Add(1)
		requireDeferral("with progress", true)
		time.Sleep(maxDeferralTime)
		chunkCount.Add(1)
		requireDeferral("after maxDeferralTime", false)
		server.acceptor.ReportReadiness(true)
		server.acceptor.ReportReadiness(false)
		requireDeferral("in the next catch-up", true)
	})
}

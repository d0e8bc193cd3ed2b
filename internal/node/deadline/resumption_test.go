package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// repeatInterruptedUpload starts an outage at offset after the deadline, while a punctual workstation has yet to
// countersign. That closes its connection, and uploads again retryDelay after the outage.
func repeatInterruptedUpload(t *testing.T, kind outageKind, offset, retryDelay time.Duration) *protocol.Refusal {
	cluster := newOutageCluster(t)
	_, deadline := cluster.startUploads()
	punctual := cluster.active[0]
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
	punctual.SendUpdate(punctual.Home, func(session nodetest.Session, _ *protocol.Response) {
		cluster.RunAfter(3*time.Second, session.Close)
	})
	cluster.RunFor(deadline.Sub(cluster.GetTime()) + offset)
	cluster.runOutage(kind, 6*time.Second)
	cluster.RunFor(retryDelay)
	punctual.StartUpload(punctual.Home)
	cluster.WaitUntil("the response", func() bool { return punctual.Response != nil })
	return punctual.Response.Refusal
}

func TestUploadIsRepeatedAfterAnOutageAroundTheDeadline(t *testing.T) {
	t.Parallel()
	for _, kind := range []outageKind{outageSuspension, outageCrash} {
		for _, offset := range []time.Duration{-200 * time.Millisecond, 100 * time.Millisecond} {
			if refusal := repeatInterruptedUpload(t, kind, offset, 2*time.Second); refusal != nil {
				t.Errorf("%s at %v: the refusal is %v, expected a receipt", kind, offset, refusal)
			}
		}
		refusal := repeatInterruptedUpload(t, kind, 100*time.Millisecond, 6*time.Second)
		if refusal == nil || refusal.Code != protocol.RefusalLate {
			t.Errorf("the refusal 6 s after the %s is %v, expected %s", kind, refusal, protocol.RefusalLate)
		}
	}
}

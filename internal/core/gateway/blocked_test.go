package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// TestBlockedDeliveryReleasesItsWorkstations leaves gateway 0 with 4 of the 5 acknowledgements that it needs.
func TestBlockedDeliveryReleasesItsWorkstations(t *testing.T) {
	const stopped, releaseTimeout = 6, 7 * time.Second
	for name, block := range map[string]func(*nodetest.Envelope){
		"refused": func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind == wire.KindAcknowledgement && envelope.To == 0 && envelope.From >= 4 {
				subject := nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header).Subject
				envelope.Message = wire.NewMessage(wire.KindAcknowledgement,
					protocol.DeliveryReply{Subject: subject, Refusal: "refused"})
			}
		},
		"lost": func(envelope *nodetest.Envelope) {
			envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery && envelope.From == 0 &&
				envelope.To >= 4
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := nodetest.NewCluster(t, 7, 2)
			cluster.Validators[stopped].Stop()
			members := cluster.Workstations[:2*stopped]
			cluster.CheckIn(members...)
			cluster.Mask(members...)
			cluster.Intercept = block
			startedAt := cluster.GetTime()
			for _, member := range members[:2] {
				member.StartUpload(member.Home)
			}
			cluster.Upload(members[2:]...)
			cluster.WaitForResponses(members[:2]...)
			refusal, elapsed := members[0].Response.Refusal, cluster.GetTime().Sub(startedAt)
			if refusal == nil || refusal.Code != protocol.RefusalUnavailable || elapsed > releaseTimeout {
				t.Fatalf("the refusal after %v is %v, expected code %s within %v",
					elapsed, refusal, protocol.RefusalUnavailable, releaseTimeout)
			}
			cluster.RequirePublished(members[2:]...)
			if elapsed, limit := cluster.GetTime().Sub(startedAt), nodetest.PhaseTimeout+time.Second; elapsed > limit {
				t.Errorf("the round ended %v after the roster, expected at most %v: the gateway held the grace period",
					elapsed, limit)
			}
		})
	}
}

func TestBlockedDeliveryIsCreditedOnceItIsAcknowledged(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery && envelope.To >= 2
	}
	first, second := cluster.Workstations[0], cluster.Workstations[1]
	first.StartUpload(first.Home)
	cluster.WaitForResponses(first)
	if refusal := first.Response.Refusal; refusal == nil || refusal.Code != protocol.RefusalUnavailable {
		t.Fatalf("the refusal is %v, expected code %s", refusal, protocol.RefusalUnavailable)
	}
	cluster.Intercept = nil
	cluster.RunFor(1500 * time.Millisecond)
	cluster.Upload(second)
	cluster.RequirePublished(cluster.Workstations...)
}

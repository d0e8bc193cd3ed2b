package ledger

import (
	"testing"
	"time"
)

// After a split, the kernel still retransmits the pings in connections that the transport has replaced.
func TestOvertakenPongsChangeNeitherTheTimeoutNorTheLeader(t *testing.T) {
	cluster, order := startExactCluster(t, 4)
	instance := order[1].ledger.instance
	cluster.RunFor(30 * time.Second)
	instance.sendPings(instance.host.Now())
	cluster.RunFor(time.Second)
	terms := instance.replica.GetTerms()
	for _, sender := range []*node{order[0], order[2], order[3]} {
		_ = instance.handlePong(sender.ledger.instance.self, &Pong{Ping: Ping{SentAt: time.Second}})
	}
	if timeout := instance.getViewTimeout(); timeout != DefaultViewTimeout {
		t.Errorf("the view timeout is %v, expected %v", timeout, DefaultViewTimeout)
	}
	if current := instance.replica.GetTerms(); current != terms {
		t.Errorf("the terms are %v, expected %v", current, terms)
	}
}

func TestPongFromBeforeARestartHidesNoLaterPong(t *testing.T) {
	cluster, order := startExactCluster(t, 4)
	instance, sender := order[1].ledger.instance, order[2].ledger.instance.self
	_ = instance.handlePong(sender, &Pong{Ping: Ping{SentAt: time.Hour}})
	instance.sendPings(instance.host.Now())
	cluster.RunFor(time.Second)
	if roundTrip := instance.roundTrips.roundTrips[sender]; roundTrip < 2*cluster.latency {
		t.Errorf("the round trip is %v, expected at least %v", roundTrip, 2*cluster.latency)
	}
}

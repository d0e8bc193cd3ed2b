package transfer_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// disperse returns when a quorum has acknowledged, and the number of probes until then.
func (cluster *cluster) disperse() (disperser *transfer.Disperser, probeCount int) {
	part := wire.Message{Kind: wire.KindShardDelivery, Body: []byte{0}}
	disperser = transfer.NewDisperser(transfer.Dispersal{
		Host: cluster.validators[0], Committee: &identity.Committee{Keys: cluster.keys},
		GetReceiveRate: func(key identity.PublicKey) host.Rate {
			return cluster.validators[key[0]].GetLinkRates().Receive
		},
		IsConnected: func(identity.PublicKey) bool { return true },
		Parts:       slices.Repeat([]wire.Message{part}, validatorCount),
		Probe:       wire.Message{Kind: wire.KindShardProbe},
	})
	acknowledgedCount := 0
	for index, recipient := range cluster.validators {
		recipient.handleMessage = func(_ int, message wire.Message) {
			if message.Kind == wire.KindShardProbe {
				probeCount++
			} else {
				acknowledgedCount++
				disperser.HandleAcknowledgement(index)
			}
		}
	}
	for disperser.Start(); acknowledgedCount < quorum && cluster.Elapsed < time.Hour; disperser.Update() {
		cluster.RunFor(50 * time.Millisecond)
	}
	return disperser, probeCount
}

func TestQuorumGetsItsPartsFirstAndOnceOnAnyLink(t *testing.T) {
	for _, bytesPerSecond := range []int{10 * mbit, 100 * mbit, 1000 * mbit} {
		cluster := newCluster(bytesPerSecond, true)
		disperser, probeCount := cluster.disperse()
		const maxBytes = (quorum + 2) * shardBytes
		maxTime := cluster.validators[0].GetLinkRates().Send.ComputeTime(maxBytes) + 100*time.Millisecond
		if cluster.Elapsed > maxTime || probeCount > 0 {
			t.Errorf("a quorum took %v and %d probes, expected at most %v and 0", cluster.Elapsed, probeCount, maxTime)
		}
		disperser.Cancel()
		uplink := &cluster.validators[0].endpoint.Site.Uplink
		limit := uplink.TotalBytes + shardBytes // The sockets hold less.
		cluster.RunFor(time.Minute)
		if uplink.TotalBytes > limit {
			t.Errorf("%d bytes were sent despite the cancellation, expected at most %d", uplink.TotalBytes, limit)
		}
	}
}

func TestValidatorsThatTrickleDoNotHoldADispersal(t *testing.T) {
	cluster := newCluster(100*mbit, true)
	for _, trickling := range cluster.validators[1 : 1+faultLimit] {
		trickling.setLinkRate(10_000)
	}
	const maxTime = 4 * time.Second
	cluster.disperse()
	if cluster.Elapsed > maxTime {
		t.Errorf("a quorum took %v, expected at most %v", cluster.Elapsed, maxTime)
	}
}

func TestSlowDownlinksAreNotInTheFirstQuorum(t *testing.T) {
	cluster := newCluster(100*mbit, true)
	for _, slow := range cluster.validators[1:6] {
		config := slow.endpoint.Config
		config.Limits.LinkRate = mbit
		slow.endpoint = ratednet.NewEndpoint(config)
	}
	const maxTime = 4 * time.Second
	cluster.disperse()
	if cluster.Elapsed > maxTime {
		t.Errorf("a quorum took %v, expected at most %v", cluster.Elapsed, maxTime)
	}
}

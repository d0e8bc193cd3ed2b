package deadline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// exhaustSenderQuota gives relay alone valid payloads of faulty: first mempool.QuotaBodyBytes in three payloads, and
// then small ones that fill its inventory. It returns when relay has announced the first.
func exhaustSenderQuota(cluster *nodetest.Cluster, relay *nodetest.Validator, faulty []*nodetest.Validator) {
	targets := []*nodetest.Validator{relay}
	for index := range mempool.QuotaBodyBytes / protocol.MaxPayloadBodyBytes {
		recovery := protocol.Recovery{Shares: make([]byte, protocol.MaxPayloadBodyBytes)}
		recovery.Shares = recovery.Shares[len(wire.Encode(recovery))-protocol.MaxPayloadBodyBytes:]
		recovery.Shares[0] = byte(index)
		faulty[0].InjectPayloads(targets, faulty[0].SignPayload(1, protocol.PayloadRecovery, wire.Encode(recovery)))
	}
	for _, author := range faulty[1:] {
		var payloads []protocol.Payload
		for index := range int64(mempool.QuotaPayloadCount - 8) {
			body := wire.Encode(protocol.Notice{UnixMillis: index})
			payloads = append(payloads, author.SignPayload(1, protocol.PayloadIdleNotice, body))
		}
		author.InjectPayloads(targets, payloads...)
	}
	start := len(cluster.Delivered)
	cluster.WaitUntil("the inventory of the relay", func() bool {
		return slices.ContainsFunc(cluster.Delivered[start:], func(envelope nodetest.Envelope) bool {
			return envelope.From == relay.Index && envelope.Message.Kind == ledger.KindInventory
		})
	})
}

// The honest gateway relays a whole quota just before it broadcasts its own certificate, and has enough older payloads
// to fill its inventory for the grace period. The leader is honest, and no message is delayed or lost.
func TestRelayedPayloadsDoNotCostAGatewayItsCertificate(t *testing.T) {
	const hospitalCount, faultyCount, victimIndex = 19, 6, 1
	for _, isAttacked := range []bool{false, true} {
		t.Run(fmt.Sprint("isAttacked=", isAttacked), func(t *testing.T) {
			cluster := nodetest.NewCluster(t, hospitalCount, 1)
			victim := cluster.Workstations[victimIndex]
			cluster.CheckIn(cluster.Workstations...)
			cluster.Mask(cluster.Workstations...)
			deadline := cluster.GetTime().Add(victim.FetchRoster(victim.Home).Remaining)
			cluster.Upload(slices.Delete(slices.Clone(cluster.Workstations), victimIndex, victimIndex+1)...)
			cluster.RunFor(deadline.Sub(cluster.GetTime()) - 2*time.Second)
			if isAttacked {
				exhaustSenderQuota(cluster, victim.Home, cluster.Validators[hospitalCount-faultyCount:])
			}
			t.Logf("the upload starts %v before the deadline", deadline.Sub(cluster.GetTime()))
			cluster.Upload(victim)
		})
	}
}

func TestRelayedPayloadsDoNotCostAGatewayItsCheckIn(t *testing.T) {
	const hospitalCount, faultyCount, victimIndex = 19, 6, 1
	cluster := nodetest.NewCluster(t, hospitalCount, 1)
	victim := cluster.Workstations[victimIndex]
	victim.Prepare(victim.Home)
	cluster.CheckIn(slices.Delete(slices.Clone(cluster.Workstations), victimIndex, victimIndex+1)...)
	cluster.RunFor(nodetest.PhaseTimeout - 2*time.Second)
	exhaustSenderQuota(cluster, victim.Home, cluster.Validators[hospitalCount-faultyCount:])
	victim.StartCheckIn(victim.Home)
	cluster.RequireSuccess(victim)
}

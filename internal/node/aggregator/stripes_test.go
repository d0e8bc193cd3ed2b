package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/model/rice"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// A model of this size has 7 stripes.
const stripeLength, stripedParameterCount = 4096, 6*4096 + 1001

// closeStripedRound returns a cluster that has only its close left, and the credited workstations. One drops out.
func closeStripedRound(
	t *testing.T, intercept func(*nodetest.Cluster, *nodetest.Envelope),
) (*nodetest.Cluster, []*nodetest.Workstation) {
	cluster := nodetest.NewClusterOfSize(t, 7, 2, stripedParameterCount)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	credited := cluster.Workstations[:len(cluster.Workstations)-1]
	cluster.Upload(credited...)
	cluster.Intercept = func(envelope *nodetest.Envelope) { intercept(cluster, envelope) }
	return cluster, credited
}

func countMessages(cluster *nodetest.Cluster, kind wire.Kind, from, to int) int {
	return len(slices.DeleteFunc(slices.Clone(cluster.Delivered), func(envelope nodetest.Envelope) bool {
		return envelope.Message.Kind != kind || envelope.From != from || envelope.To != to
	}))
}

const ledgerLag = 100 * time.Millisecond

// delayLedgerOf lets the other validators expand and announce their stripes before validator recovers the secrets.
func delayLedgerOf(validator int, lag time.Duration, envelope *nodetest.Envelope) {
	if envelope.To == validator && envelope.Message.Kind.IsLedger() {
		envelope.Delay = lag
	}
}

func TestValidatorSkipsStripesThatEnoughPeersAnnounce(t *testing.T) {
	const slow = 3
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		delayLedgerOf(slow, ledgerLag, envelope)
		// Without the votes of validators 5 and 6, the result needs that of the slow one.
		envelope.IsDropped = envelope.From >= 5 && len(envelope.ListPayloads(protocol.PayloadResult)) > 0
	})
	cluster.RequirePublished(credited...)
	if expandedCount := countMessages(cluster, wire.KindStripeDigest, slow, 0); expandedCount != 0 {
		t.Errorf("the slow validator expanded %d of 7 stripes, expected 0", expandedCount)
	}
}

// closeWithWrongStripes requires an exact result with the vote of a slow validator, although the faulty validators 5
// and 6 announce first and serve only zeros. If isAnnounced, they also announce the digest of the zeros.
// The slow validator may expand its own quota until honest peers have taken over the liars' quotas, and nothing later.
func closeWithWrongStripes(t *testing.T, isAnnounced bool) {
	for name, slow := range map[string]slowValidator{
		"without sums":                  {lag: ledgerLag},
		"before the liars are replaced": {lag: ledgerLag, hasSums: true, maxStripeCount: 3},
		"after the liars are replaced":  {lag: 2 * ledgerLag, hasSums: true},
	} {
		t.Run(name, func(t *testing.T) { slow.closeRound(t, isAnnounced) })
	}
}

// slowValidator gets the ledger's messages after lag, and may expand maxStripeCount stripes.
type slowValidator struct {
	lag            time.Duration
	hasSums        bool
	maxStripeCount int
}

func (validator slowValidator) closeRound(t *testing.T, isAnnounced bool) {
	const slow, firstFaultyIndex = 3, 5
	// Each stripe has 3 rows of 1,218 columns, and the last one 1 element less, which is in the same block of the code.
	wrongStripe := rice.Encode(make([]int32, 3*1218))
	cluster, credited := closeStripedRound(t, func(cluster *nodetest.Cluster, envelope *nodetest.Envelope) {
		delayLedgerOf(slow, validator.lag, envelope)
		message := &envelope.Message
		switch {
		case message.Kind == wire.KindShardSum:
			envelope.IsDropped = envelope.To == slow && !validator.hasSums
		case envelope.From < firstFaultyIndex:
			if message.Kind == wire.KindStripeDigest {
				envelope.Delay = 10 * nodetest.Latency
			}
		case message.Kind == wire.KindStripe:
			message.Body = wrongStripe
		case message.Kind == wire.KindStripeDigest && isAnnounced:
			reference := nodetest.Decode[protocol.StripeReference](message.Header)
			reference.Digest = cluster.Committee.GetDomain(1).HashBulk("aggregate-stripe", wrongStripe)
			*message = wire.NewMessage(message.Kind, reference)
		default:
			envelope.IsDropped = len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		}
	})
	cluster.RequirePublished(credited...)
	if countMessages(cluster, wire.KindStripe, firstFaultyIndex, 0) == 0 {
		t.Fatal("the wrong stripe was never delivered")
	}
	if count := countMessages(cluster, wire.KindStripeDigest, slow, 0); count > validator.maxStripeCount {
		t.Errorf("the slow validator expanded %d of 7 stripes, expected at most %d", count, validator.maxStripeCount)
	}
}

func TestStripeThatOnlyFaultyValidatorsAnnounceIsNotUsed(t *testing.T) {
	closeWithWrongStripes(t, true)
}

func TestStripeThatDiffersFromItsAnnouncementIsFetchedAgain(t *testing.T) {
	closeWithWrongStripes(t, false)
}

func isStripeMessage(envelope *nodetest.Envelope) bool {
	return envelope.Message.Kind == wire.KindStripe || envelope.Message.Kind == wire.KindStripeDigest
}

func TestValidatorExpandsAllStripesWithoutAnnouncements(t *testing.T) {
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		envelope.IsDropped = isStripeMessage(envelope)
	})
	cluster.RequirePublished(credited...)
}

func TestCanceledExpansionIsNeitherUsedNorAnnounced(t *testing.T) {
	// An expansion takes 1 ms, so the last announcement of a stripe arrives while other validators expand it.
	digests := map[int]wire.Digest{}
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		if !isStripeMessage(envelope) {
			return
		}
		envelope.Delay = 700 * time.Microsecond
		if envelope.Message.Kind == wire.KindStripe {
			return
		}
		reference, err := wire.Decode[protocol.StripeReference](envelope.Message.Header)
		if err != nil {
			t.Fatal(err)
		}
		if expected, isKnown := digests[reference.Index]; isKnown && reference.Digest != expected {
			t.Fatalf("validator %d announces stripe %d as %s, expected %s",
				envelope.From, reference.Index, reference.Digest, expected)
		}
		digests[reference.Index] = reference.Digest
	})
	cluster.RequirePublished(credited...)
}

func TestEarlyShardSumIsReplacedAfterAStraggler(t *testing.T) {
	cluster := startSubmitPhase(t, 4, 3)
	straggler, onTime := cluster.Workstations[0], cluster.Workstations[1:len(cluster.Workstations)-1]
	cluster.Upload(onTime...)
	cluster.WaitUntil("an early shard sum", func() bool { return countMessages(cluster, wire.KindShardSum, 1, 2) == 1 })
	cluster.Upload(straggler)
	cluster.RequirePublished(append(slices.Clone(onTime), straggler)...)
	if count := countMessages(cluster, wire.KindShardSum, 1, 2); count != 2 {
		t.Errorf("validator 1 sent validator 2 %d shard sums, expected the early and the final one", count)
	}
}

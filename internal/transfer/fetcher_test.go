package transfer_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// requireFetch lets the first validator fetch neededCount answers, of which it rejects those of invalidIndexes. It
// checks the time, and the bytes on its downlink as a multiple of the needed ones.
func (cluster *cluster) requireFetch(
	t *testing.T, neededCount int, maxTime time.Duration, maxByteFactor float64, invalidIndexes ...int,
) {
	t.Helper()
	for _, source := range cluster.validators[1:] {
		source.handleMessage = func(from int, message wire.Message) {
			if message.Kind == wire.KindShardRequest {
				source.Send(cluster.keys[from], wire.Message{Kind: wire.KindShardResponse, Body: []byte{0}})
			}
		}
	}
	local := cluster.validators[0]
	fetcher := transfer.NewFetcher(transfer.Inbox{Host: local, Kind: wire.KindShardResponse})
	item := transfer.Item{
		Request: wire.Message{Kind: wire.KindShardRequest}, SizeBytes: cluster.bulkBytes, NeededCount: neededCount,
		Sources: slices.Clone(cluster.keys[1:]),
	}
	local.handleMessage = func(from int, _ wire.Message) {
		fetcher.HandleAnswer(cluster.keys[from], nil)
		item.Sources = slices.DeleteFunc(item.Sources, func(key identity.PublicKey) bool { return int(key[0]) == from })
		if !slices.Contains(invalidIndexes, from) {
			item.ReceivedCount++
		}
	}
	for item.ReceivedCount < neededCount && cluster.Elapsed <= maxTime {
		fetcher.Update(item)
		cluster.RunFor(50 * time.Millisecond)
	}
	elapsed := cluster.Elapsed
	fetcher.Update()
	cluster.RunFor(10 * time.Minute)
	byteFactor := float64(local.endpoint.Site.Downlink.TotalBytes) / float64(neededCount*cluster.bulkBytes)
	t.Logf("%v and %.2f times the bytes", elapsed, byteFactor)
	if elapsed > maxTime || byteFactor > maxByteFactor {
		t.Errorf("the fetch took %v and %.2f times the needed bytes, expected at most %v and %.2f",
			elapsed, byteFactor, maxTime, maxByteFactor)
	}
}

func TestSlowDownlinkCausesNoFurtherRequest(t *testing.T) {
	// The k answers take 17.8 s.
	newCluster(10*mbit, true).requireFetch(t, threshold, 19*time.Second, 1)
}

func TestUnmeasuredSlowDownlinkTakesAboutTwiceTheTime(t *testing.T) {
	for _, neededCount := range []int{1, threshold} {
		cluster := newCluster(1000*mbit, false)
		cluster.bulkBytes = threshold * shardBytes / neededCount
		cluster.validators[0].setLinkRate(25 * mbit)
		// The needed bytes take 6.4 s.
		cluster.requireFetch(t, neededCount, 14*time.Second, 3.5)
	}
}

func TestSourcesThatTrickleAreReplaced(t *testing.T) {
	// The last rate is just below the one that the fetcher accepts.
	for _, bytesPerSecond := range []int{100, 50_000, 250_000} {
		cluster := newCluster(100*mbit, true)
		for _, trickling := range cluster.validators[1 : 1+faultLimit] {
			trickling.endpoint.Site.Uplink.BytesPerSecond = bytesPerSecond
		}
		cluster.requireFetch(t, threshold, 7*time.Second, 3)
	}
}

// The faulty sources follow the first k−1 in the order, so each one that fails is replaced by other faulty ones.
func TestInvalidAnswersCauseTwoTimeoutsAtMost(t *testing.T) {
	cluster := newCluster(100*mbit, true)
	var invalidIndexes []int
	for index := threshold; index < threshold+faultLimit; index++ {
		invalidIndexes = append(invalidIndexes, index)
		cluster.validators[index].endpoint.Site.Uplink.BytesPerSecond = 190_000
	}
	cluster.requireFetch(t, threshold, 13*time.Second, 3, invalidIndexes...)
}

func TestSingleAnswerCompletesIfAllSourcesAreSlowAndOneStalls(t *testing.T) {
	cluster := newCluster(50*mbit, false)
	cluster.bulkBytes = 400_000_000
	cluster.validators[0].setLinkRate(1000 * mbit)
	stalling := cluster.validators[1]
	stalling.setLinkRate(1000 * mbit)
	cluster.RunAfter(3*time.Second, func() { stalling.endpoint.Site.Uplink.BytesPerSecond = 200_000 })
	// An honest source takes 64 s, and the stalling one 300 s.
	cluster.requireFetch(t, 1, 150*time.Second, 3)
}

package catchup_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// newLaggingCluster runs one round with all validators, and then more rounds than blocks are kept for without the last.
func newLaggingCluster(
	t *testing.T,
) (cluster *nodetest.Cluster, lagging *nodetest.Validator, results []*auditlog.RoundResult) {
	cluster = nodetest.NewCluster(t, 4, 2)
	lagging, results = cluster.Validators[3], append(results, cluster.RunRound(cluster.Workstations...))
	lagging.Stop()
	for range 4 {
		results = append(results, cluster.RunRound(cluster.Workstations[:6]...))
	}
	return cluster, lagging, results
}

func readLog(validator *nodetest.Validator) [][]byte {
	return logstore.New(validator.Disk).ReadEntries(0, auditlog.MaxSize)
}

func requireCaughtUp(
	t *testing.T, cluster *nodetest.Cluster, validator *nodetest.Validator, results []*auditlog.RoundResult,
) {
	t.Helper()
	expected := readLog(cluster.Validators[0])
	cluster.WaitUntil("the same log", func() bool {
		return validator.Node.GetStatus().IsReady && slices.EqualFunc(readLog(validator), expected, bytes.Equal)
	})
	for _, result := range results {
		for _, digest := range []wire.Digest{result.AggregateDigest, result.ModelDigest} {
			if body := validator.Call(validator.Key, protocol.Request{
				Operation: protocol.GetArtifact, Digest: &digest,
			}).Body; wire.HashBytes(body) != digest {
				t.Fatalf("an artifact of round %d has digest %v, expected %v",
					result.Round, wire.HashBytes(body), digest)
			}
		}
	}
}

func TestCatchUpWithLyingAndStallingPeers(t *testing.T) {
	for name, falsify := range map[string]func(*nodetest.Envelope){
		"stalls": func(envelope *nodetest.Envelope) { envelope.IsDropped = true },
		"alters the content": func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind == wire.KindEntries {
				excerpt := nodetest.Decode[logstore.Excerpt](envelope.Message.Header)
				excerpt.Entries[0][len(excerpt.Entries[0])/2] ^= 1
				envelope.Message = wire.NewMessage(wire.KindEntries, excerpt)
			} else if body := bytes.Clone(envelope.Message.Body); len(body) > 0 {
				body[len(body)/2] ^= 1
				envelope.Message.Body = body
			}
		},
		"truncates": func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind == wire.KindEntries {
				excerpt := nodetest.Decode[logstore.Excerpt](envelope.Message.Header)
				excerpt.Entries = excerpt.Entries[:len(excerpt.Entries)-1]
				envelope.Message = wire.NewMessage(wire.KindEntries, excerpt)
			}
			envelope.Message.Body = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, lagging, results := newLaggingCluster(t)
			// Whoever is asked first for a kind of data is the faulty validator for that kind. Validator 1 also claims
			// a false round.
			faultySenders := map[wire.Kind]int{}
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				switch kind := envelope.Message.Kind; kind {
				case wire.KindSnapshot, wire.KindEntries, wire.KindArtifact:
					if _, isSelected := faultySenders[kind]; !isSelected {
						faultySenders[kind] = envelope.From
					}
					if envelope.From == faultySenders[kind] {
						falsify(envelope)
					}
				case wire.KindPeerStatus:
					if envelope.From == 1 {
						envelope.Message = wire.NewMessage(kind,
							peers.Status{Epoch: 1, Height: 1 << 62, Round: 1 << 62})
					}
				}
			}
			lagging.Disk = memorystore.New()
			lagging.Start()
			if requireCaughtUp(t, cluster, lagging, results); len(faultySenders) != 3 {
				t.Fatalf("the faulty validators served kinds %v, expected a snapshot, entries and an artifact",
					faultySenders)
			}
		})
	}
}

func TestStreamOfInvalidSnapshotsDoesNotKeepTheTurn(t *testing.T) {
	cluster, lagging, results := newLaggingCluster(t)
	faultyIndex := -1
	var sendInvalid func()
	sendInvalid = func() {
		lagging.Node.HandleMessage(cluster.Committee.Keys[faultyIndex],
			wire.NewMessage(wire.KindSnapshot, catchup.SnapshotHeader{}))
		cluster.RunAfter(time.Millisecond/3, sendInvalid)
	}
	var firstRequestAt, secondRequestAt time.Time
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindSnapshotRequest {
			return
		}
		if faultyIndex < 0 {
			faultyIndex, firstRequestAt = envelope.To, cluster.GetTime()
			cluster.RunAfter(0, sendInvalid)
		} else if secondRequestAt.IsZero() {
			secondRequestAt = cluster.GetTime()
		}
		envelope.IsDropped = envelope.To == faultyIndex
	}
	lagging.Start()
	if requireCaughtUp(t, cluster, lagging, results); secondRequestAt.Sub(firstRequestAt) > time.Second {
		t.Fatalf("the next peer is asked after %v, expected at most the timeout of 1s",
			secondRequestAt.Sub(firstRequestAt))
	}
}

func TestSingleEntriesOfAFaultyValidatorDoNotDisplaceExcerpts(t *testing.T) {
	const faultyIndex = 0
	cluster, lagging, results := newLaggingCluster(t)
	entries, servedCount := readLog(cluster.Validators[faultyIndex]), 0
	var hashes []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (selected []tlog.Hash, _ error) {
		for _, index := range indexes {
			selected = append(selected, hashes[index])
		}
		return selected, nil
	})
	for index, entry := range entries {
		stored, err := tlog.StoredHashes(int64(index), entry, reader)
		cluster.RequireNoError(err)
		hashes = append(hashes, stored...)
	}
	// Whoever is asked, the faulty validator answers first, with one valid entry.
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindEntriesRequest {
			return
		}
		request := nodetest.Decode[catchup.EntriesRequest](envelope.Message.Header)
		proof, err := tlog.ProveTree(request.TreeSize, request.Start+1, reader)
		cluster.RequireNoError(err)
		excerpt := logstore.Excerpt{Start: request.Start, Entries: entries[request.Start:][:1]}
		for _, hash := range proof {
			excerpt.Proof = append(excerpt.Proof, wire.Digest(hash))
		}
		cluster.Inject(faultyIndex, lagging.Index, wire.NewMessage(wire.KindEntries, excerpt))
		envelope.IsDropped, servedCount = envelope.To == faultyIndex, servedCount+1
	}
	lagging.Start()
	if requireCaughtUp(t, cluster, lagging, results); servedCount == 0 || servedCount > 4 {
		t.Fatalf("a gap of one excerpt took %d requests, expected 1 to 4", servedCount)
	}
}

func TestRequestForARoundBeforeAGapIsRefusedUntilTheGapIsFilled(t *testing.T) {
	cluster, lagging, results := newLaggingCluster(t)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindEntries
	}
	lagging.Start()
	cluster.WaitUntil("the snapshot", func() bool {
		status := lagging.Node.GetStatus()
		return status.IsReady && status.Round == 6 && status.CheckpointSize == status.LogSize
	})
	workstation, operations := cluster.Workstations[7], []protocol.Operation{protocol.GetReceipt, protocol.GetResult}
	for _, operation := range operations {
		response := lagging.Call(workstation.Key, protocol.Request{Operation: operation, Round: 1})
		if response.Refusal == nil || response.Refusal.Code != protocol.RefusalUnavailable {
			t.Fatalf("operation %d gets %+v, expected code %q", operation, response, protocol.RefusalUnavailable)
		}
	}
	cluster.Intercept = nil
	requireCaughtUp(t, cluster, lagging, results)
	_, err := workstation.Trust.VerifyReceipt(lagging.Call(workstation.Key,
		protocol.Request{Operation: protocol.GetReceipt, Round: 1}), 1, workstation.Key.GetPublicKey())
	cluster.RequireNoError(err)
}

func TestCorruptLogIsNeverSignedOrProvenAndIsReplacedFromPeers(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	results := []*auditlog.RoundResult{cluster.RunRound(cluster.Workstations...)}
	target := cluster.Validators[2]
	workstation := cluster.Workstations[2]
	target.Stop()
	target.Disk.Scan(store.NewKey("logstore/v1/hash", 0), store.NewKey("logstore/v1/hash", 4),
		func(key, hash []byte) bool {
			hash[0] ^= 1
			target.Disk.WriteSynced(new(store.Batch).Set(key, hash))
			return true
		})
	target.Start()
	// With validator 3 stopped, each checkpoint needs the target's signature of the true log.
	cluster.Validators[3].Stop()
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().IsReady
	})
	results = append(results, cluster.RunRound(cluster.Workstations[:3]...))
	func() {
		defer func() {
			if failure, isFailure := recover().(*store.Failure); !isFailure {
				t.Fatalf("proving an entry under a corrupt hash gives %v, expected a storage failure", failure)
			}
		}()
		target.Call(workstation.Key, protocol.Request{Operation: protocol.GetReceipt, Round: 1})
		target.Call(cluster.Workstations[0].Key, protocol.Request{Operation: protocol.GetReceipt, Round: 1})
	}()
	target.Disk = memorystore.New()
	target.Start()
	cluster.Validators[3].Start()
	requireCaughtUp(t, cluster, target, results)
}

func TestLostArtifactIsFetchedAgain(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	result, target := cluster.RunRound(cluster.Workstations...), cluster.Validators[2]
	// The store deletes a blob that fails its checksum.
	names := target.Disk.ListBlobs("artifacts-v1")
	if len(names) != 4 {
		t.Fatalf("the artifacts are %v, expected two models, their manifest and an aggregate", names)
	}
	for _, name := range names {
		target.Disk.DeleteBlob("artifacts-v1/" + name)
	}
	requireCaughtUp(t, cluster, target, []*auditlog.RoundResult{result})
	for _, name := range names {
		var expected wire.Digest
		cluster.RequireNoError(expected.UnmarshalText([]byte(name)))
		response := target.Call(target.Key, protocol.Request{Operation: protocol.GetArtifact, Digest: &expected})
		if actual := wire.HashBytes(response.Body); actual != expected {
			t.Errorf("the served artifact has digest %v, expected %v", actual, expected)
		}
	}
}

func TestLostArtifactIsFetchedDuringShortRounds(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	digest, target := cluster.RunRound(cluster.Workstations...).AggregateDigest, cluster.Validators[2]
	cluster.RunRound(cluster.Workstations...)
	target.Disk.DeleteBlob("artifacts-v1/" + digest.String())
	// The read reveals the loss.
	target.Node.OpenSession(target.Key.GetPublicKey()).HandleRequest(&protocol.Request{
		Operation: protocol.GetArtifact, Digest: &digest,
	}, func(*protocol.Response) {})
	for range 4 {
		start := cluster.GetTime()
		cluster.RunRound(cluster.Workstations...)
		if duration := cluster.GetTime().Sub(start); duration >= time.Second {
			t.Fatalf("a round took %v, expected less than the 1s for which the previous round's aggregator stays",
				duration)
		}
	}
	if !slices.Contains(target.Disk.ListBlobs("artifacts-v1"), digest.String()) {
		t.Fatal("the aggregate of round 1 is still missing after 4 more rounds")
	}
}

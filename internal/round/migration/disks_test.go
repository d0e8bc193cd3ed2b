package migration_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// recording holds states in which a scripted consortium of version 1 could have been stopped, and its whole log.
// testdata/recorder/disks_test.go has the script.
type recording struct {
	Charter membership.Charter
	Values  []struct {
		Key, Value []byte
		IsBlob     bool
	}
	Stops   []stop
	Entries [][]byte
}

type stop struct {
	Name string
	// Disks holds the indexes in Values of each validator's records and blobs, and SyncedDisks those that
	// survive a power loss.
	Disks, SyncedDisks [][]int
	// LogSize is the size of the longest log, which a single validator may hold.
	LogSize int
}

const recordedHospitalCount = 5

func (recording *recording) newCluster(t *testing.T, disks [][]int) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, recordedHospitalCount, 3)
	cluster.Genesis = &membership.Genesis{Charter: recording.Charter}
	cluster.Committee = cluster.Genesis.GetCommittee()
	for index, validator := range cluster.Validators {
		validator.Stop()
		validator.Disk = memorystore.New()
		for _, valueIndex := range disks[index] {
			if stored := recording.Values[valueIndex]; stored.IsBlob {
				validator.Disk.WriteBlob(string(stored.Key), stored.Value)
			} else {
				validator.Disk.WriteSynced(new(store.Batch).Set(stored.Key, stored.Value))
			}
		}
	}
	// No message of the ledger that NewCluster founded may reach the recorded one.
	cluster.RunFor(nodetest.PhaseTimeout)
	return cluster
}

func readLog(validator *nodetest.Validator) [][]byte {
	return validator.Node.Inspect().Log.ReadEntries(0, math.MaxInt64)
}

func waitUntilCurrent(cluster *nodetest.Cluster, validators ...*nodetest.Validator) {
	cluster.WaitUntil("readiness and a whole, certified log", func() bool {
		return !slices.ContainsFunc(validators, func(validator *nodetest.Validator) bool {
			inspection := validator.Node.Inspect()
			status := inspection.Status
			return !status.IsReady || min(status.CheckpointSize, inspection.Log.GetCompleteSize()) < status.LogSize
		})
	})
}

func findEntry(entries [][]byte, format string, arguments ...any) int {
	prefix := fmt.Appendf(nil, format, arguments...)
	return slices.IndexFunc(entries, func(entry []byte) bool { return bytes.HasPrefix(entry, prefix) })
}

// Validator 4, which the recording removes, is never the late one.
func TestUpgradeFromEachStop(t *testing.T) {
	recorded := readFixture[recording]("disks.cbor.gz")
	emptyDisks := make([][]int, recordedHospitalCount)
	stops := append([]stop{{"genesis", emptyDisks, emptyDisks, 2}}, recorded.Stops...)
	for index, stop := range stops {
		for offset, disks := range [][][]int{stop.Disks, stop.SyncedDisks} {
			t.Run(fmt.Sprintf("%d,%s,powerLoss=%t", index, stop.Name, offset == 1), func(t *testing.T) {
				t.Parallel()
				recorded.checkUpgrade(t, recorded.newCluster(t, disks), stop.LogSize, (index+2*offset)%4)
			})
		}
	}
}

func TestWipedValidatorJoinsAnUpgradedLedger(t *testing.T) {
	recorded := readFixture[recording]("disks.cbor.gz")
	for _, stop := range []stop{recorded.Stops[1], recorded.Stops[len(recorded.Stops)-1]} {
		stop.Disks[0] = nil
		recorded.checkUpgrade(t, recorded.newCluster(t, stop.Disks), stop.LogSize, 0)
	}
}

// After a power loss at the last stop, no validator has a checkpoint of the snapshot that validator 0 needs.
func TestUncertifiedSnapshotNeedsAnHonestSender(t *testing.T) {
	const faultyIndex = 1
	recorded := readFixture[recording]("disks.cbor.gz")
	cluster := recorded.newCluster(t, recorded.Stops[len(recorded.Stops)-1].SyncedDisks)
	answerCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindSnapshot {
			envelope.IsDropped = envelope.From != faultyIndex
			answerCount++
		}
	}
	for _, validator := range cluster.Validators[:3] {
		validator.Start()
	}
	expected := cluster.Validators[0].Node.GetStatus().Round
	cluster.WaitUntil("several snapshots from each peer", func() bool { return answerCount >= 8 })
	if actual := cluster.Validators[0].Node.GetStatus().Round; actual != expected {
		t.Fatalf("the validator is in round %d after the snapshots of one peer, expected %d", actual, expected)
	}
}

// A validator that is far behind votes, so the upgrade is finalized while its checkpoint still needs that validator.
func TestSnapshotIsServedAfterAnUncertifiedUpgrade(t *testing.T) {
	recorded := readFixture[recording]("disks.cbor.gz")
	cluster := recorded.newCluster(t, recorded.Stops[len(recorded.Stops)-1].Disks)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindSnapshot
	}
	for _, validator := range cluster.Validators[:3] {
		validator.Start()
	}
	cluster.WaitForAll("the upgrade", func(validator *nodetest.Validator) bool {
		return validator.Index == 0 || validator.Node.GetStatus().IsReady
	})
	cluster.Intercept = nil
	for _, validator := range cluster.Validators[1:3] {
		validator.Start()
	}
	waitUntilCurrent(cluster, cluster.Validators[:3]...)
}

// checkUpgrade starts a bare quorum, then the validator at lateIndex, and runs a round with all of them.
func (recording *recording) checkUpgrade(t *testing.T, cluster *nodetest.Cluster, logSize, lateIndex int) {
	for _, validator := range cluster.Validators {
		if validator.Index != lateIndex {
			validator.Start()
		}
	}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0 {
			t.Fatalf("validator %d releases shares of a round of version 1", envelope.From)
		}
	}
	first := cluster.Validators[(lateIndex+1)%4]
	waitUntilCurrent(cluster, first)
	entries := readLog(first)
	upgradeIndex := findEntry(entries, `{"type":"upgrade"`)
	if upgradeIndex < logSize ||
		!slices.EqualFunc(entries[:upgradeIndex], recording.Entries[:upgradeIndex], bytes.Equal) {
		t.Fatalf("expected at least %d entries of version 1 before the upgrade in\n%s", logSize, entries)
	}
	checkInterruptedRound(t, entries[:upgradeIndex], entries[upgradeIndex:])

	cluster.Validators[lateIndex].Start()
	waitUntilCurrent(cluster, cluster.Validators[:4]...)
	cluster.Intercept = nil
	for _, validator := range cluster.Validators[:4] {
		if actual := readLog(validator); !slices.EqualFunc(actual, entries, bytes.Equal) {
			t.Fatalf("validator %d has the log\n%s\nexpected\n%s", validator.Index, actual, entries)
		}
		if names := validator.Disk.ListBlobs(custody.BlobDirectory); len(names) > 0 {
			t.Fatalf("validator %d still stores the shares in %v", validator.Index, names)
		}
	}
	checkGovernance(t, first, entries)
	cluster.RunRound(cluster.Workstations[1:12]...)
}

// checkInterruptedRound requires that a round with a roster fails with its credits, and that one before the recorded
// check-ins opens again.
func checkInterruptedRound(t *testing.T, before, after [][]byte) {
	number := requireValue(auditlog.ParseEntry[auditlog.Upgrade](after[0], auditlog.TypeUpgrade)).Round
	roundEntries := before[findEntry(before, `{"type":"round_open","round":%d,`, number):]
	if findEntry(after, `{"type":"round_open","round":%d,`, number) == 1 &&
		findEntry(roundEntries, `{"type":"roster"`) < 0 {
		return
	}
	creditCount := bytes.Count(bytes.Join(roundEntries, nil), []byte(`{"type":"contribution"`))
	const failure = `{"type":"round_result","round":%d,"outcome":"failed","contribution_count":%d,`
	if len(roundEntries) == 1 || findEntry(after, failure, number, creditCount) != 1 {
		t.Fatalf("the entries\n%s\nare followed by\n%s", roundEntries, after)
	}
}

// checkGovernance requires the state that no snapshot of version 1 held: the open proposal 1, and the revocation that
// preceded proposal 2 without an entry.
func checkGovernance(t *testing.T, validator *nodetest.Validator, entries [][]byte) {
	const proposalEntry = `{"type":"proposal","round":2,"proposal":%d,`
	overview := validator.Call(validator.Key, protocol.Request{Operation: protocol.GetGovernance}).Overview
	proposal := governance.FindProposal(overview.Proposals, 1)
	if findEntry(entries, proposalEntry, 1) >= 0 && (proposal == nil || proposal.Outcome != "") {
		t.Fatalf("proposal 1 is %+v, expected it to be open", proposal)
	}
	workstation := validator.Node.Inspect().Membership.Workstations[0]
	if findEntry(entries, proposalEntry, 2) >= 0 && !workstation.IsRevoked {
		t.Fatalf("workstation 0 is %+v, expected it to be revoked", workstation)
	}
}

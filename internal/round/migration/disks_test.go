package migration_test

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// recording holds states in which a scripted consortium of a release could have been stopped, and its whole log.
// testdata/version*/recorder/disks_test.go has the script.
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

var failedInvestigation = regexp.MustCompile(`^{"type":"investigation_end",.*"outcome":"failed"`)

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
	return validator.Node.Inspect().Log.(*logstore.Log).ReadEntries(0, math.MaxInt64)
}

func waitUntilCurrent(cluster *nodetest.Cluster, validators ...*nodetest.Validator) {
	cluster.WaitUntil("readiness and a whole, certified log", func() bool {
		return !slices.ContainsFunc(validators, func(validator *nodetest.Validator) bool {
			inspection := validator.Node.Inspect()
			status := inspection.Status
			return !status.IsReady || min(status.CheckpointSize,
				inspection.Log.(*logstore.Log).GetCompleteSize()) < status.LogSize
		})
	})
}

func findEntry(entries [][]byte, format string, arguments ...any) int {
	prefix := fmt.Appendf(nil, format, arguments...)
	return slices.IndexFunc(entries, func(entry []byte) bool { return bytes.HasPrefix(entry, prefix) })
}

// runForEachVersion runs a parallel subtest with the recording of each legacy version.
func runForEachVersion(t *testing.T, check func(t *testing.T, recorded *recording)) {
	for version := 1; version < wire.Version; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			check(t, readFixture[recording](version, "disks.cbor.gz"))
		})
	}
}

func TestUpgradeFromEachStop(t *testing.T) { runForEachVersion(t, checkEachStop) }

// Validator 4, which the recording removes, is never the late one.
func checkEachStop(t *testing.T, recorded *recording) {
	emptyDisks := make([][]int, recordedHospitalCount)
	stops := append([]stop{{"genesis", emptyDisks, emptyDisks, 2}}, recorded.Stops...)
	for index, stop := range stops {
		for offset, disks := range [][][]int{stop.Disks, stop.SyncedDisks} {
			t.Run(fmt.Sprintf("%d,%s,powerLoss=%t", index, stop.Name, offset == 1), func(t *testing.T) {
				t.Parallel()
				cluster := recorded.newCluster(t, disks)
				if recorded.Charter.Version == 1 && index == len(stops)-1 && offset == 1 {
					checkUncertifiedSnapshotIsNotInstalled(t, cluster)
				}
				recorded.checkUpgrade(t, cluster, stop.LogSize, (index+2*offset)%4)
			})
		}
	}
}

func TestWipedValidatorJoinsAnUpgradedLedger(t *testing.T) { runForEachVersion(t, checkWipedValidator) }

func checkWipedValidator(t *testing.T, recorded *recording) {
	for _, stop := range []stop{recorded.Stops[1], recorded.Stops[len(recorded.Stops)-1]} {
		stop.Disks[0] = nil
		recorded.checkUpgrade(t, recorded.newCluster(t, stop.Disks), stop.LogSize, 0)
	}
}

// After a power loss at the last stop of version 1, no validator has a checkpoint of the snapshot that validator 0
// needs. Its two holders are no quorum, so it must wait until validator 3 has started and signed.
func checkUncertifiedSnapshotIsNotInstalled(t *testing.T, cluster *nodetest.Cluster) {
	for _, validator := range cluster.Validators[:3] {
		validator.Start()
	}
	expected := cluster.Validators[0].Node.GetStatus().Round
	cluster.RunFor(time.Minute)
	if actual := cluster.Validators[0].Node.GetStatus().Round; actual != expected {
		t.Fatalf("the validator is in round %d without a checkpoint of it, expected %d", actual, expected)
	}
	cluster.Validators[3].Start()
}

// Validator 3 stops between the upgrade and its checkpoint, which then needs validator 0. That one is far behind.
func TestSnapshotIsServedAfterAnUncertifiedUpgrade(t *testing.T) {
	runForEachVersion(t, checkSnapshotIsServed)
}

func checkSnapshotIsServed(t *testing.T, recorded *recording) {
	cluster := recorded.newCluster(t, recorded.Stops[len(recorded.Stops)-1].Disks)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindCheckpointSignature
	}
	for _, validator := range cluster.Validators[1:4] {
		validator.Start()
	}
	cluster.WaitForAll("the upgrade", func(validator *nodetest.Validator) bool {
		return findEntry(readLog(validator), `{"type":"upgrade"`) >= 0
	})
	cluster.RunFor(time.Second)
	cluster.Validators[3].Stop()
	cluster.Intercept = nil
	for _, validator := range cluster.Validators[:3] {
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
			t.Fatalf("validator %d releases shares of a recorded round", envelope.From)
		}
	}
	first := cluster.Validators[(lateIndex+1)%4]
	waitUntilCurrent(cluster, first)
	cluster.WaitUntil("the decisions that the upgrade has deferred", func() bool {
		return !first.Node.Inspect().Snapshot.HasDeferredDeparture
	})
	waitUntilCurrent(cluster, first)
	entries := readLog(first)
	upgradeIndex := findEntry(entries, `{"type":"upgrade"`)
	recordedCount := upgradeIndex
	// No recorded investigation fails, so this entry is the first of the upgrade.
	if upgradeIndex > 0 && recording.Charter.Version >= 3 && failedInvestigation.Match(entries[upgradeIndex-1]) {
		recordedCount--
	}
	if recordedCount < logSize ||
		!slices.EqualFunc(entries[:recordedCount], recording.Entries[:recordedCount], bytes.Equal) {
		t.Fatalf("expected at least %d recorded entries before the upgrade in\n%s", logSize, entries)
	}
	if recording.Charter.Version >= 5 {
		checkEndedRound(t, entries[:upgradeIndex], entries[upgradeIndex:])
	} else {
		checkInterruptedRound(t, recording.Charter.Version >= 4, entries[:upgradeIndex], entries[upgradeIndex:])
	}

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
	if recording.Charter.Version < 5 {
		choosePolicy(t, cluster)
	}
	cluster.RunRound(cluster.Workstations[1:12]...)
}

// choosePolicy requires the pause of a ledger that added noise, and ends it.
func choosePolicy(t *testing.T, cluster *nodetest.Cluster) {
	status := cluster.Validators[0].Node.GetStatus()
	if status.Privacy != "undecided" || !cluster.Validators[0].Node.Inspect().HasTooFewWorkstations {
		t.Fatalf("the status is %+v, expected an undecided policy and no eligible workstation", status)
	}
	policy := membership.Policy{Privacy: membership.PrivacyExact}
	for _, validator := range cluster.Validators[:4] {
		acceptance := membership.SignAcceptance(validator.Key, cluster.Committee.Ledger, policy, 1)
		validator.SubmitAction(&governance.Action{Accept: acceptance})
	}
	settings := map[string]string{"privacy": "exact"}
	cluster.ApproveChange(governance.Change{Kind: governance.SetSettings, Settings: settings})
	cluster.WaitForAll("the policy", func(validator *nodetest.Validator) bool {
		return validator.Index >= 4 || validator.Node.GetStatus().PrivacyObstacle == ""
	})
}

// checkInterruptedRound requires that a round with a roster fails with its credits, and that one before the recorded
// check-ins opens again.
func checkInterruptedRound(t *testing.T, mayRemovalWait bool, before, after [][]byte) {
	after = slices.DeleteFunc(slices.Clone(after), func(entry []byte) bool {
		return bytes.HasPrefix(entry, []byte(`{"type":"investigation_end"`))
	})
	number := requireValue(auditlog.ParseEntry[auditlog.Upgrade](after[0], auditlog.TypeUpgrade)).Round
	roundEntries := before[findEntry(before, `{"type":"round_open","round":%d,`, number):]
	isReopened := findEntry(after, `{"type":"round_open","round":%d,`, number) == 1
	// From protocol 4 on, the recorded removal waits for the end of an investigation.
	isEndedForRemoval := mayRemovalWait &&
		findEntry(after, `{"type":"round_result","round":%d,"outcome":"aborted",`, number) == 1 &&
		findEntry(after, `{"type":"decision","round":%d,"proposal":2,"outcome":"applied"`, number) == 2
	if (isReopened || isEndedForRemoval) && findEntry(roundEntries, `{"type":"roster"`) < 0 {
		return
	}
	creditCount := bytes.Count(bytes.Join(roundEntries, nil), []byte(`{"type":"contribution"`))
	const failure = `{"type":"round_result","round":%d,"outcome":"failed","contribution_count":%d,`
	if len(roundEntries) == 1 || findEntry(after, failure, number, creditCount) != 1 {
		t.Fatalf("the entries\n%s\nare followed by\n%s", roundEntries, after)
	}
}

// checkEndedRound requires that a round of protocol 5 ends with its credits, and without a release before its roster.
func checkEndedRound(t *testing.T, before, after [][]byte) {
	result := requireValue(auditlog.ParseEntry[auditlog.RoundResult](after[1], auditlog.TypeRoundResult))
	roundEntries := before[findEntry(before, `{"type":"round_open","round":%d,`, result.Round):]
	creditCount := bytes.Count(bytes.Join(roundEntries, nil), []byte(`{"type":"contribution"`))
	hasRoster := findEntry(roundEntries, `{"type":"roster"`) >= 0
	if result.ContributionCount != creditCount || result.Outcome == auditlog.OutcomePublished ||
		round.HasEndedForChange(result.AbortReason) == hasRoster {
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

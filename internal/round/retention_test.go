package round

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

const (
	roundDuration = 10 * time.Minute
	roundsPerHour = 6
	roundsPerDay  = 24 * roundsPerHour
)

// retentionLedger applies only the retention rule to a sequence of published rounds. Its time starts at 0.
type retentionLedger struct{ *State }

func deriveModel(round uint64) wire.Digest { return wire.Domain{Round: round}.Hash("test-model") }

func newRetentionLedger() *retentionLedger {
	manifest, _ := model.NewFlatModel(5000)
	members := membership.Membership{Study: membership.NewStudy(manifest)}
	ledger := &retentionLedger{}
	ledger.openRound(&Snapshot{
		Version: SnapshotVersion, Domain: wire.Domain{Round: 1}, Membership: members,
		StudyState: StudyState{Model: deriveModel(0)},
	})
	return ledger
}

func (ledger *retentionLedger) openRound(snapshot *Snapshot) {
	ledger.State = &State{Roster: &Roster{}, Context: &Context{
		Snapshot: snapshot, Domain: snapshot.Domain, Membership: &snapshot.Membership, Models: snapshot.ListModels(),
		Study: &snapshot.Membership.Study, StudyState: &snapshot.StudyState,
	}}
}

// publishRound ends a round after duration. replacement, if not nil, is the model that a proposal then installs.
func (ledger *retentionLedger) publishRound(duration time.Duration, replacement *governance.Change) {
	next := *ledger.Snapshot
	ledger.UnixMillis = next.UnixMillis + duration.Milliseconds()
	next.Model = deriveModel(next.Domain.Round)
	ledger.Result = &auditlog.RoundResult{Outcome: auditlog.OutcomePublished, ModelDigest: next.Model}
	next.Domain.Round++
	next.UnixMillis = ledger.UnixMillis
	if replacement != nil {
		next.Model, next.Membership.Manifest = replacement.Model, *replacement.Manifest
	}
	ledger.carryStudy(&next, 0, replacement)
	ledger.openRound(&next)
}

func (ledger *retentionLedger) publishRounds(roundCount int) {
	for range roundCount {
		ledger.publishRound(roundDuration, nil)
	}
}

func (ledger *retentionLedger) isRetained(digest wire.Digest) bool {
	return slices.Contains(ledger.ListArtifacts(), digest)
}

func TestRetentionKeepsHourlyDailyAndMonthlyModels(t *testing.T) {
	const lastRound = 100*roundsPerDay + 20
	ledger := newRetentionLedger()
	ledger.publishRounds(lastRound)
	var expected, actual []uint64
	for round := range uint64(lastRound + 1) {
		isHourly := round%roundsPerHour == 0 && round > lastRound-24*roundsPerHour
		isDaily := round%roundsPerDay == 0 && round > lastRound-30*roundsPerDay
		if round > lastRound-16 || isHourly || isDaily || round%(30*roundsPerDay) == 0 {
			expected = append(expected, round)
		}
		if ledger.isRetained(deriveModel(round)) {
			actual = append(actual, round)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the models of rounds %v are retained, expected %v", actual, expected)
	}
	// The first model after a pause displaces one recent, one hourly and one daily model.
	ledger.publishRound(1000*24*time.Hour, nil)
	if len(ledger.Models) != len(expected)-2 {
		t.Errorf("%d models are retained after a pause, expected %d", len(ledger.Models), len(expected)-2)
	}
}

func TestReplacedModelIsRetainedWithItsManifest(t *testing.T) {
	ledger := newRetentionLedger()
	oldManifest := ledger.Membership.Manifest
	ledger.publishRounds(2)
	replacement := governance.NewModelChange(model.NewFlatModel(3))
	ledger.publishRound(roundDuration, &replacement)
	current := ledger.Models[len(ledger.Models)-1]
	if current.Digest != replacement.Model || current.Manifest != replacement.ManifestDigest {
		t.Errorf("the last model is %+v, expected that of %v", current, replacement)
	}
	ledger.publishRounds(40 * roundsPerDay)
	if !ledger.isRetained(deriveModel(3)) || !ledger.isRetained(wire.HashBytes(wire.Encode(oldManifest))) {
		t.Errorf("the models are %+v, expected that of round 3 and its manifest", ledger.Models)
	}
	if actual, expected := ledger.Snapshot.getMaxRetainedBytes(), oldManifest.GetFileSize(); actual < expected {
		t.Errorf("artifacts may have %d bytes, expected the %d of the replaced model", actual, expected)
	}
}

func TestModelIsRetainedFromTheProposalOfItsPinUntilItIsUnpinned(t *testing.T) {
	ledger := newRetentionLedger()
	ledger.publishRounds(3)
	pinned := deriveModel(2)
	proposals := []governance.Proposal{{}}
	proposals[0].Change = governance.Change{Kind: governance.PinModel, Model: pinned}
	for index, step := range []struct {
		proposals  []governance.Proposal
		pins       []wire.Digest
		isExpected bool
	}{{proposals, nil, true}, {nil, []wire.Digest{pinned}, true}, {nil, nil, false}} {
		ledger.Snapshot.Governance.Open = step.proposals
		ledger.Membership.PinnedModels = step.pins
		ledger.publishRounds(2 * roundsPerDay)
		if ledger.isRetained(pinned) != step.isExpected {
			t.Errorf("step %d: isRetained=%t, expected %t", index, !step.isExpected, step.isExpected)
		}
	}
}

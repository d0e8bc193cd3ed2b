package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// The first of two large hospitals checks in and never uploads.
func TestLargeHospitalThatDropsOutAbortsOnlyOneRound(t *testing.T) {
	sampleCounts := slices.Concat(listEqualCheckIns(2, 2, 4000), listEqualCheckIns(2, 2, 100))
	isCredited := func(position int) bool { return position >= 2 }
	for version, expectedCap := range map[int]uint32{3: 16_000, round.SnapshotVersion: 3200} {
		first := newSizedFixture(repeatValue(2, 4))
		first.Snapshot.Version = version
		first.sealRoster(sampleCounts)
		if reason := first.closeUploads(isCredited); reason == "" {
			t.Fatal("updates of 4,000 samples are unmasked beside those of 100")
		}
		second := openAsFirstRound(first.next)
		second.sealRoster(sampleCounts)
		reason := second.closeUploads(isCredited)
		if actual := second.Roster.WeightCap; actual != expectedCap || (reason == "") != (version > 3) {
			t.Errorf("version %d: the next cap is %d with the abort reason %q, expected %d",
				version, actual, reason, expectedCap)
		}
	}
}

func TestLoweredWeightCapExpires(t *testing.T) {
	for lastRound, expected := range map[uint64]uint64{1: 0, 2: 2} {
		fixture := newSizedFixture(repeatValue(2, 4))
		fixture.Snapshot.CoverCapLastRound = lastRound
		fixture.executeQuorum(protocol.PayloadRosterNotice, protocol.Notice{})
		if actual := fixture.next.CoverCapLastRound; actual != expected {
			t.Errorf("CoverCapLastRound=%d after round 1, expected %d", actual, expected)
		}
	}
}

// openAsFirstRound renumbers the round of snapshot, because the fixture's payloads are all of round 1.
func openAsFirstRound(snapshot *round.Snapshot) *fixture {
	version := snapshot.Version
	snapshot.Version = round.SnapshotVersion
	snapshot.Domain.Round = 1
	state, _ := round.Open(snapshot)
	snapshot.Version = version
	return &fixture{State: state}
}

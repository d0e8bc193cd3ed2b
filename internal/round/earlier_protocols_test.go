package round_test

import (
	"encoding/json"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// earlierFixture is a fixture whose round an earlier protocol has opened.
type earlierFixture struct{ *fixture }

func newEarlierFixture(version int, editMembers func(*membership.Membership)) earlierFixture {
	created := earlierFixture{newFixture(4)}
	snapshot := created.Snapshot
	snapshot.Version = version
	editMembers(&snapshot.Membership)
	created.State, _ = round.Open(snapshot)
	return created
}

func (fixture earlierFixture) sealRoster() {
	for index := range 4 {
		fixture.executeEarlier(fixture.newGroup(index, 0, 1, 2))
	}
	for author := range 3 {
		fixture.executeEarlier(newPayload(author, protocol.PayloadRosterNotice, protocol.Notice{}))
	}
}

// executeEarlier orders payload, which has a current kind, under the kind of the round's protocol.
func (fixture earlierFixture) executeEarlier(payload *protocol.Payload) (entries [][]byte) {
	payload.Kind -= protocol.PayloadKind(round.SnapshotVersion-fixture.Snapshot.Version) * protocol.KindsPerVersion
	block := &protocol.FinalizedBlock{Height: fixture.Height + 1, Payloads: []*protocol.Payload{payload}}
	entries, fixture.next = fixture.ExecuteBlock(block)
	return entries
}

func TestEarlierProtocolsLimitTheRemoteChainsOfAGateway(t *testing.T) {
	for hasStandby, expected := range map[bool][]string{false: {"B", "C", "A"}, true: {"B", "A"}} {
		state := newEarlierFixture(4, func(members *membership.Membership) {
			if hasStandby {
				members.Hospitals[0].Standby.Key = identity.PublicKey{1}
			}
		})
		state.sealRoster()
		var credited []string
		for _, workstation := range []int{1, 2, 3, 0, 3} {
			for _, entry := range state.executeEarlier(state.newBatch(workstation)) { // Each is of gateway 0.
				var contribution auditlog.Contribution
				if err := json.Unmarshal(entry, &contribution); err != nil {
					t.Fatal(err)
				}
				credited = append(credited, contribution.Workstation)
			}
		}
		if !slices.Equal(credited, expected) {
			t.Errorf("hasStandby=%t: %q are credited, expected %q", hasStandby, credited, expected)
		}
	}
}

func TestFailureNoticesEndTheUploadsFromProtocol4On(t *testing.T) {
	for version, expected := range map[int]bool{3: false, 4: true} {
		state := newEarlierFixture(version, func(*membership.Membership) {})
		state.sealRoster()
		for author := range 2 {
			state.executeEarlier(newPayload(author, protocol.PayloadFailureNotice, protocol.Notice{}))
		}
		if hasEnded := state.next != nil; hasEnded != expected {
			t.Errorf("version=%d: hasEnded=%t, expected %t", version, hasEnded, expected)
		}
	}
}

func TestUsedQuotaOfAMemberWaitsForTheEndOfTheRoundFromProtocol4On(t *testing.T) {
	for version, expectedRound := range map[int]uint64{3: 1, 4: 2} {
		state := newEarlierFixture(version, func(members *membership.Membership) {
			members.Hospitals = append(members.Hospitals, membership.Hospital{Name: "member", IsMember: true})
		})
		for range governance.MaxActionsPerRound {
			state.executeEarlier(newPayload(4, protocol.PayloadGovernance, governance.Submission{Index: 1}))
		}
		state.execute(newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{}))
		if actual := state.next.Domain.Round; actual != expectedRound {
			t.Errorf("version=%d: round %d follows the upgrade, expected %d", version, actual, expectedRound)
		}
	}
}

// A failed round is a release, for which the auditor requires the survivors that the close of the uploads has checked.
func TestUpgradeDuringTheUploadsIsNoReleaseAfterOneFailureNotice(t *testing.T) {
	state := newEarlierFixture(5, func(*membership.Membership) {})
	state.sealRoster()
	state.executeEarlier(newPayload(0, protocol.PayloadFailureNotice, protocol.Notice{}))
	upgrade := newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{})
	entries, next := state.ExecuteBlock(
		&protocol.FinalizedBlock{Height: state.Height + 1, Payloads: []*protocol.Payload{upgrade}})
	result, err := auditlog.ParseEntry[auditlog.RoundResult](entries[1], auditlog.TypeRoundResult)
	if err != nil || result.Outcome != auditlog.OutcomeAborted || result.DropoutCount == 0 || next.ReleaseCount != 0 {
		t.Fatalf("the upgrade appends %s and counts %d releases, expected an aborted round and none",
			entries, next.ReleaseCount)
	}
}

// The upgrade has no agreed time of its own, and may follow a halt or an outage of weeks.
func TestUpgradeLeavesApprovedProposalsToTheNextAgreedTime(t *testing.T) {
	for expiresAt, expected := range map[int64]string{1000: auditlog.OutcomeExpired, 9000: auditlog.OutcomeApplied} {
		ledger := newStudyLedger(t, 4, 0, 1)
		snapshot := *ledger.Snapshot
		snapshot.Version = 5
		change := governance.Change{Kind: governance.SuspendHospital, Name: "h3"}
		id := ledger.requireOutcome(0, governance.Action{
			Propose: &governance.Motion{Change: change, ExpiresUnixMillis: expiresAt},
		}, "").Proposal
		ledger.approveProposal(id)
		snapshot.Governance = ledger.Governance.GetState()
		earlier, _ := round.Open(&snapshot)
		upgrade := newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{})
		_, next := earlier.ExecuteBlock(&protocol.FinalizedBlock{Height: 1, Payloads: []*protocol.Payload{upgrade}})
		requireEqual(t, "the open proposals after the upgrade", len(next.Governance.Open), 1)
		requireEqual(t, "whether the next round gets no roster", next.HasDeferredDeparture, true)

		ledger.openRound(next)
		ledger.unixMillis = 5000
		ledger.sendNotices(protocol.PayloadRosterNotice)
		requireText(t, "the abort reason", ledger.result.AbortReason, "were upgraded")
		requireEqual(t, "the outcome", findLast[auditlog.Decision](ledger, "decision").Outcome, expected)
	}
}

func TestUpgradeRejectsAHaltThatHasNotBegun(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	snapshot := *ledger.Snapshot
	snapshot.Version = 5
	ledger.approveChange(0, governance.Change{Kind: governance.HaltLedger})
	snapshot.Governance = ledger.Governance.GetState()
	ledger.State, _ = round.Open(&snapshot)
	upgrade := newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{})
	entries, next := ledger.ExecuteBlock(&protocol.FinalizedBlock{Height: 1, Payloads: []*protocol.Payload{upgrade}})
	requireEqual(t, "a halt or a proposal for one", next.IsHalted || len(next.Governance.Open) > 0, false)
	ledger.entries = entries
	requireText(t, "the reason", findLast[auditlog.Decision](ledger, "decision").Reason, "were upgraded")
}

func TestExactQueryOfProtocol5WaitsForAHospitalThatHasLeft(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, false))
	snapshot := *ledger.Snapshot
	snapshot.Version = 5
	study := *snapshot.StudyStates[0].Get()
	study.JoinDue = round.DueTime{}
	snapshot.StudyStates = []*wire.Immutable[round.StudyState]{wire.NewImmutable(study)}
	earlier, _ := round.Open(&snapshot)
	upgrade := ledger.newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{})
	_, next := earlier.ExecuteBlock(
		&protocol.FinalizedBlock{Height: ledger.Height + 1, Payloads: []*protocol.Payload{upgrade}})
	ledger.openRound(next)
	ledger.leaveStudy(1, 3)
	ledger.endForChange()
	requireEqual(t, "IsEnded after a departure", ledger.getStudy(1).Membership.IsEnded, false)
	ledger.joinStudy(1, 3)
	ledger.endForChange()
	ledger.publishRound(1)
}

func TestUpgradeChargesTheUploadsOfTheRoundThatItAborts(t *testing.T) {
	state := newEarlierFixture(5, func(members *membership.Membership) {
		if err := members.Settings.Update(newDifferentialSettings(3)); err != nil {
			t.Fatal(err)
		}
	})
	state.sealRoster()
	manifest := protocol.BatchManifest{
		Commitment:        protocol.BatchCommitment{Members: []protocol.BatchMember{{Workstation: 0}}},
		Countersignatures: make([]protocol.Countersignature, 1),
	}
	state.executeEarlier(newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest}))
	upgrade := newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{})
	_, next := state.ExecuteBlock(
		&protocol.FinalizedBlock{Height: state.Height + 1, Payloads: []*protocol.Payload{upgrade}})
	requireEqual(t, "the uploads' cost", next.AbortedRho, state.Study.Settings.RoundRho)
	requireEqual(t, "what workstation 0 has prepaid", next.PrepaidRhos[0], state.Study.Settings.RoundRho)
}

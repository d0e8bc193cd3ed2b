package governance

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

func newMemberChange(kind Kind, name, keyName string, quota int) Change {
	// All members use the same address, each on its own network.
	hospital := membership.Hospital{
		Name: name, Address: "gateway:7400", Key: deriveKey(keyName), Quota: quota, SampleQuota: 1000 * uint64(quota),
		IsMember: true,
	}
	digest := membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil)
	return NewValidatorChange(kind, hospital, derivePrivateKey(keyName).Sign(digest))
}

func (ledger *testLedger) applyChange(change Change, expectsEpoch bool) {
	ledger.t.Helper()
	id := ledger.proposeChange(change, 0, 1, 2, 3)
	if ledger.finishRound().StartsEpoch != expectsEpoch {
		ledger.t.Fatalf("StartsEpoch is %t after: %v", !expectsEpoch, change)
	}
	ledger.requireOutcome(id, auditlog.OutcomeApplied)
}

func TestMemberHasNoVoteAndChangesNoEpochUntilItsPromotion(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for _, name := range []string{"east", "west", "north"} {
		ledger.applyChange(newMemberChange(AddMember, name, name, testQuota), false)
	}
	const west = 5
	id := ledger.proposeChange(Change{Kind: SuspendHospital, Name: "east"}, 0, 1)
	ledger.requireRefused(west, ledger.newApproval(id), "only hospitals with a validator")
	ledger.requireRefused(west, newProposeAction(Change{Kind: PauseTraining}), "only hospitals with a validator")
	ledger.requireRefused(west, Action{ShareKey: new(deriveShareKey("west"))}, "a member has a share key")
	ledger.requireRefused(west, Action{Revoke: []string{"workstation-0"}}, "has no workstation")
	ledger.requireAccepted(west, newEnrollAction("scanner", "scanner"))
	ledger.requireAccepted(2, ledger.newApproval(id)) // The quorum is still 3 of 4.
	if !ledger.finishRound().Membership.Hospitals[4].IsSuspended {
		t.Fatal("three validators did not suspend the member")
	}

	ledger.applyChange(newMemberChange(ReplaceKey, "west", "west-2", testQuota), false)
	ledger.applyChange(Change{Kind: RemoveHospital, Name: "east"}, false)
	ledger.applyChange(newAddition("south"), true)
	ledger.applyChange(newSignedChange(PromoteMember, "north", "north-validator"), true)
	var names []string
	for _, hospital := range ledger.members.Hospitals[4:] {
		names = append(names, fmt.Sprint(hospital.Name, " ", hospital.IsMember))
	}
	if expected := []string{"south false", "north false", "west true"}; !slices.Equal(names, expected) {
		t.Errorf("the added hospitals are %q, expected %q", names, expected)
	}
}

// Approvers read the kind of a proposal, so no other kind may grant or remove a vote.
func TestOnlyAPromotionGivesAMemberAValidator(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.applyChange(newMemberChange(AddMember, "east", "east", testQuota), false)
	for _, change := range []Change{
		newReplacement("east", "other"),
		newSignedChange(AddMember, "west", "west"),
		newSignedChange(PromoteMember, "east", "east"),
		newSignedChange(PromoteMember, "hospital-1", "other"),
		newMemberChange(AddHospital, "west", "west", testQuota),
		newMemberChange(PromoteMember, "east", "other", testQuota),
		newMemberChange(ReplaceKey, "hospital-1", "other", testQuota),
	} {
		ledger.requireRefused(0, newProposeAction(change), "")
	}
}

// newLargeLedger has 4 validators, and members with 50 workstations each up to hospitalCount.
func newLargeLedger(t *testing.T, hospitalCount int) *testLedger {
	ledger := newTestLedger(t, 4)
	members := ledger.members
	for index := 4; index < hospitalCount; index++ {
		addition := newMemberChange(AddMember, formatHospital(index), formatHospital(index), 60)
		members.Hospitals = append(members.Hospitals, addition.getHospital())
		for range 50 {
			workstation := membership.Workstation{
				Name: fmt.Sprint("workstation-", len(members.Workstations)), Hospital: addition.Name, MaxSampleCount: 1,
			}
			copy(workstation.Key[:], workstation.Name)
			members.Workstations = append(members.Workstations, workstation)
		}
	}
	ledger.executor = NewExecutor(1, State{}, members)
	return ledger
}

func TestProposalBeyondTheLimitsNamesThem(t *testing.T) {
	ledger := newLargeLedger(t, 1023)
	ledger.requireRefused(0, newProposeAction(newMemberChange(AddMember, "large", "large", 5000)),
		"all quotas together may be 65000")
	ledger.applyChange(newMemberChange(AddMember, "last", "last", testQuota), false)
	ledger.requireRefused(0, newProposeAction(newMemberChange(AddMember, "excess", "excess", testQuota)),
		"the number of hospitals is 1025, expected 4 to 1024")
}

func TestCostOfAnOwnActionDoesNotFollowTheConsortium(t *testing.T) {
	countAllocations := func(hospitalCount int) float64 {
		ledger := newLargeLedger(t, hospitalCount)
		return testing.AllocsPerRun(10, func() { ledger.requireAccepted(4, newEnrollAction("scanner", "scanner")) })
	}
	if small, large := countAllocations(5), countAllocations(500); large > 1.2*small {
		t.Errorf("an enrollment makes %.0f allocations at 500 hospitals and %.0f at 5", large, small)
	}
}

func TestOwnActionOnAnExcerptEqualsThatOnTheWholeMembership(t *testing.T) {
	names := rapid.SampledFrom(strings.Fields("workstation-0 workstation-1 workstation-2 first second"))
	keyNames := rapid.OneOf(names, rapid.SampledFrom([]string{"hospital-1", "hospital-3", "auditor"}))
	rapid.Check(t, func(t *rapid.T) {
		ledger := newTestLedger(t, 4)
		ledger.applyChange(Change{Kind: AddAuditor, Name: "auditor", Key: deriveKey("auditor")}, false)
		expected := cloneMembership(ledger.members)
		for range 12 {
			index := rapid.IntRange(0, 2).Draw(t, "hospital")
			key := derivePrivateKey(keyNames.Draw(t, "key"))
			proof := ProvePossession(key, formatHospital(index+rapid.IntRange(0, 1).Draw(t, "proofOffset")))
			address := rapid.SampledFrom([]string{"standby:1", "hospital-3:1"}).Draw(t, "address")
			standby := membership.Standby{Key: key.GetPublicKey(), Address: address}
			enrollment := Enrollment{
				Name: names.Draw(t, "name"), Key: key.GetPublicKey(), PossessionProof: proof,
				MaxSampleCount: rapid.Uint32Range(0, 1500).Draw(t, "maxSampleCount"),
			}
			action := rapid.SampledFrom([]Action{
				{Enroll: []Enrollment{enrollment}}, {Enroll: []Enrollment{enrollment, enrollment}},
				{Revoke: []string{enrollment.Name}}, {RevokeStandby: true},
				{EnrollStandby: &StandbyEnrollment{Standby: standby, PossessionProof: proof}},
			}).Draw(t, "action")
			edited := cloneMembership(expected)
			err := errors.Join(action.EditOwnRecords(edited, formatHospital(index)),
				ReclaimKeys(edited, formatHospital(index), action.Enroll), edited.Validate())
			if err == nil {
				expected = edited
			}
			refusal := ledger.submit(index, action).Refusal
			actual := ledger.executor.GetNextMembership()
			if (refusal == "") != (err == nil) || !slices.Equal(actual.Hospitals, expected.Hospitals) ||
				!slices.Equal(actual.Workstations, expected.Workstations) {
				t.Fatalf("refusal is %q with membership %+v, expected %v with %+v", refusal, actual, err, expected)
			}
		}
	})
}

package governance

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

const wholeCohort = "workstation-0,workstation-1,workstation-2,workstation-3"

var exactPolicy = membership.Policy{Privacy: membership.PrivacyExact}

func newAcceptance(hospital int, policy membership.Policy, sequence uint64) *membership.Acceptance {
	return membership.SignAcceptance(derivePrivateKey(formatHospital(hospital)), wire.Digest{}, policy, sequence)
}

func newCohortLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	ledger.members.Settings.Privacy = membership.PrivacyCohort
	ledger.members.Settings.Cohort = wholeCohort
	ledger.members.Settings.NormLimit = 1
	return ledger
}

// voteForPolicy is proposeChange with each voter's acceptance.
func (ledger *testLedger) voteForPolicy(change Change, sequence uint64, hospitals ...int) (id uint64) {
	policy, _ := change.GetPolicy()
	action := newProposeAction(change)
	for _, hospital := range hospitals {
		action.Accept = newAcceptance(hospital, policy, sequence)
		id = ledger.requireAccepted(hospital, action)
		action = ledger.newApproval(id)
	}
	return id
}

func (ledger *testLedger) requireRefusingHospitals(expected ...string) {
	ledger.t.Helper()
	if actual := ledger.members.ListRefusingHospitals(); !slices.Equal(actual, expected) {
		ledger.t.Fatalf("the refusing hospitals are %q, expected %q", actual, expected)
	}
}

func TestQuorumAcceptsAWeakerPolicyOnlyForItself(t *testing.T) {
	for name, change := range map[string]Change{
		"exact":          newSettingsChange("privacy", "exact"),
		"smaller cohort": newSettingsChange("cohort", "workstation-0,workstation-1,workstation-3"),
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newCohortLedger(t)
			ledger.voteForPolicy(change, 1, 0, 1, 2)
			ledger.finishRound()
			ledger.requireRefusingHospitals("hospital-3")
			if count := countEntries[auditlog.Acceptance](ledger.entries); count != 3 {
				t.Errorf("the log has %d acceptances, expected 3", count)
			}
			if hospital := membership.NewDirectory(ledger.members).GetEligibleHospital(3); hospital >= 0 {
				t.Errorf("the workstation of the refusing hospital is eligible at hospital %d", hospital)
			}
			policy, _ := change.GetPolicy()
			ledger.requireRefused(0, Action{Accept: newAcceptance(3, policy, 2)}, "expected the hospital's key")
			ledger.requireAccepted(3, Action{Accept: newAcceptance(3, policy, 2)})
			ledger.requireRefusingHospitals("hospital-3")
			ledger.finishRound()
			ledger.requireRefusingHospitals()
		})
	}
}

// The log has each acceptance, and auditors verify its signature.
func TestAcceptanceNeedsAValidSignature(t *testing.T) {
	ledger := newCohortLedger(t)
	forged := newAcceptance(0, exactPolicy, 1)
	forged.Sequence++
	ledger.requireRefused(0, Action{Accept: forged}, "not signed")
	vote := newProposeAction(Change{Kind: SetSettings, Settings: map[string]string{"privacy": "exact"}})
	vote.Accept = forged
	id := ledger.requireAccepted(0, vote)
	ledger.requireAccepted(1, ledger.newApproval(id))
	ledger.requireAccepted(2, ledger.newApproval(id))
	ledger.finishRound()
	ledger.requireOutcome(id, auditlog.OutcomeApplied)
	if count := countEntries[auditlog.Acceptance](ledger.entries); count != 0 {
		t.Errorf("the log has %d acceptances, expected none", count)
	}
}

func TestApprovalAcceptsNothingUntilItIsApplied(t *testing.T) {
	ledger := newCohortLedger(t)
	ledger.voteForPolicy(newSettingsChange("privacy", "exact"), 1, 3)
	ledger.finishRound()
	ledger.voteForPolicy(newSettingsChange("privacy", "exact"), 2, 0, 1, 2)
	ledger.finishRound()
	ledger.requireRefusingHospitals("hospital-3")
}

func TestLaterAcceptanceStands(t *testing.T) {
	ledger := newCohortLedger(t)
	cohortPolicy := ledger.members.Settings.GetPolicy()
	ledger.voteForPolicy(newSettingsChange("privacy", "exact"), 1, 0, 1, 2, 3)
	ledger.requireAccepted(2, Action{Accept: newAcceptance(2, cohortPolicy, 2)})
	ledger.finishRound()
	ledger.requireRefusingHospitals("hospital-2")
	ledger.requireRefused(2, Action{Accept: newAcceptance(2, exactPolicy, 1)}, "expected more than 2")
}

func TestStrongerPolicyNeedsNoAcceptanceAndJoinersKeepIt(t *testing.T) {
	ledger := newTestLedger(t, 4)
	settings := map[string]string{"privacy": "cohort", "cohort": wholeCohort, "norm_limit": "1"}
	ledger.voteForPolicy(Change{Kind: SetSettings, Settings: settings}, 1, 0, 1, 2)
	ledger.finishRound()
	ledger.proposeChange(newAddition("joiner"), 0, 1, 2)
	ledger.finishRound()
	ledger.requireRefusingHospitals()
	ledger.voteForPolicy(newSettingsChange("privacy", "exact"), 2, 0, 1, 2, 3)
	ledger.finishRound()
	ledger.requireRefusingHospitals("joiner")
	ledger.proposeChange(Change{Kind: RemoveHospital, Name: "joiner"}, 0, 1, 2, 3)
	ledger.finishRound()
	if _, isKept := ledger.members.Acceptances["joiner"]; isKept {
		t.Error("the acceptance of a removed hospital is kept")
	}
	expected := map[string]membership.Policy{"joiner": membership.NewPolicy(membership.PrivacyCohort, wholeCohort)}
	if actual := ledger.members.FormerPolicies; !maps.Equal(actual, expected) {
		t.Errorf("the former policies are %v, expected %v", actual, expected)
	}
}

func TestInvalidPolicyIsRefused(t *testing.T) {
	for expected, change := range map[string]Change{
		"noise_ratio no longer exists":  newSettingsChange("noise_ratio", "0"),
		"exact, cohort or differential": newSettingsChange("privacy", "undecided"),
		"must be set together":          newSettingsChange("privacy", "differential"),
		"requires norm_limit":           newSettingsChange("norm_limit", "0"),
		`"unknown"`:                     newSettingsChange("cohort", wholeCohort+",unknown"),
		"twice":                         newSettingsChange("cohort", wholeCohort+", workstation-0"),
		"of 2 hospitals":                newSettingsChange("cohort", "workstation-0,workstation-1"),
		"exceed 8192 bytes":             newSettingsChange("cohort", strings.Repeat("a", membership.MaxCohortBytes+1)),
	} {
		newCohortLedger(t).requireRefused(0, newProposeAction(change), expected)
	}
	ledger := newTestLedger(t, 4)
	ledger.requireRefused(0, newProposeAction(newSettingsChange("cohort", wholeCohort)), "expected privacy=cohort")
	ledger.requireRefused(0, Action{Accept: newAcceptance(0, membership.Policy{}, 1)}, "exact, cohort or differential")
	ledger.requireRefused(0, Action{Accept: newAcceptance(0, exactPolicy, 1), RevokeStandby: true}, "alone")
}

func TestHospitalCannotChangeTheCohortAlone(t *testing.T) {
	ledger := newCohortLedger(t)
	ledger.members.Hospitals[3].SampleQuota *= 2
	ledger.requireRefused(3, newEnrollAction("workstation-3", "other machine"), "its key cannot change")
	ledger.requireAccepted(3, Action{Revoke: []string{"workstation-3"}})
	ledger.requireRefused(3, newEnrollAction("workstation-3", "other machine"), "its key cannot change")
	ledger.requireAccepted(3, newEnrollAction("addition", "other machine"))
	ledger.finishRound()
	if counts := membership.NewDirectory(ledger.members).GetEligibleCounts(); !slices.Equal(counts, []int{1, 1, 1, 0}) {
		t.Errorf("the eligible counts are %v, expected none outside the cohort", counts)
	}
	ledger.requireAccepted(3, newEnrollAction("workstation-3", "workstation-3"))
}

func TestUpgradeEndsTheNoiseOnlyWithAcceptance(t *testing.T) {
	newEarlierLedger := func() *testLedger {
		ledger := newTestLedger(t, 4)
		ledger.members.Settings.Privacy = ""
		return ledger
	}
	upgrade := func(ledger *testLedger, previous membership.Settings) {
		ledger.members.UpgradePrivacy(&previous)
		ledger.executor = NewExecutor(ledger.executor.round, ledger.state, ledger.members)
	}
	all := []string{"hospital-0", "hospital-1", "hospital-2", "hospital-3"}

	ledger := newEarlierLedger()
	ledger.requireRefused(0, newProposeAction(newSettingsChange("privacy", "exact")), "is unknown")
	openID := ledger.proposeChange(newSettingsChange("noise_ratio", "0"), 0, 1)
	ledger.finishRound()
	upgrade(ledger, ledger.members.Settings)
	ledger.requireAccepted(2, ledger.newApproval(openID))
	ledger.proposeChange(Change{Kind: ResumeTraining}, 0, 1, 2)
	ledger.finishRound()
	reason := ledger.requireOutcome(openID, auditlog.OutcomeRejected).Reason
	if !ledger.members.IsTrainingPaused() || !strings.Contains(reason, "noise_ratio no longer exists") {
		t.Errorf("privacy=%s after a rejection for %q, expected a pause", ledger.members.Settings.Privacy, reason)
	}
	ledger.voteForPolicy(newSettingsChange("privacy", "exact"), 1, 0, 1, 2)
	ledger.finishRound()
	ledger.requireRefusingHospitals("hospital-3")

	for isVoteApplied, expected := range map[bool][]string{true: nil, false: all} {
		ledger = newEarlierLedger()
		previous := ledger.members.Settings
		ledger.proposeChange(newSettingsChange("noise_ratio", "0"), 0, 1, 2)
		ledger.finishRound()
		if isVoteApplied {
			previous = ledger.members.Settings
		}
		upgrade(ledger, previous)
		ledger.requireRefusingHospitals(expected...)
		values := ledger.members.Settings.ListValues()
		if values["privacy"] != "exact" || slices.Contains(slices.Collect(maps.Keys(values)), "noise_ratio") {
			t.Errorf("the settings are %v, expected privacy=exact in place of noise_ratio", values)
		}
	}
}

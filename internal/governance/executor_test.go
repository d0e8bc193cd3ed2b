package governance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func newSettingsChange(name, value string) Change {
	return Change{Kind: SetSettings, Settings: map[string]string{name: value}}
}

func TestChangeNeedsAQuorumAndARoundBoundary(t *testing.T) {
	// At 6 hospitals the quorum is 4, one more than 2f+1.
	ledger := newTestLedger(t, 6)
	id := ledger.proposeChange(Change{Kind: PauseTraining}, 0, 1, 2, 2, 0)
	if ledger.executor.IsChangeWaiting() || ledger.finishRound().Membership.IsPaused {
		t.Fatal("3 approvals pause training, expected 4")
	}
	ledger.requireAccepted(3, ledger.newApproval(id))
	if !ledger.executor.IsChangeWaiting() || ledger.members.IsPaused || ledger.executor.GetNextMembership().IsPaused {
		t.Fatal("the approved change does not wait for the end of the round")
	}
	ledger.requireRefused(0, Action{Withdraw: id}, "already has a quorum")
	if transition := ledger.finishRound(); !transition.Membership.IsPaused || transition.StartsEpoch {
		t.Errorf("transition is %+v, expected a pause within the epoch", transition)
	}
	ledger.requireRefused(4, ledger.newApproval(id), "already applied")
	if count := countEntries[auditlog.Approval](ledger.entries); count != 3 {
		t.Errorf("the log has %d approvals, expected 3", count)
	}
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	manifest, file := model.NewFlatModel(3)
	wrongDigest, invalid := NewModelChange(manifest, file), model.Manifest{Tensors: slices.Clone(manifest.Tensors)}
	wrongDigest.ManifestDigest[0]++
	invalid.Tensors[0].Rule = "summed"
	takenKey := newSignedChange(AddHospital, "new", "hospital-1")
	takenAddress := newAddition("new")
	takenAddress.Address = "hospital-1:1"
	for expected, change := range map[string]Change{
		"number of hospitals is 3": {Kind: RemoveHospital, Name: "hospital-0"},
		`"absent" is not a member`: {Kind: SuspendHospital, Name: "absent"},
		`"absent" is not enrolled`: {Kind: RemoveAuditor, Name: "absent"},
		"listed twice":             newAddition("hospital-2"),
		"same key":                 takenKey,
		"that of another hospital": takenAddress,
		"already has key":          newReplacement("hospital-1", "hospital-1"),
		"expected HOST:PORT":       {Kind: SetAddress, Name: "hospital-0", Address: ":7400"},
		"quota is 0, expected 1":   {Kind: SetQuota, Name: "hospital-0"},
		"quotas reserve": {
			Kind: SetQuota, Name: "hospital-0", Quota: membership.MaxWorkstations / 2,
		},
		"min_neighbor_hospitals is 1":        newSettingsChange("min_neighbor_hospitals", "1"),
		"min_neighbor_hospitals is 3":        newSettingsChange("min_neighbor_hospitals", "3"),
		"max_sample_count is -1":             newSettingsChange("max_sample_count", "-1"),
		"max_sample_count is 4294967297":     newSettingsChange("max_sample_count", "4294967297"),
		`min_survivor_fraction is "NaN"`:     newSettingsChange("min_survivor_fraction", "NaN"),
		`submit_timeout is "5"`:              newSettingsChange("submit_timeout", "5"),
		`max_batch_size is "null"`:           newSettingsChange("max_batch_size", "null"),
		`retained_rounds is "3,\"x\":1"`:     newSettingsChange("retained_rounds", `3,"x":1`),
		`"Round_Period" is unknown`:          newSettingsChange("Round_Period", "1s"),
		"names no setting":                   {Kind: SetSettings},
		"unknown kind":                       {Kind: "unknown"},
		`kind "pause_training" does not use`: {Kind: PauseTraining, Manifest: manifest},
		`kind "set_quota" does not use`:      {Kind: SetQuota, Name: "hospital-0", Quota: 5, Address: "other:1"},
		"change has":                         {Kind: SuspendHospital, Name: strings.Repeat("x", maxChangeBytes)},
		"manifest has":                       wrongDigest,
		"manifest is missing":                NewModelChange(nil, file),
		`rule "summed"`:                      NewModelChange(&invalid, file),
	} {
		t.Run(expected, func(t *testing.T) {
			newTestLedger(t, 4).requireRefused(0, newProposeAction(change), expected)
		})
	}
}

func TestChangeIsValidatedAgainWhenApplied(t *testing.T) {
	ledger := newTestLedger(t, 5)
	first := ledger.proposeChange(Change{Kind: RemoveHospital, Name: "hospital-4"}, 0, 1, 2, 3)
	second := ledger.proposeChange(Change{Kind: RemoveHospital, Name: "hospital-3"}, 0, 1, 2, 3)
	if transition := ledger.finishRound(); !transition.StartsEpoch || !transition.Membership.Workstations[4].IsRevoked {
		t.Fatalf("transition is %+v, expected a new epoch without workstation-4", transition)
	}
	ledger.requireOutcome(first, auditlog.OutcomeApplied)
	ledger.requireOutcome(second, "")
	if transition := ledger.finishRound(); transition.StartsEpoch || len(transition.Membership.Hospitals) != 4 {
		t.Fatalf("transition is %+v, expected 4 hospitals in the same epoch", transition)
	}
	if reason := ledger.requireOutcome(second, auditlog.OutcomeRejected).Reason; !strings.Contains(reason,
		"number of hospitals is 3") {
		t.Errorf("reason is %q, expected the number of hospitals", reason)
	}
}

func TestVotesOfAReplacedKeyLapse(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.proposeChange(newReplacement("hospital-3", "new key"), 0, 1, 2)
	approved := ledger.proposeChange(Change{Kind: PauseTraining}, 0, 1, 3)
	proposed := ledger.proposeChange(newAddition("accomplice"), 3, 0)
	ledger.finishRound()
	ledger.finishRound()
	ledger.requireOutcome(proposed, auditlog.OutcomeWithdrawn)
	if approvers := ledger.requireOutcome(approved, "").Approvers; !slices.Equal(approvers,
		[]string{"hospital-0", "hospital-1"}) {
		t.Errorf("approvers are %v, expected hospital-0 and hospital-1", approvers)
	}
}

func TestOneHospitalCannotBlockAChange(t *testing.T) {
	ledger := newTestLedger(t, 4)
	capID := ledger.proposeChange(newSettingsChange("max_sample_count", "10"), 0, 1, 2)
	additionID := ledger.proposeChange(newAddition("new"), 0, 1, 2)
	ledger.requireAccepted(3, newEnrollAction("squatter", "new"))
	workstations := ledger.finishRound().Membership.Workstations
	ledger.requireOutcome(capID, auditlog.OutcomeApplied)
	ledger.requireOutcome(additionID, auditlog.OutcomeApplied)
	if workstations[3].MaxSampleCount != 10 || !workstations[4].IsRevoked {
		t.Errorf("workstations are %+v, expected a cap of 10 and a revoked last one", workstations)
	}
	ledger.requireRefused(3, newEnrollAction("large", "large"), "max_sample_count is 1000, expected 1 to 10")
}

func TestHospitalManagesOnlyItsOwnWorkstations(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.requireRefused(0, Action{Revoke: []string{"workstation-0", "workstation-1"}},
		`no workstation "workstation-1"`)
	ledger.requireRefused(0, newEnrollAction("workstation-1", "other"), "belongs to a workstation")
	ledger.requireRefused(0, newEnrollAction("copy", "workstation-0"), "same key")
	ledger.requireRefused(0, newEnrollAction("copy", "hospital-1"), "same key")
	ledger.requireRefused(0, Action{Enroll: slices.Repeat(newEnrollAction("twice", "twice").Enroll, 2)}, "listed twice")
	ledger.requireAccepted(0, newEnrollAction("workstation-0", "workstation-0"))
	if ledger.executor.IsChangeWaiting() {
		t.Fatal("a change is waiting after actions without an effect")
	}
	ledger.requireAccepted(0, newEnrollAction("workstation-0", "new key"))
	ledger.requireAccepted(0, newEnrollAction("second", "second"))
	ledger.requireRefused(0, newEnrollAction("third", "third"), "quota is 2, expected 3")
	directory := membership.NewDirectory(ledger.finishRound().Membership)
	_, hasOldKey := directory.FindWorkstation(deriveKey("workstation-0"))
	if id, hasNewKey := directory.FindWorkstation(deriveKey("new key")); hasOldKey || !hasNewKey || id != 0 {
		t.Errorf("old key is enrolled: %t; new key: %t with ID %d; expected only the new key, with ID 0",
			hasOldKey, hasNewKey, id)
	}
}

func TestChurnIsBounded(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for index := 1; index < membership.NamesPerQuota*testQuota; index++ {
		name := fmt.Sprint("temporary-", index)
		ledger.requireAccepted(0, newEnrollAction(name, name))
		ledger.requireAccepted(0, Action{Revoke: []string{name}})
		ledger.finishRound()
	}
	ledger.requireRefused(0, newEnrollAction("excess", "excess"), "exceeds the 6 names")
	ledger.requireAccepted(0, newEnrollAction("temporary-1", "excess"))
}

func TestOpenProposalsAreBoundedAndExpire(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.proposeChange(NewModelChange(model.NewFlatModel(3)), 0)
	ledger.requireRefused(0, newProposeAction(NewModelChange(model.NewFlatModel(4))), "may have only one")
	for quota := 1; quota < MaxOpenProposals; quota++ {
		change := Change{Kind: SetQuota, Name: "hospital-0", Quota: quota}
		if first, second := ledger.proposeChange(change, 0), ledger.proposeChange(change, 0); first != second {
			t.Fatalf("the repeat of proposal %d has ID %d", first, second)
		}
	}
	ledger.requireRefused(0, newProposeAction(Change{Kind: PauseTraining}), "has 8 open proposals")
	approved := ledger.proposeChange(Change{Kind: PauseTraining}, 1, 2, 3)
	ledger.unixMillis = testExpiry
	if transition := ledger.finishRound(); len(transition.State.Open) != 0 || transition.Membership.IsPaused {
		t.Errorf("transition is %+v, expected no open proposal and no pause", transition)
	}
	ledger.requireOutcome(approved, auditlog.OutcomeExpired)
}

func TestReplayedSubmissionHasNoEffect(t *testing.T) {
	ledger := newTestLedger(t, 4)
	enrollment := &Submission{Action: newEnrollAction("stolen", "stolen")}
	ledger.executor.ExecuteSubmission(0, enrollment)
	ledger.requireAccepted(0, Action{Revoke: []string{"stolen"}})
	ledger.executor.ExecuteSubmission(0, enrollment)
	if workstation := ledger.finishRound().Membership.Workstations[4]; !workstation.IsRevoked {
		t.Errorf("workstation is %+v after a replay of its enrollment, expected it revoked", workstation)
	}
}

func TestExhaustedActionsEndTheRound(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for range MaxActionsPerRound {
		ledger.requireRefused(0, ledger.newApproval(1), "not open")
	}
	excess := &Submission{Index: MaxActionsPerRound, Action: newProposeAction(Change{Kind: PauseTraining})}
	entries := ledger.executor.ExecuteSubmission(0, excess)
	if len(entries) != 0 || !ledger.executor.IsChangeWaiting() {
		t.Errorf("entries are %v, expected none and a waiting change", entries)
	}
}

// findLongestAccepted returns the longest text of format, with a run of character, that validate accepts.
func findLongestAccepted(format, character string, validate func(string) error) (longest string) {
	for count := range 1000 {
		if text := fmt.Sprintf(format, strings.Repeat(character, count)); validate(text) == nil {
			longest = text
		}
	}
	return longest
}

func TestLargestEntriesFitALogTile(t *testing.T) {
	// JSON writes these characters as one, two and six bytes.
	for _, character := range []string{"x", `"`, "<"} {
		name := findLongestAccepted("%s", character, membership.ValidateName)
		address := findLongestAccepted("%s:1", character, membership.ValidateAddress)
		for _, entry := range []any{
			auditlog.Decision{
				Approvers: slices.Repeat([]string{name}, membership.MaxValidators),
				Reason:    strings.Repeat(character, maxReasonBytes),
			},
			auditlog.Proposal{
				Hospital: name, Change: auditlog.FormatEntry(Change{Name: strings.Repeat(character, maxChangeBytes)}),
			},
			auditlog.Epoch{
				Validators: slices.Repeat([]auditlog.EpochValidator{{Hospital: name, Address: address}},
					membership.MaxValidators),
			},
		} {
			if size := len(auditlog.FormatEntry(entry)); size > auditlog.MaxEntryBytes {
				t.Errorf("%T with %q has %d bytes, expected at most %d", entry, character, size, auditlog.MaxEntryBytes)
			}
		}
	}
}

func TestIdleTimeoutBacksOffWithoutAQuorum(t *testing.T) {
	ledger := newTestLedger(t, 4)
	requireTimeout := func(expected time.Duration) {
		t.Helper()
		if actual := ledger.executor.GetIdleTimeout(); actual != expected {
			t.Fatalf("timeout is %v after %d idle rounds, expected %v",
				actual, ledger.executor.state.IdleRoundCount, expected)
		}
	}
	for count := range 100 {
		requireTimeout(min(time.Second<<min(count, 6), time.Duration(ledger.members.Settings.CheckInTimeout)))
		ledger.executor = NewExecutor(1, ledger.executor.FinishRound(0, true).State, ledger.members)
	}
	ledger.proposeChange(Change{Kind: PauseTraining}, 0, 1, 2)
	requireTimeout(time.Second)
	ledger.finishRound()
	requireTimeout(time.Second)
}

func TestModelMustBeCanonicalAndMatch(t *testing.T) {
	manifest, file := model.NewFlatModel(3)
	_, otherShape := model.NewFlatModel(4)
	otherValue, notFinite := slices.Clone(file), append(slices.Clone(file[:len(file)-2]), 0xff, 0x7f)
	otherValue[len(file)-1] = 1
	if change := NewModelChange(manifest, file); change.CheckModel(file) != nil ||
		change.CheckModel(otherValue) == nil {
		t.Error("CheckModel does not tell the proposed file from another")
	}
	for _, invalid := range [][]byte{otherShape, notFinite} {
		if change := NewModelChange(manifest, invalid); change.CheckModel(invalid) == nil {
			t.Errorf("CheckModel accepts the invalid file with digest %v", wire.HashBytes(invalid))
		}
	}
}

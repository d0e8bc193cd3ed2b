package round_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func newTimedSettings(trainingTime string) values {
	return values{"privacy": "exact", "training_time": trainingTime}
}

// runRounds acts as the validators' timers until the agreed time has advanced by duration, and returns the study of
// each round. A round takes 10 s once it is due. The workstations of study absentID never check in.
func (ledger *studyLedger) runRounds(duration time.Duration, absentID membership.StudyID) (ids []membership.StudyID) {
	for end := ledger.unixMillis + duration.Milliseconds(); ledger.unixMillis < end; {
		id := ledger.Study.GetID()
		ids = append(ids, id)
		if id == absentID {
			requireEqual(ledger.t, "HasLatest", ledger.GetCheckInStart().HasLatest, true)
			ledger.advanceTime(ledger.GetCheckInStart().Latest + time.Duration(ledger.Study.Settings.CheckInTimeout))
			ledger.sendNotices(protocol.PayloadRosterNotice)
			continue
		}
		ledger.advanceTime(ledger.GetCheckInStart().Earliest + 10*time.Second)
		ledger.publishRound(id)
	}
	return ids
}

const noStudy = membership.MaxStudyID + 1

func countRounds(ids []membership.StudyID, id membership.StudyID) int {
	return len(slices.DeleteFunc(slices.Clone(ids), func(other membership.StudyID) bool { return other != id }))
}

func TestDueStudiesAreServedRoundRobin(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	ledger.applyChange(governance.Change{Kind: governance.ResumeTraining})
	for index := range 32 {
		ledger.startStudy(newStudyChange(fmt.Sprint("study-", index), []int{0, 1, 2}, newExactSettings()))
	}
	ids := ledger.runRounds(2*33*10*time.Second, noStudy)
	for index, id := range ids {
		requireEqual(t, "the study of a round", id, (ids[0]+membership.StudyID(index))%33)
	}
	opening := findLast[auditlog.RoundOpen](ledger, "round_open")
	requireEqual(t, "the previous round", opening.PreviousRound, opening.Round-33)
	requireEqual(t, "the task's number", opening.Task, opening.PreviousRound+1)
	requireEqual(t, "the study of the result", ledger.result.Study, ids[len(ids)-1])
}

func TestOtherStudiesRunDuringATrainingTime(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("1m"))
	requireEqual(t, "the start of the check-in", ledger.GetCheckInStart(),
		round.CheckInStart{Earliest: time.Minute, Latest: time.Minute, HasLatest: true})
	ledger.startStudy(newStudyChange("twin", lungHospitals, newExactSettings()))
	requireEqual(t, "the studies", fmt.Sprint(ledger.runRounds(140*time.Second, noStudy)),
		"[2 2 2 2 2 2 1 2 2 2 2 2 2 1]")
}

func TestQueryOpensBeforeAnIdleStudyThatIsNotDue(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	ledger.applyChange(governance.Change{Kind: governance.ResumeTraining})
	change := newQueryChange("ages", []int{0, 1, 2, 3}, false)
	change.Settings["training_time"] = "5m"
	ledger.startStudy(change)
	start := ledger.unixMillis
	checkInTimeout := time.Duration(ledger.Membership.Settings.CheckInTimeout)
	for ledger.Study.GetID() == 0 {
		ledger.runRounds(time.Millisecond, 0)
	}
	if wait := time.Duration(ledger.unixMillis-start) * time.Millisecond; wait > checkInTimeout {
		t.Errorf("the query's round opens after %v, expected at most check_in_timeout=%v", wait, checkInTimeout)
	}
}

func TestStudyThatIsDueFirstOpensEarly(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("50m"))
	ledger.startStudy(newStudyChange("twin", lungHospitals, newTimedSettings("20m")))
	requireEqual(t, "the studies", fmt.Sprint(ledger.runRounds(time.Hour, noStudy)), "[2 2 1 2]")
}

func TestPostponedRoundKeepsItsDueTimeAndStatesItsCheckIns(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("20m"))
	expectedDue := ledger.UnixMillis + (20 * time.Minute).Milliseconds()
	ledger.advanceTime(time.Minute)
	ledger.checkIn(func(workstation *membership.Workstation) uint32 {
		if workstation.Hospital == "h0" {
			return 10
		}
		return 0
	})
	ledger.applyChange(governance.Change{Kind: governance.SetQuota, Name: "h0", Quota: 9})
	reason := ledger.result.AbortReason
	requireText(t, "the abort reason", reason, "check-ins")
	requireEqual(t, "HasEndedForChange", round.HasEndedForChange(reason), true)
	requireEqual(t, "DueUnixMillis", ledger.getStudy(1).Summarize("h0").DueUnixMillis, expectedDue)
	ledger.applyLeadChange(governance.Change{Kind: governance.PauseTraining, Study: 1})
	requireEqual(t, "DueUnixMillis in a pause", ledger.getStudy(1).Summarize("h0").DueUnixMillis, 0)
}

func TestStudyZeroOpensInTimeForTheEndOfItsPeriod(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.applyChange(governance.Change{Kind: governance.SetSettings, Settings: values{"round_period": "10m"}})
	ledger.applyChange(governance.Change{Kind: governance.ResumeTraining})
	ledger.runRounds(time.Minute, noStudy)
	// The two timeouts take 3.5 minutes.
	requireEqual(t, "the rounds of study 0", countRounds(ledger.runRounds(330*time.Second, noStudy), 0), 0)
	requireEqual(t, "the open study at 6.5 minutes", ledger.Study.GetID(), 0)
	change := governance.Change{Kind: governance.SetSettings, Settings: values{"training_time": "1m"}}
	ledger.requireOutcome(0, newProposal(change), "at most one of the two")
}

func TestAbsentStudyBacksOffUpToAnHour(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.startStudy(newStudyChange("twin", lungHospitals, newTimedSettings("5m")))
	var backoffs []membership.Duration
	for len(backoffs) < 6 {
		if slices.Contains(ledger.runRounds(time.Millisecond, 1), 1) {
			backoffs = append(backoffs, ledger.getStudy(1).Schedule.Backoff)
		}
	}
	requireEqual(t, "the backoffs", fmt.Sprint(backoffs), "[30s 2m0s 8m0s 32m0s 1h0m0s 1h0m0s]")
	requireEqual(t, "the rounds in 50 minutes", countRounds(ledger.runRounds(50*time.Minute, 1), 1), 0)
	narrowed := ledger.newConsent(1, 1)
	for _, workstation := range ledger.Membership.Workstations {
		if workstation.Hospital == ledger.Membership.Hospitals[1].Name {
			narrowed.Workstations = append(narrowed.Workstations, workstation.Name)
		}
	}
	ledger.requireOutcome(1, ledger.signConsent(1, narrowed), "")
	ledger.endForChange()
	ledger.publishRound(1)
	requireEqual(t, "the backoff after a published round", ledger.getStudy(1).Schedule.Backoff, 0)
}

func TestEmptyRoundAbortsUnderEachEncoding(t *testing.T) {
	for _, change := range []governance.Change{
		newStudyChange("layers", lungHospitals, values{"privacy": "exact", "mask_layer_count": "2"}),
		newStudyChange("packed", lungHospitals, values{"privacy": "exact", "update_bits": "15"}),
		newStudyChange("cohort", lungHospitals, values{"privacy": "cohort", "norm_limit": "1"}),
		newStudyChange("noisy", lungHospitals, newDifferentialSettings(1)),
		newQueryChange("exact-query", lungHospitals, false), newQueryChange("noisy-query", lungHospitals, true),
	} {
		ledger := newStudyLedger(t, 7, 1, 1)
		ledger.startStudy(change)
		ledger.sendNotices(protocol.PayloadRosterNotice)
		requireEqual(t, "the outcome of "+change.Plan.Name, ledger.result.Outcome, auditlog.OutcomeAborted)
		ledger.publishRound(1)
	}
}

func TestChangesOfOneHospitalStarveNoStudy(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.startStudy(newStudyChange("twin", lungHospitals, newExactSettings()))
	ledger.publishRound(2)
	// The other study's rounds must not reset the time that the slow workstations of study 1 get.
	for range 6 {
		requireEqual(t, "the open study", ledger.Study.GetID(), 1)
		ledger.joinStudy(2, 1)
		ledger.endForChange()
		ledger.publishRound(2)
	}
	requireEqual(t, "the idle timeout", ledger.Governance.GetIdleTimeout(), 30*time.Second)
	requireEqual(t, "the backoff", ledger.StudyState.Schedule.Backoff, 0)
	// A round that had its whole timeout counts as empty, even if it ends for a change.
	ledger.advanceTime(30 * time.Second)
	ledger.endForChange()
	requireEqual(t, "the backoff", ledger.getStudy(1).Schedule.Backoff, membership.Duration(30*time.Second))
}

func TestTaskIsImmutableUntilItIsUsedUpOrWithdrawn(t *testing.T) {
	lead := func(kind governance.Kind, settings values) func(*studyLedger) {
		return func(ledger *studyLedger) {
			ledger.applyLeadChange(governance.Change{Kind: kind, Study: 1, Settings: settings})
		}
	}
	for name, test := range map[string]struct {
		act    func(*studyLedger)
		isKept bool
	}{
		"configure": {lead(governance.SetConfiguration, values{"learning_rate": "0.01"}), true},
		"join":      {func(ledger *studyLedger) { ledger.joinStudy(1, 1); ledger.endForChange() }, true},
		"another change after a check-in": {func(ledger *studyLedger) {
			ledger.checkIn(getEqualSampleCount)
			ledger.applyChange(newStudyChange("twin", lungHospitals, newExactSettings()))
		}, true},
		"pause and resume": {func(ledger *studyLedger) {
			lead(governance.PauseTraining, nil)(ledger)
			lead(governance.ResumeTraining, nil)(ledger)
		}, false},
		"rollback": {func(ledger *studyLedger) {
			ledger.applyLeadChange(governance.NewLeadRollback(1, ledger.Models[0].GetReference()))
		}, false},
		"abort after masking": {func(ledger *studyLedger) {
			ledger.sealFullRoster()
			ledger.closeUploads("h1")
		}, false},
		"idle notices after the roster": {func(ledger *studyLedger) {
			ledger.sealFullRoster()
			ledger.sendNotices(protocol.PayloadIdleNotice)
			requireEqual(t, "the phase", ledger.Phase, protocol.PhaseSubmit)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newLungLedger(t, newTimedSettings("20m"))
			ledger.publishRound(1)
			before := ledger.StudyState.Task
			ledger.advanceTime(5 * time.Minute)
			test.act(ledger)
			task, _ := wire.Decode[protocol.Opening](ledger.Snapshot.EncodeTask(1))
			opening, _ := wire.Decode[protocol.Opening](ledger.OpeningBytes)
			requireEqual(t, "whether the task is kept", task.Task == before.Number, test.isKept)
			requireEqual(t, "whether its due time is kept", ledger.StudyState.Task.Due == before.Due, test.isKept)
			requireEqual(t, "the opening's task", opening.Task, task.Task)
			requireEqual(t, "learning_rate", opening.Configuration["learning_rate"], "0.001")
			requireText(t, "the task's entry", string(ledger.entries[ledger.StudyState.Task.EntryIndex-1]),
				ledger.StudyState.Task.Digest.String())
		})
	}
	ledger := newLungLedger(t, newTimedSettings("20m"))
	lead(governance.SetConfiguration, values{"learning_rate": "0.01"})(ledger)
	ledger.publishRound(1)
	requireEqual(t, "learning_rate of the next task", ledger.StudyState.Task.Configuration["learning_rate"], "0.01")
}

func TestWrongAgreedTimeDelaysNoTask(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("20m"))
	ledger.advanceTime(365 * 24 * time.Hour)
	ledger.publishRound(1)
	ledger.unixMillis = 1000
	ledger.endForChange()
	requireEqual(t, "the wait", ledger.GetCheckInStart().Latest, 0)
}

func TestRoundSharesTheRecordsOfOtherStudies(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.startStudy(newStudyChange("twin", lungHospitals, newExactSettings()))
	ledger.skipsChecks = true
	before := ledger.Snapshot
	ledger.joinStudy(2, 1)
	ledger.publishRound(2)
	requireEqual(t, "the study's record", ledger.Snapshot.Membership.Studies[0], before.Membership.Studies[0])
	requireEqual(t, "the study's state", ledger.Snapshot.StudyStates[0], before.StudyStates[0])
}

func drawStudyChange(t *rapid.T, ledger *studyLedger, id membership.StudyID) governance.Change {
	hospitals := rapid.Permutation([]int{0, 1, 2, 3, 4}).Draw(t, "hospitals")[:rapid.IntRange(3, 4).Draw(t, "count")]
	name := fmt.Sprint("study-", ledger.nonceCount)
	settings := rapid.SampledFrom([]values{
		newExactSettings(), newTimedSettings("1m"), newDifferentialSettings(2),
		{"privacy": "cohort", "norm_limit": "1"},
		{"round_rho": "0"}, {"min_survivor_fraction": "0"}, {"server_optimizer": "fedadam"}, {"retained_rounds": "2"},
	}).Draw(t, "settings")
	target := rapid.SampledFrom(ledger.Snapshot.ListStudyModels(id)).Draw(t, "model").GetReference()
	revised := newStudyChange(ledger.getStudy(id).Membership.GetName(), hospitals, nil)
	change := rapid.SampledFrom([]governance.Change{
		newStudyChange(name, hospitals, settings), newQueryChange(name, hospitals, len(hospitals) == 3),
		{Kind: governance.SetSettings, Settings: settings}, {Kind: governance.PinModel, Model: target.Model},
		{Kind: governance.SetTerms, Plan: revised.Plan},
		{Kind: governance.SetConfiguration, Settings: values{"schedule": "step"}},
		{Kind: governance.PauseTraining}, {Kind: governance.ResumeTraining}, {Kind: governance.EndStudy},
		{Kind: governance.DeleteStudy}, governance.NewLeadRollback(id, target),
		governance.NewModelChange(model.NewFlatModel(len(hospitals))),
	}).Draw(t, "change")
	change.Study = id
	return change
}

// The fixture checks each snapshot. This test adds that no task is masked twice, and that no count or budget falls.
func TestRandomActionsKeepTheInvariantsOfStudies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ledger := newStudyLedger(t, 4, 1, 1)
		ledger.startStudy(newStudyChange("first", []int{0, 1, 2, 4}, newTimedSettings("1m")))
		ledger.startStudy(newStudyChange("second", []int{4, 1, 2}, newDifferentialSettings(3)))
		hasRoster := map[string]bool{}
		for range 12 {
			before := ledger.Snapshot.ListStudies()
			for range rapid.IntRange(0, 3).Draw(t, "actionCount") {
				study := rapid.SampledFrom(before).Draw(t, "study").Membership
				change := drawStudyChange(t, ledger, study.GetID())
				switch rapid.IntRange(0, 2).Draw(t, "actor") {
				case 0:
					if change.Kind == governance.CreateStudy {
						change.Study = 0
					}
					if id := ledger.submit(0, newProposal(change)).Proposal; id != 0 {
						ledger.approveProposal(id)
					}
				case 1:
					ledger.submit(0, governance.Action{Lead: &change})
					ledger.submit(4, governance.Action{Lead: &change})
				default:
					for hospital := range 5 {
						consent := ledger.newConsent(hospital, study.GetID())
						consent.HasLeft = rapid.IntRange(0, 9).Draw(t, "leave") == 9
						ledger.submit(hospital, ledger.signConsent(hospital, consent))
					}
				}
			}
			ledger.advanceTime(20 * time.Second)
			task := fmt.Sprint(ledger.Study.GetID(), "/", ledger.StudyState.Task.Number)
			if rapid.IntRange(0, 3).Draw(t, "ending") == 3 {
				ledger.endForChange()
			} else if ledger.sealFullRoster(); ledger.Roster != nil {
				requireEqual(t, "an earlier roster of task "+task, hasRoster[task], false)
				hasRoster[task] = true
				if ledger.closeUploads(rapid.SampledFrom([]string{"", "", "h1"}).Draw(t, "dropout")) == "" {
					ledger.voteForResult()
				}
			}
			for _, previous := range before {
				view, isFound := ledger.Snapshot.GetStudy(previous.Membership.GetID())
				if isFound && (view.SpentRho < previous.SpentRho || view.ReleaseCount < previous.ReleaseCount ||
					previous.Membership.IsEnded && view.ReleaseCount != previous.ReleaseCount) {
					t.Fatalf("study %+v follows %+v", view.StudyState, previous.StudyState)
				}
			}
		}
	})
}

// BenchmarkRoundAmongStudies executes a round of 8 of 60 hospitals, each with 40 workstations, and opens the next. Each
// study has 300 tensors and its 16 retained rounds.
func BenchmarkRoundAmongStudies(b *testing.B) {
	manifest := &model.Manifest{}
	flat, _ := model.NewFlatModel(64)
	for index := range 300 {
		spec := flat.Tensors[0]
		spec.Name = fmt.Sprintf("encoder.layer.%03d.attention.weight", index)
		manifest.Tensors = append(manifest.Tensors, spec)
	}
	for _, studyCount := range []int{1, 32} {
		b.Run(fmt.Sprint(studyCount), func(b *testing.B) {
			ledger := newStudyLedger(b, 60, 0, 40)
			ledger.skipsChecks = true
			ledger.reportLevels = func(int) model.NormLevels { return repeatValue(model.UnitNormLevel, 300) }
			for index := range studyCount {
				plan := newStudyChange(fmt.Sprint("study-", index), []int{0, 1, 2, 3, 4, 5, 6, 7}, nil).Plan
				ledger.startStudy(governance.NewStudyChange(*plan, manifest, nil, newExactSettings(), nil))
			}
			ledger.runRounds(time.Duration(studyCount)*16*10*time.Second, noStudy)
			var boundaryTime time.Duration
			for b.Loop() {
				ledger.entries = nil
				ledger.sealFullRoster()
				ledger.closeUploads()
				start := time.Now()
				ledger.voteForResult()
				boundaryTime += time.Since(start)
			}
			b.ReportMetric(boundaryTime.Seconds()*1000/float64(b.N), "boundary-ms/op")
			b.ReportMetric(float64(ledger.EncodedSnapshot.GetSizeBytes()), "snapshot-bytes")
		})
	}
}

func TestPausedRoundStartsNoBackoff(t *testing.T) {
	ledger := newStudyLedger(t, 7, 1, 1)
	ledger.applyChange(governance.Change{Kind: governance.PauseTraining})
	ledger.advanceTime(time.Hour)
	ledger.applyChange(newStudyChange("lung", lungHospitals, newExactSettings()))
	ledger.advanceTime(time.Hour)
	ledger.applyChange(governance.Change{Kind: governance.ResumeTraining})
	requireEqual(t, "IsAborting after a pause", ledger.getStudy(0).Summarize("h0").IsAborting, false)
}

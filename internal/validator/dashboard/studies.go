package dashboard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// studyObservation is the part of an observation that concerns one study.
type studyObservation struct {
	governance.StudySummary
	// UnpublishedCount counts the study's latest consecutive rounds that aborted or failed.
	UnpublishedCount int `json:"unpublished_count"`
	// UncreditedCount counts its latest consecutive published rounds without a credit of this hospital.
	UncreditedCount int             `json:"uncredited_count"`
	Evaluation      evaluationState `json:"evaluation"`

	// SpentEpsilon and MaxEpsilon are those of Budget. PaidEpsilon also counts the uploads to aborted rounds.
	SpentEpsilon float64 `json:"spent_epsilon"`
	PaidEpsilon  float64 `json:"paid_epsilon"`
	MaxEpsilon   float64 `json:"max_epsilon"`

	replacements []protocol.ModelReplacement
	// lastRound is that of protocol.StudyRecord, and unreadRound is the study's round before results, or 0.
	lastRound, unreadRound uint64
	delta                  float64
	// results holds its recent rounds, oldest first.
	results []roundResult
	// obstacle is protocol.Status.PrivacyObstacle for the study.
	obstacle string
}

// listStudyRecords returns only the study of the round in progress, if that is all that a light gateway knows yet.
func listStudyRecords(inspection *core.Inspection) []protocol.StudyRecord {
	status := inspection.Status
	if inspection.Snapshot != nil {
		return inspection.Snapshot.ListStudyRecords(status.Hospital, math.MaxInt)
	}
	if len(inspection.StudyRecords) > 0 {
		return inspection.StudyRecords
	}
	settings := &inspection.Membership.Settings
	record := protocol.StudyRecord{
		StudySummary: governance.NewStudySummary(inspection.Membership, status.Hospital), Delta: settings.GetDelta(),
		Metrics: settings.Metrics, Evaluation: inspection.Evaluation, PrivacyObstacle: status.PrivacyObstacle,
	}
	record.Budget = status.PrivacyBudget
	record.Uncharged = status.Uncharged
	return []protocol.StudyRecord{record}
}

func newStudyObservation(record *protocol.StudyRecord) *studyObservation {
	study := &studyObservation{
		StudySummary: record.StudySummary, Evaluation: newEvaluationState(record), replacements: record.Replacements,
		lastRound: record.LastRound, delta: record.Delta, obstacle: record.PrivacyObstacle,
	}
	if budget := study.Budget; budget != nil {
		study.SpentEpsilon = differential.FormatEpsilon(budget.SpentRho, study.delta)
		study.PaidEpsilon = differential.FormatEpsilon(
			max(budget.SpentRho, min(budget.MaxRho, budget.SpentRho+study.Uncharged.AbortedRho)), study.delta)
		study.MaxEpsilon = differential.FormatEpsilon(budget.MaxRho, study.delta)
	}
	return study
}

// listStudies reads the earlier rounds of the watched studies, and of that with selectedName. recent holds the results
// of the latest rounds.
func (history *history) listStudies(
	inspection *core.Inspection, recent []roundResult, selectedName string,
) (studies []*studyObservation) {
	lastRounds := map[membership.StudyID]uint64{}
	for _, result := range recent {
		lastRounds[result.Study] = result.Round
	}
	for _, record := range listStudyRecords(inspection) {
		study := newStudyObservation(&record)
		// A light gateway gets a record and its last result at different times, and a series must not lapse meanwhile.
		study.unreadRound = cmp.Or(lastRounds[study.ID], study.lastRound)
		studies = append(studies, study)
	}
	history.loadStudyResults(inspection, studies, func(study *studyObservation) bool {
		return study.isWatched() || study.Name == selectedName
	})
	for _, study := range studies {
		study.UnpublishedCount = countLatest(study.listTrainingResults(), isUnpublished)
		study.UncreditedCount = countLatest(listCredits(inspection, study.ID), func(isLost bool) bool { return isLost })
	}
	return studies
}

// listCredits marks each published round of study id in which the hospital had an eligible workstation, but no credit.
func listCredits(inspection *core.Inspection, id membership.StudyID) (areLost []bool) {
	hospital := inspection.Status.Hospital
	for _, ended := range slices.Concat(inspection.EarlierRounds, inspection.EndedRounds) {
		if ended.Study != id || ended.Outcome != auditlog.OutcomePublished {
			continue
		}
		isEligible := false
		for index, workstation := range inspection.Membership.Workstations {
			isOwn := workstation.Hospital == hospital
			isEligible = isEligible || isOwn && ended.GetState(index) != statistics.StateNotEnrolled
		}
		areLost = append(areLost, isEligible && ended.SampleCounts[hospital] == 0)
	}
	return areLost
}

// listTrainingResults omits idle and repeated rounds, which neither extend nor end a series.
func (study *studyObservation) listTrainingResults() []roundResult {
	return slices.DeleteFunc(slices.Clone(study.results), roundResult.isInconclusive)
}

// countAffordableRounds returns the further releases that fit the privacy budget, which aborted rounds lower for
// the workstations. It is +Inf without one, and if the terms end the study first.
func (study *studyObservation) countAffordableRounds() float64 {
	if study.Budget == nil {
		return math.Inf(1)
	}
	count := study.Uncharged.CountRemainingRounds(*study.Budget)
	if study.State == governance.StudyOutOfBudget {
		count = 0 // The workstations may have reported costs that no aborted round explains.
	}
	if study.RoundLimit != 0 && study.ReleaseCount+count >= study.RoundLimit {
		return math.Inf(1)
	}
	return float64(count)
}

// computeEpsilon is +Inf without differential privacy.
func (study *studyObservation) computeEpsilon() float64 {
	if study.Budget == nil {
		return math.Inf(1)
	}
	return study.SpentEpsilon
}

// isWatched reports whether the study's faults concern this hospital.
func (study *studyObservation) isWatched() bool {
	return study.ID == 0 ||
		study.Participation == governance.ParticipationJoined && study.State != governance.StudyEnded
}

// isTraining reports whether the study gets rounds.
func (study *studyObservation) isTraining() bool { return study.State == governance.StudyActive }

// hasSeveralStudies also holds at a light gateway that lacks the records, but has seen a round of another study.
func (observed *observation) hasSeveralStudies() bool {
	return len(observed.studies) > 1 || observed.IsForeignRound || observed.Membership.Terms != nil ||
		slices.ContainsFunc(observed.Results, func(result roundResult) bool { return result.Study != 0 })
}

// computeDueDelay returns the time from the opening of the round in progress until its check_in_timeout starts at the
// latest. A light gateway knows only bounds.
func (observed *observation) computeDueDelay() time.Duration {
	settings := &observed.Membership.Settings
	switch snapshot := observed.Snapshot; {
	case observed.IsForeignRound:
		return membership.MaxTimeout + time.Duration(round.MaxBackoff)
	case snapshot != nil:
		view, _ := snapshot.GetStudy(snapshot.OpenStudy)
		return max(time.Duration(settings.TrainingTime), view.Schedule.Due.GetRemaining(snapshot.UnixMillis))
	case observed.hasSeveralStudies():
		return time.Duration(settings.TrainingTime + round.MaxBackoff)
	}
	return time.Duration(settings.TrainingTime)
}

// forEachStudy returns the condition that applies addNotices to each watched study, and names all but study 0.
func forEachStudy(addNotices func(*noticeList, *studyObservation)) func(*noticeList, *observation) {
	return func(notices *noticeList, observed *observation) {
		for _, study := range observed.studies {
			start := len(*notices)
			if study.isWatched() {
				addNotices(notices, study)
			}
			for index := start; index < len(*notices) && study.ID != 0; index++ {
				(*notices)[index].Text = fmt.Sprintf("in study %s, %s", study.Name, (*notices)[index].Text)
			}
		}
	}
}

func (notices *noticeList) addStudyParticipation(observed *observation) {
	for _, study := range observed.studies {
		switch {
		case study.Participation == governance.ParticipationInvited && study.State != governance.StudyEnded:
			notices.addNotice(severityInfo, "Invitation",
				"read 'fedledger study show %s', then join or leave that study.", study.Name)
		case study.LacksAnswer && study.Participation == governance.ParticipationJoined && study.lastRound > 0 &&
			study.lastRound+historyRoundCount >= observed.Status.Round:
			notices.addNotice(severityInfo, "No answer to a query",
				"%[1]s has ended without an answer. 'fedledger query result %[1]s' says why.", study.Name)
		case study.ID != 0 && study.isWatched() && study.UncreditedCount >= minHospitalLostCount &&
			study.State == governance.StudyActive:
			notices.addNotice(severityWarning, "No credit", "in study %s, this hospital has earned nothing in the "+
				"last %d published rounds.", study.Name, study.UncreditedCount)
		}
	}
}

// addStoppedStudies names the hospital's studies if none of them gets rounds, although the ledger is not paused.
func (notices *noticeList) addStoppedStudies(observed *observation) {
	var states []string
	for _, study := range observed.studies {
		if study.isWatched() && study.isTraining() {
			return
		} else if study.isWatched() {
			states = append(states, study.Name+" is "+strings.ReplaceAll(study.State, "_", " "))
		}
	}
	if len(observed.studies) > 1 && !observed.IsPaused() {
		notices.addNotice(severityInfo, "No training", "no study of this hospital gets rounds: %s.",
			strings.Join(states, ", "))
	}
}

// addStudyMetrics labels the metrics of a study other than 0 with its name.
func (sink metricSink) addStudyMetrics(study *studyObservation) {
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		labels["study"] = study.Name
		sink.addMetric(prometheus.GaugeValue, "study_"+name, help, value, labels)
	}
	addGauge("info", "1, with the study's state and this hospital's participation.", 1,
		prometheus.Labels{"state": study.State, "participation": study.Participation})
	if !study.isWatched() {
		return
	}
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"releases", "Published and failed rounds.", float64(study.ReleaseCount)},
		{"joined_hospitals", "Hospitals that have joined the current terms.", float64(study.JoinedCount)},
		{"unpublished_rounds", "Latest consecutive rounds that aborted or failed.", float64(study.UnpublishedCount)},
		{"uncredited_rounds", "Latest published rounds in a row without own credit.", float64(study.UncreditedCount)},
		{"spent_epsilon", "Epsilon of its releases with noise; +Inf under another policy.", study.computeEpsilon()},
		{"remaining_rounds", "Releases that fit its budget; +Inf if it ends first.", study.countAffordableRounds()},
		{"lasting_drop", "1 if its first metric stays below the best.", convertBool(study.Evaluation.HasLastingDrop)},
	} {
		addGauge(gauge.name, gauge.help, gauge.value, prometheus.Labels{})
	}
	for name, value := range listLatestValues(study.results) {
		addGauge("model_metric", "Latest aggregated value of a metric.", value, prometheus.Labels{"metric": name})
	}
}

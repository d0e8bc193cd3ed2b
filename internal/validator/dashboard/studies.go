package dashboard

import (
	"fmt"
	"math"
	"slices"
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

	members *membership.Membership
	// results holds its recent rounds, oldest first.
	results []roundResult
	// obstacle is protocol.Status.PrivacyObstacle for the study.
	obstacle string
}

// listStudies returns all studies or, at a light gateway, those that the hospital has joined and that have not ended.
func (history *history) listStudies(inspection *core.Inspection, results []roundResult) (studies []*studyObservation) {
	status := inspection.Status
	addStudy := func(summary governance.StudySummary, members *membership.Membership, best protocol.EvaluationSummary) {
		study := &studyObservation{
			StudySummary: summary, Evaluation: newEvaluationState(&members.Settings, best), members: members,
			results: slices.DeleteFunc(slices.Clone(results), func(result roundResult) bool {
				return result.Study != summary.ID
			}),
			obstacle: members.DescribePrivacyObstacle(status.Hospital),
		}
		var outcomes []seriesRound
		for _, result := range study.listTrainingResults() {
			outcomes = append(outcomes, seriesRound{result.Round, isUnpublished(result)})
		}
		study.UnpublishedCount = history.unpublished.countSeries(study.ID, status.Round, outcomes)
		credits := listCredits(inspection, study.ID)
		study.UncreditedCount = history.uncredited.countSeries(study.ID, status.Round, credits)
		studies = append(studies, study)
	}
	if inspection.Snapshot != nil && len(inspection.Membership.Studies) > 0 {
		for _, view := range inspection.Snapshot.ListStudies() {
			addStudy(view.Summarize(status.Hospital), view.Membership, view.Evaluation)
		}
		return studies
	}
	for _, task := range inspection.Tasks {
		members := *inspection.Membership
		members.Study = task.GetMembership().Study
		addStudy(summarizeTask(task, &members, status.Hospital), &members, task.Evaluation)
	}
	isOpen := func(task *protocol.Opening) bool { return task.GetStudyID() == inspection.Membership.GetID() }
	if !slices.ContainsFunc(inspection.Tasks, isOpen) {
		summary := governance.NewStudySummary(inspection.Membership, status.Hospital)
		summary.Budget = status.PrivacyBudget
		summary.Uncharged = status.Uncharged
		addStudy(summary, inspection.Membership, inspection.Evaluation)
		studies[len(studies)-1].obstacle = status.PrivacyObstacle
	}
	return studies
}

// summarizeTask describes the study of members. A task has no count of releases, so that of its model is a lower bound.
func summarizeTask(task *protocol.Opening, members *membership.Membership, hospital string) governance.StudySummary {
	summary := governance.NewStudySummary(members, hospital)
	summary.ReleaseCount = task.AppliedRoundCount
	summary.Budget = task.Settings.GetBudget(task.SpentRho)
	summary.Uncharged = task.Uncharged
	if summary.State == governance.StudyActive && task.Task == 0 {
		summary.State = governance.StudyWaiting
	}
	return summary
}

// listCredits marks each published round of study id in which the hospital had an eligible workstation, but no credit.
func listCredits(inspection *core.Inspection, id membership.StudyID) (rounds []seriesRound) {
	hospital := inspection.Status.Hospital
	for _, ended := range inspection.EndedRounds {
		if ended.Study != id || ended.Outcome != auditlog.OutcomePublished {
			continue
		}
		isEligible := false
		for index, workstation := range inspection.Membership.Workstations {
			isOwn := workstation.Hospital == hospital
			isEligible = isEligible || isOwn && ended.GetState(index) != statistics.StateNotEnrolled
		}
		rounds = append(rounds, seriesRound{ended.Round, isEligible && ended.SampleCounts[hospital] == 0})
	}
	return rounds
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
	return differential.FormatEpsilon(study.Budget.SpentRho, study.members.Settings.GetDelta())
}

// isWatched reports whether the study's faults concern this hospital.
func (study *studyObservation) isWatched() bool {
	return study.ID == 0 ||
		study.Participation == governance.ParticipationJoined && study.State != governance.StudyEnded
}

// hasSeveralStudies is false at a light gateway that has not seen a round of a study other than 0.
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
		case study.ID != 0 && study.isWatched() && study.UncreditedCount >= minHospitalLostCount &&
			study.State == governance.StudyActive:
			notices.addNotice(severityWarning, "No credit", "in study %s, this hospital has earned nothing in the "+
				"last %d published rounds.", study.Name, study.UncreditedCount)
		}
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

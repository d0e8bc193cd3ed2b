package dashboard

import (
	"slices"
	"strings"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// These thresholds are those of deploy/prometheus/alerts.yml. Single dropouts are normal.
const (
	// The counts are of consecutive rounds.
	minWorkstationLostCount  = 3
	minHospitalLostCount     = 2
	minLowParticipationCount = 3
	minUnevaluatedCount      = 3
	minCreditedRatio         = 0.8
	// minOutcomeCount keeps one dropout after a restart from lowering the own hospital's ratio below that.
	minOutcomeCount = 100
)

// skipWindowRoundCount is the number of rounds for which a skipped one stays a notice, since its source may pause.
const skipWindowRoundCount = 6

// computeRoundSchedule returns the age at which a round has passed all its deadlines.
func (observed *observation) computeRoundSchedule() time.Duration {
	members := observed.Membership
	return max(time.Duration(members.Settings.RoundPeriod), observed.computeDueDelay()) + members.ComputeRoundSchedule()
}

// lowBudgetRoundCount is the number of remaining rounds from which the privacy budget is a warning, as in alerts.yml.
const lowBudgetRoundCount = 10

func (notices *noticeList) addPrivacy(study *studyObservation) {
	if budget := study.Budget; budget != nil {
		severity := severityInfo
		if study.countAffordableRounds() <= lowBudgetRoundCount {
			severity = severityWarning
		}
		notices.addNotice(severity, "Privacy budget", "%s.",
			study.Uncharged.DescribeBudget(*budget, study.delta))
	}
	if study.obstacle != "" {
		notices.addNotice(severityCritical, "Privacy policy", "%s.", study.obstacle)
	}
}

func (notices *noticeList) addCurrentRound(observed *observation) {
	if halt := observed.Status.UpgradeHalt; halt != nil {
		notices.addNotice(severityWarning, "Halted for an upgrade", "%v.", halt)
		return
	}
	if observed.Status.PrivacyObstacle != "" || observed.IsForeignRound {
		return
	}
	if observed.IsPaused() {
		notices.addNotice(severityInfo, "Paused", "the consortium has paused training. One empty round ends each hour.")
		return
	}
	status := observed.Status
	if status.PackingObstacle != "" {
		notices.addNotice(severityInfo, "Updates not packed", "%s.", status.PackingObstacle)
	}
	settings := &observed.Membership.Settings
	round := status.Rounds[len(status.Rounds)-1]
	switch age := status.Time.Sub(round.OpenedAt); {
	case !status.RoundFailsAt.IsZero():
		notices.addNotice(severityCritical, "Round failing", "data of round %d is lost, so it fails in %v.",
			status.Round, max(0, status.RoundFailsAt.Sub(status.Time)).Round(time.Second))
	case observed.HasTooFewWorkstations && settings.Privacy == membership.PrivacyCohort:
		notices.addNotice(severityCritical, "Cohort incomplete",
			"every round aborts while a workstation of the cohort is revoked, or its hospital is suspended or refuses.")
	case observed.HasTooFewWorkstations:
		notices.addNotice(severityCritical, "Too few workstations",
			"every round aborts until more hospitals enroll workstations, accept the privacy policy or are resumed.")
	// A light gateway counts only its own hospital, but another's check-in starts the deadline.
	case status.Phase == protocol.PhaseCheckIn && round.RosterCount == 0 && observed.Deadline.IsZero() &&
		age > observed.computeDueDelay()+time.Duration(settings.CheckInTimeout+settings.GracePeriod):
		notices.addNotice(severityCritical, "No check-ins",
			"no workstation has checked in for round %d, which waits until one does.", status.Round)
	case age > observed.computeRoundSchedule():
		notices.addNotice(severityCritical, "Round overdue", "round %d has passed all its deadlines in phase %v.",
			status.Round, status.Phase)
	}
}

// countLatest returns how many consecutive items at the end of items satisfy isCounted.
func countLatest[T any](items []T, isCounted func(T) bool) (count int) {
	for count < len(items) && isCounted(items[len(items)-1-count]) {
		count++
	}
	return count
}

func isUnpublished(result roundResult) bool { return result.Outcome != auditlog.OutcomePublished }

func (notices *noticeList) addEndedRounds(study *studyObservation) {
	results := study.listTrainingResults()
	if study.State != governance.StudyActive {
		return
	}
	if study.UnpublishedCount > 1 {
		notices.addNotice(severityCritical, "Rounds aborting",
			"the last %d rounds aborted or failed, so the model does not change.", study.UnpublishedCount)
	}
	if len(results) == 0 {
		return
	}
	last := results[len(results)-1]
	unchangedCount := countLatest(results, func(result roundResult) bool {
		return isUnpublished(result) || result.IsSkipped
	})
	switch {
	case study.UnpublishedCount > 1:
	case unchangedCount > 1:
		notices.addNotice(severityCritical, "Model unchanged",
			"none of the last %d rounds has changed the model.", unchangedCount)
	case study.UnpublishedCount == 1:
		notices.addNotice(severityWarning, "Round "+last.Outcome, "round %d did not change the model.", last.Round)
	case last.AggregateNorm > last.NormBudget && last.NormBudget != 0 && !last.IsSkipped:
		notices.addNotice(severityWarning, "Over budget",
			"some update of round %d exceeded its budget, so the aggregate was scaled down.", last.Round)
	}
	window := results[max(0, len(results)-skipWindowRoundCount):]
	windowSize := len(window)
	skipped := slices.DeleteFunc(window, func(result roundResult) bool { return !result.IsSkipped })
	if len(skipped) > 0 {
		notices.addNotice(severityWarning, "Round skipped",
			"the aggregate failed the norm test in %d of the last %d rounds, most recently in round %d.",
			len(skipped), windowSize, skipped[len(skipped)-1].Round)
	}
}

// addVerdicts names a guilty hospital until a quorum has resumed or removed it.
func (notices *noticeList) addVerdicts(observed *observation) {
	// The suspension begins with the round after that which has logged the verdict.
	names := slices.Clone(observed.GuiltyHospitals)
	for _, hospital := range observed.Membership.Hospitals {
		isGuilty := slices.ContainsFunc(observed.Findings, func(found finding) bool {
			return found.Hospital == hospital.Name
		})
		if isGuilty && hospital.IsSuspended && !slices.Contains(names, hospital.Name) {
			names = append(names, hospital.Name)
		}
	}
	if len(names) > 0 {
		notices.addNotice(severityCritical, "Hospital guilty",
			"an investigation has convicted and suspended %s.", strings.Join(names, ", "))
	}
}

func (notices *noticeList) addModelQuality(study *studyObservation) {
	if !study.isTraining() && study.State != governance.StudyWaiting {
		return
	}
	if study.Evaluation.HasLastingDrop {
		notices.addNotice(severityWarning, "Model degraded", "its first metric stays short of that of round %d.",
			study.Evaluation.Summary.BestRound)
	}
	names := study.Evaluation.MetricNames
	if count := countUnevaluatedRounds(names, study.results); count >= minUnevaluatedCount {
		notices.addNotice(severityWarning, "Not evaluated",
			"the metric %q has had no value for %d published rounds.", names[0], count)
	}
}

// listTrainingRounds is listTrainingResults for the workstations' states.
func (observed *observation) listTrainingRounds() []statistics.Participation {
	return slices.DeleteFunc(slices.Clone(observed.EndedRounds), func(ended statistics.Participation) bool {
		return ended.IsIdle
	})
}

func hasLowParticipation(ended statistics.Participation) bool {
	eligibleCount := len(ended.States) - ended.CountWorkstations(statistics.StateNotEnrolled) -
		ended.CountWorkstations(statistics.StateSuspended)
	return float64(ended.CountWorkstations(statistics.StateCredited)) < minCreditedRatio*float64(eligibleCount)
}

func (notices *noticeList) addParticipation(observed *observation) {
	if observed.IsPaused() {
		return
	}
	// A light gateway knows only its own hospital's workstations, which have their own notices.
	count := countLatest(observed.listTrainingRounds(), hasLowParticipation)
	if count >= minLowParticipationCount && !observed.Status.IsLightGateway {
		notices.addNotice(severityWarning, "Low participation",
			"under %.0f%% of the workstations had credit in each of the last %d rounds.", 100*minCreditedRatio, count)
	}
	own := observed.own
	outcomeCount := 0
	for _, stateCount := range own.CountsByState {
		outcomeCount += stateCount
	}
	creditedRatio := float64(own.CountsByState[stateNames[statistics.StateCredited]]) / float64(max(1, outcomeCount))
	if outcomeCount >= minOutcomeCount && creditedRatio < minCreditedRatio {
		notices.addNotice(severityWarning, "Credit low", "this hospital has lost %.0f%% of its credits since round %d.",
			100*(1-creditedRatio), own.FirstRound)
	}
}

func (notices *noticeList) addOwnHospital(observed *observation) {
	own := observed.own
	countLosing := func(minLostCount int) (count int) {
		for _, workstation := range own.Workstations {
			if workstation.ConsecutiveLostCount >= minLostCount {
				count++
			}
		}
		return count
	}
	switch {
	case own.IsSuspended:
		notices.addNotice(severityCritical, "Suspended", "this hospital earns nothing until a quorum resumes it.")
	case observed.IsPaused() || len(own.Workstations) == 0:
	case countLosing(minHospitalLostCount) == len(own.Workstations):
		notices.addNotice(severityCritical, "No credit", "this hospital has earned nothing in the last %d rounds.",
			own.Workstations[len(own.Workstations)-1].ConsecutiveLostCount)
	case countLosing(minWorkstationLostCount) > 0:
		notices.addNotice(severityWarning, "Losing credit",
			"no credit in the last %d rounds for %d of this hospital's %d workstations.",
			minWorkstationLostCount, countLosing(minWorkstationLostCount), len(own.Workstations))
	}
	if len(own.Proposals) > 0 {
		notices.addNotice(severityInfo, "Approval requested", "review the proposals with 'fedledger governance show'.")
	}
}

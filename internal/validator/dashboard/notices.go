package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
)

// The severities are class names of the page.
const (
	severityCritical = "critical"
	severityWarning  = "warning"
	severityInfo     = "info"
)

// The numbers of consecutive rounds without credit that raise a notice, as in deploy/prometheus/alerts.yml. Single
// dropouts are normal.
const (
	minWorkstationLostCount = 3
	minHospitalLostCount    = 2
)

// notice is a condition that the operator must know of. The label of the most severe one replaces "Ready".
type notice struct {
	Severity string `json:"severity"`
	Label    string `json:"label"`
	Text     string `json:"text"`
}

type noticeList []notice

func (notices *noticeList) addNotice(severity, label, format string, arguments ...any) {
	*notices = append(*notices, notice{severity, label, fmt.Sprintf(format, arguments...)})
}

// listNotices returns the most severe first.
func listNotices(inspection *node.Inspection, results []roundResult, own ownHospital) noticeList {
	notices := noticeList{}
	notices.addReadiness(inspection.Status)
	// The rounds of a validator that is not ready are outdated, so they support no other statement.
	if len(notices) == 0 {
		notices.addRounds(inspection, results)
		notices.addQuorum(inspection.Status)
		notices.addOwnHospital(inspection, own)
		notices.addResources(inspection.Status)
		notices.addStandby(own.Standby)
	}
	severities := []string{severityCritical, severityWarning, severityInfo}
	slices.SortStableFunc(notices, func(left, right notice) int {
		return cmp.Compare(slices.Index(severities, left.Severity), slices.Index(severities, right.Severity))
	})
	return notices
}

func (notices *noticeList) addReadiness(status *protocol.Status) {
	switch err := CheckReadiness(status); {
	case err == nil:
	case status.Conflict != "":
		notices.addNotice(severityCritical, "Halted", "%v.", err)
	case status.Hospital == "":
		notices.addNotice(severityCritical, "Not a member", "%v.", err)
	case countConnected(status) < status.Quorum:
		notices.addNotice(severityCritical, "Ledger stalled",
			"%v. Nothing is finalized, unless the others still reach each other. Run 'fedledger doctor'.", err)
	default:
		notices.addNotice(severityWarning, "Catching up", "%v, so this page may be behind the ledger.", err)
	}
}

// countTolerableFailures returns how many more validators may fail, or a negative number without a quorum. One that is
// two rounds behind cannot vote, while the previous round is normal in a heartbeat.
func countTolerableFailures(status *protocol.Status) int {
	count := -status.Quorum
	for _, peer := range status.Peers {
		if peer.IsConnected && peer.Round+1 >= status.Round {
			count++
		}
	}
	return count
}

func (notices *noticeList) addQuorum(status *protocol.Status) {
	const fix = "Contact the hospitals that are disconnected or lagging."
	switch count := countTolerableFailures(status); {
	case count <= 0:
		notices.addNotice(severityWarning, "Quorum at risk", "one more failure stalls the ledger. %s", fix)
	case 2*count < len(status.Peers)-status.Quorum:
		notices.addNotice(severityWarning, "Quorum at risk", "%d more failures stall the ledger. %s", count+1, fix)
	}
}

func (notices *noticeList) addResources(status *protocol.Status) {
	for _, resource := range AssessResources(status) {
		if resource.IsAtRisk {
			notices.addNotice(severityWarning, "Credit at risk", "%s %s. %s",
				resource.Name, resource.Detail, resource.Fix)
		}
	}
}

func (notices *noticeList) addStandby(standby *ownStandby) {
	switch {
	case standby == nil:
	case !standby.IsUp:
		notices.addNotice(severityWarning, "Standby down",
			"it cannot take over from this validator. Run 'fedledger doctor' on its machine.")
	case standby.IsServing:
		notices.addNotice(severityWarning, "Standby serving",
			"workstations failed over to it in round %d. Check that they reach this validator.", standby.ServedRound)
	}
}

// computeRoundSchedule returns the age at which a round has passed all its deadlines.
func computeRoundSchedule(members *membership.Membership) time.Duration {
	settings := &members.Settings
	return time.Duration(settings.RoundPeriod+settings.CheckInTimeout+settings.GracePeriod+settings.SubmitTimeout) +
		settings.GetUploadGracePeriod(settings.GetUpdateLength(&members.Manifest))
}

func (notices *noticeList) addRounds(inspection *node.Inspection, results []roundResult) {
	if inspection.Membership.IsPaused {
		notices.addNotice(severityInfo, "Paused", "the consortium has paused training. One empty round ends each hour.")
		return
	}
	status := inspection.Status
	settings := &inspection.Membership.Settings
	round := status.Rounds[len(status.Rounds)-1]
	switch age := status.Time.Sub(round.OpenedAt); {
	case inspection.HasTooFewWorkstations:
		notices.addNotice(severityCritical, "Too few workstations",
			"every round aborts until more hospitals enroll workstations, or suspended ones are resumed.")
	// A light gateway counts only its own hospital, but another's check-in starts the deadline.
	case status.Phase == protocol.PhaseCheckIn && round.RosterCount == 0 && inspection.Deadline.IsZero() &&
		age > time.Duration(settings.CheckInTimeout+settings.GracePeriod):
		notices.addNotice(severityCritical, "No check-ins",
			"no workstation has checked in for round %d, which waits until one does.", status.Round)
	case age > computeRoundSchedule(inspection.Membership):
		notices.addNotice(severityCritical, "Round overdue", "round %d has passed all its deadlines in phase %v.",
			status.Round, status.Phase)
	}
	unpublishedCount := 0
	for _, result := range slices.Backward(results) {
		if result.Outcome == auditlog.OutcomePublished || result.IsIdle {
			break
		}
		unpublishedCount++
	}
	if unpublishedCount == 1 {
		last := results[len(results)-1]
		notices.addNotice(severityWarning, "Round "+last.Outcome, "round %d did not change the model.", last.Round)
	} else if unpublishedCount > 1 {
		notices.addNotice(severityCritical, "Rounds aborting",
			"the last %d rounds aborted or failed, so the model does not change.", unpublishedCount)
	}
	if inspection.Evaluation.HasLastingDrop() {
		notices.addNotice(severityWarning, "Model degraded", "its first metric stays short of that of round %d.",
			inspection.Evaluation.BestRound)
	}
}

func (notices *noticeList) addOwnHospital(inspection *node.Inspection, own ownHospital) {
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
	case inspection.Membership.IsPaused || len(own.Workstations) == 0:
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

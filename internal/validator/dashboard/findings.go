package dashboard

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/round/investigation"
)

// The statuses of a hospital in an investigation.
const (
	statusCleared = "cleared"
	statusPending = "pending"
	statusOverdue = auditlog.VerdictOverdue
	statusGuilty  = auditlog.VerdictGuilty
	// statusLate is a clearance that keeps its strike.
	statusLate = "late"
	// statusUnanswered remains when an investigation is canceled or expires.
	statusUnanswered = "unanswered"
)

var statusNames = map[investigation.Status]string{
	investigation.StatusCleared: statusCleared,
	investigation.StatusPending: statusPending,
	investigation.StatusOverdue: statusOverdue,
	investigation.StatusGuilty:  statusGuilty,
	investigation.StatusLate:    statusLate,
}

type caseKey struct {
	Round    uint64 `json:"round"`
	Hospital string `json:"hospital"`
}

type finding struct {
	caseKey
	Status string `json:"status"`
}

// findFinalStatus returns the status that an entry leaves if its investigation then ends, or "" for no change.
func findFinalStatus(entryType, verdict string) string {
	switch {
	case entryType == auditlog.TypeHospitalSketch:
		return statusUnanswered
	case entryType == auditlog.TypeClearance:
		return statusCleared
	case entryType == auditlog.TypeVerdict && verdict == auditlog.VerdictGuilty:
		return statusGuilty
	}
	return ""
}

// listFindings returns the cases that are not cleared, latest round first. summaries is latest first too.
func listFindings(summaries []*roundSummary, open []investigation.Finding) []finding {
	statuses := map[caseKey]string{}
	for _, summary := range slices.Backward(summaries) {
		for _, logged := range summary.findings {
			statuses[logged.caseKey] = logged.Status
		}
	}
	for _, current := range open {
		statuses[caseKey{current.Round, current.Hospital}] = statusNames[current.Status]
	}
	findings := []finding{}
	for key, status := range statuses {
		if status != statusCleared {
			findings = append(findings, finding{key, status})
		}
	}
	slices.SortFunc(findings, func(left, right finding) int {
		return cmp.Or(cmp.Compare(right.Round, left.Round), cmp.Compare(left.Hospital, right.Hospital))
	})
	return findings
}

// newUnverifiedPredicate applies the rule of audit.Findings: a case has unverified credit if its hospital is guilty,
// or if any hospital has missing answers for its round.
func newUnverifiedPredicate(findings []finding) func(caseKey) bool {
	isGuilty := map[caseKey]bool{}
	hasMissingAnswers := map[uint64]bool{}
	for _, found := range findings {
		switch found.Status {
		case statusGuilty:
			isGuilty[found.caseKey] = true
		case statusPending, statusOverdue, statusUnanswered:
			hasMissingAnswers[found.Round] = true
		}
	}
	return func(key caseKey) bool { return isGuilty[key] || hasMissingAnswers[key.Round] }
}

func (sink metricSink) addNormMetrics(inspection *node.Inspection, results []roundResult) {
	sink.addGauge("norm_limit", "Limit on the L2 norm of an update in the round in progress.", inspection.NormLimit)
	var latest *roundResult
	skippedCount := 0
	for index, result := range results {
		if result.NormBudget != 0 {
			latest = &results[index]
		}
		if result.IsSkipped {
			skippedCount++
		}
	}
	sink.addGauge("recent_skipped_rounds", "Skipped rounds among the last 144.", float64(skippedCount))
	if latest == nil {
		return
	}
	sink.addGauge("last_aggregate_norm", "L2 norm of the last published aggregate.", float64(latest.AggregateNorm))
	sink.addGauge("last_aggregate_budget", "The largest norm that honest updates could have given it.",
		float64(latest.NormBudget))
	sink.addGauge("last_aggregate_skipped", "1 if it failed the norm test.", convertBool(latest.IsSkipped))
}

func (sink metricSink) addFindingMetrics(ownHospital string, recent recentRounds) {
	counts := map[finding]int{}
	// A series that starts at 0 lets a query see its first increase.
	for _, credit := range recent.Credits {
		counts[finding{caseKey{Hospital: credit.Hospital}, statusGuilty}] = 0
		counts[finding{caseKey{Hospital: credit.Hospital}, statusOverdue}] = 0
	}
	strikeCount := 0
	for _, found := range recent.Findings {
		found.Round = 0
		counts[found]++
		if found.Hospital == ownHospital && (found.Status == statusOverdue || found.Status == statusLate) {
			strikeCount++
		}
	}
	for found, count := range counts {
		sink.addMetric(prometheus.GaugeValue, "investigation_cases",
			"Open or recent investigations in which the hospital has the status.",
			float64(count), prometheus.Labels{"hospital": found.Hospital, "status": found.Status})
	}
	sink.addGauge("own_strikes", "Strikes of this hospital. Three keep it off rosters.", float64(strikeCount))
	for _, credit := range recent.Credits {
		sink.addLabeledGauge("recent_unverified_contributions", "Unverified credit in the last 144 rounds.",
			"hospital", credit.Hospital, float64(credit.UnverifiedCount))
	}
}

package doctor

import (
	"context"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/round"
)

// maxReadResultCount bounds the search for a round that has neither ended for a change nor been repeated.
const maxReadResultCount = 8

// fetchIsAborting returns StudySummary.IsAborting for a ledger with only study 0, whose state need not have a backoff.
func fetchIsAborting(ctx context.Context, client *operator.Client, currentRound uint64) bool {
	reader, err := client.NewReader()
	if err != nil {
		return false // checkHistory reports the error.
	}
	defer reader.Close()
	for number := currentRound - 1; number > 0 && currentRound-number <= maxReadResultCount; number-- {
		result, err := reader.GetResult(ctx, number)
		if err != nil || !round.HasEndedForChange(result.AbortReason) && !result.IsRepeated {
			return err == nil && result.Outcome == auditlog.OutcomeAborted
		}
	}
	return false
}

// checkStudies names each study that awaits this hospital, or that it has joined and that cannot run.
func checkStudies(studies []governance.StudySummary) (findings []Finding) {
	for _, study := range studies {
		addWarning := func(detail, fix string) {
			findings = append(findings, Finding{"study", SeverityWarning, fmt.Sprintf("%q %s", study.Name, detail),
				fmt.Sprintf("Read 'fedledger study show %s', then %s.", study.Name, fix)})
		}
		switch {
		case study.ID == 0 && study.State == governance.StudyActive && study.IsAborting:
			findings = append(findings, Finding{"study", SeverityWarning,
				fmt.Sprintf("%q has aborted its last round", study.Name),
				"Find the abort reason and the missing workstations on the dashboard. If nobody trains this study, " +
					"run 'fedledger governance propose pause'."})
		case study.ID == 0 || study.State == governance.StudyEnded:
		case study.Participation == governance.ParticipationInvited:
			addWarning("has terms that this hospital has not answered", "run 'study join' or 'study leave'")
		case study.Participation != governance.ParticipationJoined:
		case study.State == governance.StudyWaiting:
			addWarning(fmt.Sprintf("has no rounds; %d of its %d hospitals have joined",
				study.JoinedCount, study.ParticipantCount), "ask the others to join, with enough workstations")
		case study.State == governance.StudyOutOfBudget:
			addWarning("has spent its privacy budget", "propose a larger budget or its end")
		case study.State == governance.StudyActive && study.IsAborting:
			addWarning(fmt.Sprintf("has released %d rounds, and its last round aborted", study.ReleaseCount),
				"find the abort reason and the missing workstations on the dashboard")
		default:
			findings = append(findings, newSuccess("study", "%q is %s after %d rounds",
				study.Name, study.State, study.ReleaseCount))
		}
	}
	return findings
}

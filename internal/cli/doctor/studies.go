package doctor

import (
	"fmt"

	"tavora.example/fedledger/internal/governance"
)

// checkStudies names each study other than 0 that awaits this hospital, or that it has joined and that cannot run.
func checkStudies(studies []governance.StudySummary) (findings []Finding) {
	for _, study := range studies {
		addWarning := func(detail, fix string) {
			findings = append(findings, Finding{"study", SeverityWarning, fmt.Sprintf("%q %s", study.Name, detail),
				fmt.Sprintf("Read 'fedledger study show %s', then %s.", study.Name, fix)})
		}
		switch {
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

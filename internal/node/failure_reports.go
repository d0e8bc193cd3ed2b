package node

import (
	"tavora.example/fedledger/internal/protocol"
)

// FailureReports holds one report for each of a hospital's workstations by ID, so its enrollments bound the memory.
type FailureReports map[uint32]protocol.FailureReport

// AddReport answers the protocol.ReportFailure of workstation during currentRound.
func (reports FailureReports) AddReport(
	currentRound uint64, workstation uint32, report protocol.FailureReport,
) *protocol.Response {
	switch err := report.Validate(); {
	case err != nil:
		return protocol.Refuse(protocol.RefusalInvalid, "%v", err)
	case report.Round > currentRound+1:
		// A workstation can see a round open at another validator first, so the next round is accepted.
		return protocol.Refuse(protocol.RefusalUnavailable, "round is %d, expected at most %d",
			report.Round, currentRound+1)
	case report.Round >= reports[workstation].Round:
		reports[workstation] = report
	}
	return &protocol.Response{}
}

func (session *Session) recordFailureReport() {
	node := session.node
	enrollment := FindEnrollment(node.state.Context, session.key) // The route admits only workstations.
	if !session.isOwnWorkstation() {
		session.refuse(protocol.RefusalInvalid, "only the validator of %q accepts this workstation's report",
			enrollment.Hospital)
		return
	}
	report := session.pending.FailureReport
	session.respond(node.failureReports.AddReport(node.state.Domain.Round, enrollment.ID, report))
}

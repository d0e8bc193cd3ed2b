package node

import "tavora.example/fedledger/internal/protocol"

// recordFailureReport keeps one report for each of this hospital's workstations, so its enrollments bound the memory.
func (session *Session) recordFailureReport() {
	node := session.node
	state := node.state
	report := session.pending.FailureReport
	workstation, _ := state.Directory.FindWorkstation(session.key) // The route admits only workstations.
	hospital := state.Membership.Workstations[workstation].Hospital
	self := state.Committee.FindIndex(node.self)
	switch err := report.Validate(); {
	case self < 0 || state.Membership.Hospitals[self].Name != hospital:
		session.refuse(protocol.RefusalInvalid, "only the validator of %q accepts this workstation's report", hospital)
	case err != nil:
		session.refuse(protocol.RefusalInvalid, "%v", err)
	case report.Round > state.Domain.Round+1:
		// A workstation can see a round open at another validator first, so the next round is accepted.
		session.refuse(protocol.RefusalUnavailable, "round is %d, expected at most %d",
			report.Round, state.Domain.Round+1)
	default:
		if node.failureReports == nil {
			node.failureReports = map[uint32]protocol.FailureReport{}
		}
		if report.Round >= node.failureReports[workstation].Round {
			node.failureReports[workstation] = report
		}
		session.respond(&protocol.Response{})
	}
}

package governance

// UseProtocol3Rules selects the earlier form of each rule that protocol 4 has changed.
func (executor *Executor) UseProtocol3Rules() { executor.isProtocol3 = true }

// UseProtocol5Rules selects the earlier form of each rule that protocol 6 has changed.
func (executor *Executor) UseProtocol5Rules() { executor.isBeforeProtocol6 = true }

// isBlockingProposal reports whether proposal counts toward its proposer's limit of one model or one pin.
func (executor *Executor) isBlockingProposal(proposal Proposal) bool {
	return proposal.Outcome == "" || executor.isProtocol3
}

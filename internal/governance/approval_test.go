package governance

import (
	"testing"

	"tavora.example/fedledger/internal/model"
)

func TestApprovalIsBoundToTheProposal(t *testing.T) {
	ledger := newTestLedger(t, 4)
	id := ledger.proposeChange(Change{Kind: SuspendHospital, Name: "hospital-1"}, 0)
	ledger.requireRefused(1, Action{Approve: id}, "digest")
	for _, edit := range []func(*Proposal){
		func(read *Proposal) { read.Change.Name = "hospital-2" },
		func(read *Proposal) { read.ExpiresUnixMillis++ },
		func(read *Proposal) { read.Proposer = "hospital-2" },
		func(read *Proposal) { read.ID++ },
	} {
		read := *ledger.requireOutcome(id, "")
		edit(&read)
		ledger.requireRefused(1, Action{Approve: id, ProposalDigest: read.ComputeDigest()}, "digest")
	}
	if approvers := ledger.requireOutcome(id, "").Approvers; len(approvers) != 1 {
		t.Errorf("approvers are %v, expected only the proposer", approvers)
	}
}

func TestProposalDigestNeedsNoManifest(t *testing.T) {
	ledger := newTestLedger(t, 4)
	id := ledger.proposeChange(NewModelChange(model.NewFlatModel(3)), 0)
	listed := FindProposal(ledger.executor.GetOverview("", 0, 0).Proposals, id)
	ledger.requireAccepted(1, *listed.NewApproval())
}

package node

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// submissionPosition identifies a governance.Submission of this validator, of which one is in progress at a time.
type submissionPosition struct {
	round uint64
	index int
}

// actionSubmitter orders the governance actions of this validator.
type actionSubmitter struct {
	*replica
	submitted submissionPosition
	// fileSizes caches getFileSize during round fileSizeRound.
	fileSizes     map[*model.Manifest]int
	fileSizeRound uint64
}

// getFileSize avoids the layout of a proposed manifest, which takes milliseconds, in each update of the node.
func (submitter *actionSubmitter) getFileSize(manifest *model.Manifest) int {
	if roundNumber := submitter.state.Domain.Round; roundNumber != submitter.fileSizeRound {
		submitter.fileSizeRound = roundNumber
		submitter.fileSizes = map[*model.Manifest]int{}
	}
	if submitter.fileSizes[manifest] == 0 {
		submitter.fileSizes[manifest] = manifest.GetFileSize()
	}
	return submitter.fileSizes[manifest]
}

// submitAction submits action unless another is in progress. The caller repeats the call until it sees the effect,
// because a submission is void once its round has ended.
func (submitter *actionSubmitter) submitAction(
	self identity.HospitalIndex, nonce wire.Digest, action *governance.Action,
) {
	position := submissionPosition{
		round: submitter.state.Domain.Round,
		index: submitter.state.Governance.GetActionCount(self),
	}
	if position != submitter.submitted && position.index < governance.MaxActionsPerRound &&
		(!submitter.state.Snapshot.IsHalted || action.IsRevocation()) {
		submitter.submitted = position
		submission := governance.Submission{Index: position.index, Nonce: nonce, Action: *action}
		submitter.ledger.Submit(protocol.PayloadGovernance, wire.Encode(submission))
	}
}

// recordActionOutcomes runs after each block, since the block may also end the round and its outcomes with it.
func (node *Node) recordActionOutcomes() {
	if node.roleManager.roles == nil {
		return
	}
	for task := range node.iterateOperatorTasks {
		hospital := cmp.Or(task.member, new(node.roleManager.roles.self.GetHospital()))
		outcome, isFound := node.state.Governance.FindOutcome(*hospital, task.nonce)
		if isFound && task.outcome == nil {
			task.outcome = &outcome
		}
	}
}

// proposedFile is an artifact that a proposal names.
type proposedFile struct {
	digest    wire.Digest
	sizeBytes int
	isModel   bool
}

// listFiles returns the model and then the trainer's archive, as far as change has them.
func (submitter *actionSubmitter) listFiles(change *governance.Change) (files []proposedFile) {
	if change.CarriesModel() {
		files = append(files, proposedFile{change.Model, submitter.getFileSize(change.Manifest), true})
	}
	if plan := change.Plan; plan != nil && plan.TrainerSizeBytes > 0 {
		files = append(files, proposedFile{plan.Trainer, plan.TrainerSizeBytes, false})
	}
	return files
}

// listProposedFiles returns those that this hospital is examining, and those that it has approved. No other proposal
// costs it disk space or raises its message limit.
func (node *Node) listProposedFiles() (examined, approved []proposedFile) {
	state := node.state
	for task := range node.iterateOperatorTasks {
		examined = append(examined, task.files...)
	}
	if self := state.Committee.FindIndex(node.self); self >= 0 {
		for _, proposal := range state.Governance.ListOpenProposals() {
			if slices.Contains(proposal.Approvers, state.Membership.Hospitals[self].Name) {
				approved = append(approved, node.actions.listFiles(&proposal.Change)...)
			}
		}
	}
	return examined, approved
}

// listArtifacts adds the results of listProposedFiles to the missing artifacts of the studies.
func (node *Node) listArtifacts() (digests []wire.Digest, maxSizeBytes int) {
	maxSizeBytes = node.state.MaxArtifactBytes
	addFiles := func(files []proposedFile) {
		for _, file := range files {
			digests = append(digests, file.digest)
			maxSizeBytes = max(maxSizeBytes, file.sizeBytes)
		}
	}
	examined, approved := node.listProposedFiles()
	addFiles(examined)
	digests = append(digests, node.listMissingArtifacts()...)
	addFiles(approved)
	return digests, maxSizeBytes
}

func (node *Node) logDecisions(next *round.Snapshot) {
	for _, proposal := range next.Governance.Closed {
		if proposal.Round == node.state.Domain.Round {
			node.Logger.Info("proposal closed", "proposal", proposal.ID, "outcome", proposal.Outcome,
				"change", proposal.Change.String(), "reason", proposal.Reason)
		}
	}
	hasDeparted := slices.ContainsFunc(next.Departed, func(departed auditlog.EpochValidator) bool {
		return departed.Key == node.self
	})
	if hasDeparted {
		node.Logger.Warn("this validator's key has left the committee; stop it once another validator shows the "+
			"change as applied", "epoch", next.Domain.Epoch)
	}
}

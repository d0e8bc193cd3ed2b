package catchup

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
)

// errUnverifiedHistory reports a peer's epochs, or its contradicting checkpoint, that the trusted epochs do not verify.
// An honest peer causes it only if its history differs from the local one.
var errUnverifiedHistory = errors.New("the trusted epochs do not verify the history")

// findBranch returns the evidence of a second start of a trusted epoch if err reports one, and otherwise nil.
func (local localHistory) findBranch(err error) *auditlog.Conflict {
	branch, isBranch := errors.AsType[*auditlog.BranchError](err)
	if !isBranch {
		return nil
	}
	commonEpochs := local.trusted.Rewind(branch.Epoch - 1).ListEpochProofs(0)
	return &auditlog.Conflict{
		Reason:        branch.Error(),
		OwnCheckpoint: branch.Known.GetCheckpoint(), OtherCheckpoint: branch.Other.GetCheckpoint(),
		OwnEpochs: local.trusted.ListEpochProofs(0), OtherEpochs: append(commonEpochs, branch.Other),
	}
}

// haltOnBranch halts if q-1 validators of the latest epoch, and more than f, serve a second start of a trusted epoch.
// The signatures of that start do not suffice, because they are by the keys of an ended epoch. Fewer than q validators
// count only once the peers have had the time to prove a later epoch, in which all of them may be faulty.
func (service *Service) haltOnBranch() {
	committee := service.reported.GetCommittee()
	var conflicts []*auditlog.Conflict
	for _, key := range committee.Keys {
		if branch := service.exchanges[key].branch; branch != nil {
			conflicts = append(conflicts, branch)
		}
	}
	if len(conflicts) < max(committee.GetQuorum()-1, committee.GetThreshold()) {
		return
	}
	if len(conflicts) < committee.GetQuorum() &&
		(service.GetState().Domain.Epoch < committee.Epoch || service.IsReturning() || service.isHistoryAwaited()) {
		return
	}
	service.Halt(conflicts[0])
}

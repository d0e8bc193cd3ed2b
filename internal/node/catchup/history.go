package catchup

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node/logstore"
)

// HistoryRequest is the header of wire.KindHistoryRequest. It states how far the sender's own history reaches.
type HistoryRequest struct {
	KnownEpoch uint64
	Size       int64
}

// History is the header of wire.KindHistory.
type History struct {
	// Epochs proves the epochs after HistoryRequest.KnownEpoch.
	Epochs     []auditlog.Proof
	Checkpoint string
	// Prefix is that of the log of Checkpoint at HistoryRequest.Size. It is nil if that log is shorter or has a gap.
	Prefix *auditlog.Prefix
}

// localHistory is this validator's history at one moment. It is safe to use outside the event loop.
type localHistory struct {
	log *logstore.Log
	// trusted holds the epochs that this validator has accepted, and reported extends it with those that peers prove.
	trusted, reported *auditlog.Verifier
	checkpoint        string
	// certifiedHead is that of checkpoint, and head also covers the blocks that were finalized after it.
	certifiedHead, head auditlog.Head
}

func (service *Service) getLocalHistory() localHistory {
	local := localHistory{log: service.Log, trusted: service.Certifier.GetVerifier(), reported: service.reported}
	local.checkpoint, _ = service.Certifier.GetLatest()
	local.certifiedHead, _ = auditlog.ParseHead(local.checkpoint) // Without a checkpoint the head is empty.
	local.head = local.certifiedHead
	if state := service.GetState(); state.Height > 0 && state.Frontier.Size > local.head.Size {
		local.head = auditlog.Head{Size: state.Frontier.Size, Root: state.Frontier.GetRoot()}
	}
	return local
}

func (local localHistory) makeRequest() HistoryRequest {
	return HistoryRequest{KnownEpoch: local.trusted.GetEpoch(), Size: local.head.Size}
}

func (local localHistory) answerRequest(request HistoryRequest) *History {
	history := &History{Epochs: local.trusted.ListEpochProofs(request.KnownEpoch), Checkpoint: local.checkpoint}
	history.Prefix, _ = local.log.ProvePrefix(request.Size, local.certifiedHead) // The proof is optional.
	return history
}

// comparison is the verdict on a peer's history. It is consistent with the local one if conflict and err are nil.
type comparison struct {
	// verifier has followed the reported epochs and those of the peer. It is nil if they are invalid or in conflict.
	verifier *auditlog.Verifier
	conflict *auditlog.Conflict
	err      error
}

// compareHistory finds a conflict only in signatures that no trusted epoch outdates. The keys of an ended epoch thus
// cannot stop a validator that knows of the end.
func (local localHistory) compareHistory(other *History) comparison {
	otherVerifier, err := local.trusted.ExtendStrict(other.Epochs)
	if err != nil {
		return comparison{err: fmt.Errorf("%w: %w", errUnverifiedHistory, err)}
	}
	verifier, conflict := mergeEpochs(local.reported, otherVerifier)
	if conflict != nil {
		return comparison{conflict: conflict}
	}
	conflict, err = local.compareCheckpoint(verifier, other)
	return comparison{verifier, conflict, err}
}

// mergeEpochs returns the longer of two chains of epochs, or their conflict.
func mergeEpochs(own, other *auditlog.Verifier) (*auditlog.Verifier, *auditlog.Conflict) {
	_, err := own.Extend(other.Rewind(own.GetEpoch()).ListEpochProofs(0))
	if branch, isBranch := errors.AsType[*auditlog.BranchError](err); isBranch {
		return nil, &auditlog.Conflict{
			Reason:        branch.Error(),
			OwnCheckpoint: branch.Known.GetCheckpoint(), OtherCheckpoint: branch.Other.GetCheckpoint(),
			OwnEpochs: own.ListEpochProofs(0), OtherEpochs: other.ListEpochProofs(0),
		}
	}
	if other.GetEpoch() > own.GetEpoch() {
		return other, nil
	}
	return own, nil
}

func (local localHistory) compareCheckpoint(verifier *auditlog.Verifier, other *History) (*auditlog.Conflict, error) {
	otherHead, err := auditlog.ParseHead(other.Checkpoint)
	if err != nil {
		return nil, err
	}
	later, earlier := otherHead, local.head
	prefix := other.Prefix
	if later.Size < earlier.Size {
		later, earlier = earlier, later
		prefix, err = local.log.ProvePrefix(earlier.Size, later)
		if err != nil {
			return nil, err
		}
	}
	isExtension, err := auditlog.IsExtension(later, earlier, prefix)
	if isExtension || err != nil {
		return nil, err
	}
	// Signatures are verified last, so that comparing with an honest peer costs none.
	_, err = verifier.VerifyCheckpoint(other.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnverifiedHistory, err)
	}
	checkpoint, err := verifier.CanonicalizeCheckpoint(other.Checkpoint)
	if err != nil {
		return nil, err
	}
	if later.Size == earlier.Size {
		prefix = nil
	}
	return &auditlog.Conflict{
		Reason: fmt.Sprintf("a quorum of epoch %d has certified a log of %d entries that contradicts the own log of %d",
			otherHead.Epoch, otherHead.Size, local.head.Size),
		OwnCheckpoint: local.checkpoint, OtherCheckpoint: checkpoint, Prefix: prefix,
		OwnEpochs: local.trusted.ListEpochProofs(0), OtherEpochs: verifier.ListEpochProofs(0),
	}, nil
}

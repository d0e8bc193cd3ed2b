package audit

import (
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
)

// checkEndedEpochs returns the verdict on current validators that serve a checkpoint of an ended epoch, as after a
// restore of backups from before a change of validators. It applies if verifier accepts no source's checkpoint.
func (syncer *syncer) checkEndedEpochs(ctx context.Context, verifier *auditlog.Verifier) error {
	known := syncer.local
	if proofs := verifier.ListEpochProofs(0); known.head.Epoch < verifier.GetEpoch() && len(proofs) > 0 {
		known = newEpochSource("the last change of validators", proofs[len(proofs)-1])
	}
	var behind *source
	forkedKeys := map[identity.PublicKey]bool{}
	for _, polled := range syncer.sources {
		if !errors.Is(polled.err, auditlog.ErrEndedEpoch) || verifier.GetCommittee().FindIndex(polled.key) < 0 {
			continue
		}
		head, _ := auditlog.ParseHead(polled.checkpoint) // The verifier has parsed it.
		if _, err := verifier.Rewind(head.Epoch).VerifyCheckpoint(polled.checkpoint); err != nil {
			continue
		}
		isForked, err := syncer.contradictsLog(ctx, verifier, head)
		if err != nil {
			return err
		}
		name := fmt.Sprintf("%s, which is in the ended epoch %d,", polled.name, head.Epoch)
		refused := &source{name: name, checkpoint: polled.checkpoint, head: head}
		if isForked {
			forkedKeys[polled.key] = true
		}
		// The keys of an ended epoch may have signed anything since, so a fork needs an honest source.
		if len(forkedKeys) == verifier.GetCommittee().GetThreshold() {
			return syncer.saveConflict(ErrFork, known, refused)
		}
		if isForked || head.Size < syncer.head.Size {
			behind = refused
		}
	}
	if behind != nil {
		return syncer.saveConflict(ErrRollback, known, behind)
	}
	return nil
}

// contradictsLog reports whether head, of an ended epoch, is beyond the end of that epoch or differs from the copy.
func (syncer *syncer) contradictsLog(
	ctx context.Context, verifier *auditlog.Verifier, head auditlog.Head,
) (bool, error) {
	// The verifier accepts the epoch's true last head, so one of the same size has another root.
	if end, _ := verifier.Rewind(head.Epoch + 1).GetEpochStart(); head.Size >= end.Size {
		return true, nil
	}
	if head.Size > syncer.head.Size || head.Size <= syncer.getArchivedFrontier().Size {
		return false, nil
	}
	prefix, err := syncer.provePrefix(ctx, head.Size)
	return err == nil && prefix.Root != head.Root, err
}

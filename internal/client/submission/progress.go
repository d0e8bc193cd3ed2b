package submission

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
)

// provenOpening is the latest opening that this process or an earlier one has verified.
type provenOpening struct {
	round uint64
	proof auditlog.Proof
}

// Progress is how far a client has verified the ledger. The zero value stands for nothing.
type Progress struct {
	Epoch   uint64
	Round   uint64
	LogSize int64
	// Checkpoint certifies LogSize entries.
	Checkpoint string
}

// GetProgress returns what all verified entries, the pins and the latest epoch prove.
func (trust *Trust) GetProgress() Progress {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	progress := Progress{Epoch: trust.verifier.GetEpoch(), Round: trust.opening.round}
	checkpoints := []string{trust.opening.proof.GetCheckpoint(), trust.longestCheckpoint}
	for _, pinned := range trust.pins {
		progress.Round = max(progress.Round, pinned.Round)
		checkpoints = append(checkpoints, pinned.Checkpoint)
	}
	for _, proof := range trust.verifier.ListEpochProofs(trust.verifier.GetEpoch() - 1) {
		checkpoints = append(checkpoints, proof.GetCheckpoint())
	}
	for _, checkpoint := range checkpoints {
		head, _ := auditlog.ParseHead(checkpoint) // An absent checkpoint has the empty head.
		if head.Size > progress.LogSize {
			progress.LogSize = head.Size
			progress.Checkpoint = checkpoint
		}
	}
	return progress
}

// recordCheckpoint notes a verified checkpoint, which may be padded.
func (trust *Trust) recordCheckpoint(checkpoint string) {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	head, _ := auditlog.ParseHead(checkpoint)
	longest, _ := auditlog.ParseHead(trust.longestCheckpoint) // An absent checkpoint has the empty head.
	if head.Size <= longest.Size {
		return
	}
	canonical, err := trust.verifier.CanonicalizeCheckpoint(checkpoint)
	if err == nil {
		trust.longestCheckpoint = canonical
	}
}

// recordOpening needs the mutex. proof is verified, but may be padded.
func (trust *Trust) recordOpening(round uint64, proof auditlog.Proof) {
	if round <= trust.opening.round {
		return
	}
	canonical, err := trust.verifier.CanonicalizeProof(proof)
	if err == nil {
		trust.opening = provenOpening{round, canonical}
		trust.revision++
	}
}

// verifyStoredOpening accepts the empty proof, and one that the epoch of its checkpoint has certified.
func (trust *Trust) verifyStoredOpening(proof auditlog.Proof) (provenOpening, error) {
	if proof == (auditlog.Proof{}) {
		return provenOpening{}, nil
	}
	head, _ := auditlog.ParseHead(proof.GetCheckpoint()) // VerifyEntry reports a malformed checkpoint.
	verifier := trust.GetVerifier().Rewind(head.Epoch)
	entry, err := auditlog.VerifyEntry[auditlog.RoundOpen](verifier, proof, auditlog.TypeRoundOpen)
	if err != nil {
		return provenOpening{}, fmt.Errorf("its opening: %w", err)
	}
	return provenOpening{entry.Round, proof}, nil
}

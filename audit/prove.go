package audit

import (
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/workstation"
)

// ProvenEntry is an entry of the log with the evidence that it is there.
type ProvenEntry = workstation.ProvenEntry

// CreditProof shows that a workstation was credited in a round, or that it was not.
//
// If IsCredited, ProvenEntry is the contribution, and the JSON form is a receipt for workstation.VerifyReceipt.
// Otherwise ProvenEntry is the round's result, and none of the contributions that it counts is the workstation's.
// Checking that takes the entries from FirstIndex to Index, because a Merkle proof cannot show an absence.
type CreditProof struct {
	IsCredited  bool   `json:"credited"`
	Round       uint64 `json:"round"`
	Workstation string `json:"workstation"`
	Hospital    string `json:"hospital"`
	SampleCount uint32 `json:"sample_count"`
	// Outcome is "published", "aborted" or "failed", or empty while the round is in progress.
	Outcome string `json:"outcome,omitempty"`
	// FirstIndex and Index are the log indexes, from 0, of the round's first entry and of ProvenEntry.
	FirstIndex int64      `json:"first_index"`
	Index      int64      `json:"index"`
	Checkpoint Checkpoint `json:"checkpoint"`
	ProvenEntry
	// ResultProof proves the Outcome of a credit, under the same checkpoint.
	ResultProof *ProvenEntry `json:"result_proof,omitempty"`
	// Epochs proves each change of validators since the genesis.
	Epochs []ProvenEntry `json:"epochs,omitempty"`
}

// ProveCredit verifies directory as ComputeStatement does, and finds the credit of the named workstation in round.
// The error wraps ErrIncomplete if the log has neither that credit nor the round's result.
func ProveCredit(
	ctx context.Context, genesis *Genesis, directory, workstation string, round uint64,
) (*CreditProof, error) {
	if round == 0 {
		return nil, errors.New("round is 0, expected 1 or more")
	}
	proof := &CreditProof{Round: round, Workstation: workstation}
	if err := replayDirectory(ctx, genesis, directory, nil, func(replay *replay) error {
		err := replay.visitRound(ctx, round, proof.visitEntry)
		if err != nil {
			return err
		}
		return proof.addEvidence(ctx, replay)
	}); err != nil {
		return nil, err
	}
	return proof, nil
}

func (proof *CreditProof) visitEntry(replay *replay, entry entry, line []byte) {
	if entry.Round != proof.Round {
		return
	}
	switch index := replay.tree.Size - 1; body := entry.body.(type) {
	case *auditlog.RoundOpen:
		proof.FirstIndex = index
	case *auditlog.Contribution:
		if body.Workstation == proof.Workstation {
			proof.IsCredited, proof.SampleCount, proof.Index, proof.Entry = true, body.SampleCount, index, string(line)
		}
	case *auditlog.RoundResult:
		if proof.Outcome = body.Outcome; !proof.IsCredited {
			proof.Index, proof.Entry = index, string(line)
		} else {
			proof.ResultProof = &ProvenEntry{Entry: string(line)}
		}
	}
}

func (proof *CreditProof) addEvidence(ctx context.Context, replay *replay) error {
	enrollment := replay.state.Workstations[proof.Workstation]
	if enrollment == nil {
		return fmt.Errorf("the log has no enrollment of a workstation named %q", proof.Workstation)
	}
	if proof.Entry == "" {
		return fmt.Errorf("%w: the log ends in round %d, before the result of round %d",
			ErrIncomplete, replay.state.Domain.Round, proof.Round)
	}
	err := replay.proveEntry(ctx, &proof.ProvenEntry, proof.Index)
	if err == nil && proof.ResultProof != nil {
		err = replay.proveEntry(ctx, proof.ResultProof, replay.history.Results[proof.Round-1].Index)
	}
	if err != nil {
		return err
	}
	proof.Hospital = enrollment.Hospital
	proof.Checkpoint = newCheckpoint(replay.head)
	for _, epoch := range replay.epochs {
		proof.Epochs = append(proof.Epochs, ProvenEntry{Entry: epoch.Entry, Proof: epoch.Text})
	}
	return nil
}

// proveEntry sets the Proof of proven, whose Entry is at index.
func (directory *logDirectory) proveEntry(ctx context.Context, proven *ProvenEntry, index int64) error {
	proof, err := auditlog.ProveEntry(hashReader{ctx, directory}, []byte(proven.Entry), index, directory.checkpoint)
	if err != nil {
		return classifyProofError(err)
	}
	proven.Proof = proof.Text
	return nil
}

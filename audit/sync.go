package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile"
)

// SyncOptions configures Sync.
type SyncOptions struct {
	// KeyDirectory holds the identity.key of an enrolled auditor, workstation or hospital.
	KeyDirectory string
	// Validators limits the validators to ask. Each is a hospital's name or KEY@HOST:PORT. The default is all of them.
	Validators []string
}

// SyncResult describes a successful Sync.
type SyncResult struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// Validator served the checkpoint.
	Validator     string `json:"validator"`
	NewEntryCount int64  `json:"new_entries"`
	// TrustedEpoch is the latest that the genesis file or the directory proved before. The result holds unless a quorum
	// of that epoch or of a later one is faulty. LatestEpoch is the one that they have led to.
	TrustedEpoch Epoch `json:"trusted_epoch"`
	LatestEpoch  Epoch `json:"latest_epoch"`
	// Failures holds the error of each validator that did not answer or whose answer was invalid.
	Failures map[string]string `json:"failures,omitempty"`
}

// Sync brings directory, which it creates if need be, up to the largest checkpoint that a validator serves. It
// verifies quorums and Merkle roots and leaves the content of entries to Verify. After an interruption it resumes.
//
// The checkpoint only moves forward. An older one is ignored if another validator is up to date, and is otherwise
// a *ConflictError, as is any checkpoint of another history.
func Sync(ctx context.Context, genesis *Genesis, directory string, options SyncOptions) (_ *SyncResult, err error) {
	key, err := keyfile.LoadIdentity(options.KeyDirectory)
	if err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	local, err := openDirectory(genesis, directory, durable.ExclusiveLock)
	if err != nil {
		return nil, err
	}
	defer local.close()
	defer func() {
		if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict && local.hasMarker {
			err = errors.Join(err, local.moveUnverifiedTail(ctx, conflict.EvidenceDirectory))
		}
	}()
	trust := submission.NewTrustFromVerifier(local.trusted, genesis.parsed.Membership.Hospitals)
	sources, err := local.pollSources(ctx, trust, key, options.Validators)
	if err != nil {
		return nil, err
	}
	defer closeSources(sources)
	syncer := &syncer{
		logDirectory: local,
		sources:      sources,
		verifier:     trust.GetVerifier(),
		references:   slices.Concat(genesis.witnessed.heads, sources),
		local:        &source{name: directory, checkpoint: local.checkpoint, head: local.head},
	}
	if syncer.file, err = os.OpenFile(local.getPath(entriesFileName), os.O_CREATE|os.O_WRONLY|os.O_APPEND,
		0o644); err != nil {
		return nil, err
	}
	defer func() { _ = syncer.file.Close() }()
	if err := syncer.scanEntries(ctx); err != nil {
		return nil, err
	}
	if sources[0].head.Size == 0 {
		err = syncer.checkEndedEpochs(ctx, trust.GetVerifier())
		if err != nil {
			return nil, err
		}
	}
	chosen, err := syncer.downloadLargestLog(ctx)
	if err != nil {
		return nil, err
	}
	if err := syncer.commitCheckpoint(chosen, trust.ListEpochProofs()); err != nil {
		return nil, err
	}
	err = syncer.sealCommittedEntries(ctx, chosen)
	if err != nil {
		return nil, err
	}
	if err := genesis.witnessed.checkRecentCosignatures(); err != nil {
		return nil, fmt.Errorf("%w; the copy is updated, but a recent rewrite or rollback is not excluded", err)
	}
	result := &SyncResult{
		Checkpoint:    newCheckpoint(chosen.head),
		Validator:     chosen.name,
		NewEntryCount: chosen.head.Size - syncer.local.head.Size,
		Failures:      map[string]string{},
	}
	result.TrustedEpoch = describeEpoch(local.trusted)
	result.LatestEpoch = describeEpoch(trust.GetVerifier())
	for _, source := range sources {
		if source.err != nil {
			result.Failures[source.name] = source.err.Error()
		}
	}
	return result, nil
}

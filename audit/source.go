package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

const (
	checkpointTimeout = 10 * time.Second
	statusTimeout     = 5 * time.Second
	// A download fails unless each progressEntryCount entries arrive within progressTimeout.
	progressEntryCount = 4096
	progressTimeout    = 30 * time.Second
)

// source is one validator with its answer to a request for its checkpoint: a verified head, or err.
type source struct {
	name       string
	key        identity.PublicKey
	client     *apiclient.Client
	checkpoint string
	head       auditlog.Head
	err        error
}

// pollSources asks the selected validators for their checkpoints, and advances trust through all epochs that any of
// them proves. It returns the sources with the largest checkpoint first, in random order among equals.
func (directory *logDirectory) pollSources(
	ctx context.Context, trust *submission.Trust, key *identity.PrivateKey, selectors []string,
) ([]*source, error) {
	validators, err := selectValidators(trust.GetValidators(), selectors)
	if err != nil {
		return nil, err
	}
	knownEpoch, sources := trust.GetEpoch(), make([]*source, len(validators))
	knownSize := directory.head.Size
	for _, witnessed := range directory.genesis.witnessed.heads {
		knownSize = max(knownSize, witnessed.head.Size)
	}
	var group sync.WaitGroup
	for position, index := range rand.Perm(len(validators)) {
		validator := validators[index]
		endpoint := apiclient.NewEndpoint(transport.Dialer{Key: key}, validator.Address, validator.Key)
		// Each source proves the untrusted epochs by itself, so a forged chain cannot displace the true one.
		client := apiclient.NewFromVerifier(directory.genesis.parsed, directory.trusted, endpoint)
		source := &source{name: validator.Hospital, key: validator.Key, client: client}
		sources[position] = source
		group.Go(func() { source.err = source.fetchCheckpoint(ctx, knownSize) })
	}
	group.Wait()
	for _, source := range sources {
		err := trust.FollowEpochs(source.client.GetTrust().ListEpochProofs())
		if branch, isBranch := errors.AsType[*auditlog.BranchError](err); isBranch {
			closeSources(sources)
			return nil, directory.saveConflict(ErrFork,
				newEpochSource("another validator", branch.Known), newEpochSource(source.name, branch.Other))
		}
		source.err = cmp.Or(source.err, err)
		if source.err == nil {
			source.err = source.verifyCheckpoint(trust.GetVerifier())
		}
	}
	if trust.GetEpoch() > knownEpoch {
		// The new epoch may have other validators, and it limits what those of earlier epochs can sign.
		closeSources(sources)
		return directory.pollSources(ctx, trust, key, selectors)
	}
	slices.SortStableFunc(sources, func(left, right *source) int {
		return cmp.Compare(right.head.Size, left.head.Size)
	})
	return sources, nil
}

// fetchCheckpoint sets the unverified checkpoint.
func (source *source) fetchCheckpoint(ctx context.Context, knownSize int64) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	response, err := source.client.Call(ctx, protocol.Request{Operation: protocol.GetCheckpoint, KnownSize: knownSize})
	if err != nil {
		return err
	}
	source.checkpoint = response.Checkpoint
	return nil
}

// verifyCheckpoint sets the head, and removes any padding from the checkpoint, which each proof from the copy repeats.
func (source *source) verifyCheckpoint(verifier *auditlog.Verifier) error {
	head, err := verifier.VerifyCheckpoint(source.checkpoint)
	if err != nil {
		return err
	}
	canonical, err := verifier.CanonicalizeCheckpointStrict(source.checkpoint)
	if err != nil {
		return err
	}
	source.head, source.checkpoint = head, canonical
	return nil
}

// explainFailure replaces err if the source states that its log has a gap, in which case it serves no checkpoint.
func (source *source) explainFailure(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := source.client.GetStatus(ctx, 0, 0)
	if err != nil || status == nil || status.MissingEntryCount <= 0 {
		return source.err
	}
	return fmt.Errorf("it lacks %d entries of the log, which a peer or a backup must supply", status.MissingEntryCount)
}

// newEpochSource returns a source with the checkpoint of a verified epoch proof.
func newEpochSource(name string, proof auditlog.Proof) *source {
	head, _ := auditlog.ParseHead(proof.GetCheckpoint())
	return &source{name: name, checkpoint: proof.GetCheckpoint(), head: head}
}

func closeSources(sources []*source) {
	for _, source := range sources {
		source.client.Close()
	}
}

func selectValidators(
	known []auditlog.EpochValidator, selectors []string,
) (selected []auditlog.EpochValidator, err error) {
	if len(selectors) == 0 {
		return known, nil
	}
	for _, selector := range selectors {
		if index := slices.IndexFunc(known, func(validator auditlog.EpochValidator) bool {
			return validator.Hospital == selector
		}); index >= 0 {
			selected = append(selected, known[index])
			continue
		}
		if !strings.Contains(selector, "@") {
			return nil, fmt.Errorf("validator is %q, expected the name of a hospital with a validator, or "+
				"KEY@HOST:PORT, which also selects the gateway of a member or a standby", selector)
		}
		validator, err := auditlog.ParseValidator(selector)
		if err != nil {
			return nil, err
		}
		selected = append(selected, *validator)
	}
	return selected, nil
}

// errRootMismatch reports a download whose entries all arrived, but do not give the root of the source's checkpoint.
var errRootMismatch = errors.New("its entries do not lead to the root of its checkpoint")

// extendTree downloads the entries from the end of tree to the source's head, and passes each to save.
func (source *source) extendTree(ctx context.Context, tree *sampledTree, save func(entry []byte) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(progressTimeout, func() {
		cancel(fmt.Errorf("it sent fewer than %d entries in %v", progressEntryCount, progressTimeout))
	})
	defer timer.Stop()
	start := tree.Clone()
	err := source.client.ScanEntries(ctx, &start, source.head, func(entry []byte) error {
		if len(entry) > auditlog.MaxEntryBytes || slices.Contains(entry, '\n') {
			return fmt.Errorf("its entry %d is not one line of at most %d bytes", tree.Size, auditlog.MaxEntryBytes)
		}
		if err := save(entry); err != nil {
			return err
		}
		if tree.appendEntry(entry); tree.Size%progressEntryCount == 0 {
			timer.Reset(progressTimeout)
		}
		return nil
	})
	switch {
	case err == nil:
		return nil
	case tree.Size == source.head.Size:
		return errRootMismatch
	default:
		return cmp.Or(context.Cause(ctx), err)
	}
}

package operator

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
	"tavora.example/fedledger/internal/wire"
)

// errMissingArtifacts reports that a validator would start without some of the retained models or aggregates.
var errMissingArtifacts = fmt.Errorf("%w: retained models or aggregates are missing", errIncompleteData)

// storedLedger describes the ledger with which a validator would start on a store.
type storedLedger struct {
	contents BackupContents
	// blobNames lists the artifacts that the store must hold, about in the order in which a validator deletes them.
	blobNames []string
	// keptNames maps an element of blobNames to the blob of its kept tensors, if it has one.
	keptNames map[string]string
	// checkpointError is nil unless the ledger has no checkpoint, without which its log cannot be checked or exported.
	checkpointError error
}

// readLedger also requires that records belong to files.
func (files *serviceFiles) readLedger(records store.Store) (stored storedLedger, err error) {
	defer store.RecoverFailure(&err)
	state, err := integrity.ReplayBlocks(records, &files.genesis.Membership.Manifest)
	if err != nil || state == nil {
		return stored, err
	}
	if expected := files.genesis.ComputeLedgerID(); state.Domain.Ledger != expected {
		return stored, fmt.Errorf("the data belongs to ledger %v, expected %v from the genesis file",
			state.Domain.Ledger, expected)
	}
	certifier := checkpoint.New(checkpoint.Config{Store: records})
	_, err = files.trusted.Extend(certifier.ListEpochs(0))
	if err != nil {
		return stored, fmt.Errorf("the data contradicts the genesis file or the trust file: %w", err)
	}
	entryCount := max(logstore.New(records).GetSize(), state.Frontier.Size)
	// Every start stores the genesis state and the opening of round 1, also when the ledger is lost.
	if state.Snapshot.Height == 0 && entryCount <= state.Snapshot.Frontier.Size+1 {
		return stored, nil
	}
	stored.contents = BackupContents{Round: state.Domain.Round, EntryCount: entryCount}
	if _, certifiedSize := certifier.GetLatest(); certifiedSize == 0 {
		stored.checkpointError = fmt.Errorf("%w: the log has no checkpoint yet", errIncompleteData)
	}
	stored.blobNames = files.listRequiredBlobs(state)
	stored.keptNames = map[string]string{}
	for _, digest := range state.ListArtifacts() {
		if keptName := artifact.FindKeptBlob(records, digest); keptName != "" {
			stored.keptNames[artifact.GetBlobName(digest)] = keptName
		}
	}
	return stored, nil
}

func (files *serviceFiles) listRequiredBlobs(state *round.State) (names []string) {
	for _, hospital := range state.Membership.Hospitals {
		if hospital.Standby.Key == files.key {
			return nil // A standby of format 2 stored a ledger without its models.
		}
	}
	// expiryRanks is 0 for an artifact that the next round may delete, and grows with the rounds that remain.
	expiryRanks := map[wire.Digest]int{}
	for _, digest := range state.ListArtifacts() {
		expiryRanks[digest] = 0
	}
	for _, study := range state.Snapshot.ListStudies() {
		for index, result := range study.Published {
			expiryRanks[result.Model] = index
			expiryRanks[result.Aggregate] = index
		}
	}
	// A starting validator writes the current manifest, and the first model while that is the current one.
	delete(expiryRanks, wire.HashBytes(wire.Encode(&state.Study.Manifest)))
	if state.Snapshot.Model == files.genesis.Model && files.plaintexts[initialModelFileName] != nil {
		delete(expiryRanks, files.genesis.Model)
	}
	if state.Committee.FindIndex(files.key) < 0 {
		// No peer serves a removed validator, so it may lack the results of its last round for good.
		for _, study := range state.Snapshot.ListStudies() {
			delete(expiryRanks, study.Model)
			delete(expiryRanks, study.OptimizerState)
			if count := len(study.Published); count > 0 {
				delete(expiryRanks, study.Published[count-1].Aggregate)
			}
		}
	}
	digests := slices.SortedFunc(maps.Keys(expiryRanks), func(left, right wire.Digest) int {
		return cmp.Or(expiryRanks[left]-expiryRanks[right], bytes.Compare(left[:], right[:]))
	})
	for _, digest := range digests {
		names = append(names, artifact.GetBlobName(digest))
	}
	return names
}

// listAllBlobs returns the blobs of kept tensors, each of which many models need, and then blobNames.
func (stored storedLedger) listAllBlobs() []string {
	return append(slices.Compact(slices.Sorted(maps.Values(stored.keptNames))), stored.blobNames...)
}

// listMissingBlobs returns the elements of blobNames that are not in presentNames, or whose kept tensors are not.
func (stored storedLedger) listMissingBlobs(presentNames []string) []string {
	presentNames = slices.Sorted(slices.Values(presentNames))
	return slices.DeleteFunc(slices.Clone(stored.blobNames), func(name string) bool {
		_, isPresent := slices.BinarySearch(presentNames, name)
		_, hasKeptTensors := slices.BinarySearch(presentNames, cmp.Or(stored.keptNames[name], name))
		return isPresent && hasKeptTensors
	})
}

func (stored storedLedger) requireBlobs(presentNames []string) error {
	missing := stored.listMissingBlobs(presentNames)
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %d of %d, such as %s",
		errMissingArtifacts, len(missing), len(stored.blobNames), path.Base(missing[0]))
}

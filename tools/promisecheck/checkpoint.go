package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	promiseOneLog  = "all honest validators hold one log, which a quorum has signed"
	promiseReceipt = "each receipt is signed by a quorum and survives in the final log"
	checkpointForm = "fedledger/v1/%x\n%d\n%s\nepoch %d\n"
)

func formatKeyName(key []byte) string {
	return "fedledger-" + hex.EncodeToString(key[:min(16, len(key))])
}

// verifyCheckpoint returns the size of checkpoint if a quorum of its epoch has signed that prefix of the log.
func (log *replayedLog) verifyCheckpoint(checkpoint string, entryCount int) (size int64, err error) {
	if size, isVerified := log.checkpointSizes[checkpoint]; isVerified {
		return size, nil
	}
	var epoch int
	if _, err := fmt.Sscanf(checkpoint, checkpointForm, new([]byte), &size, new(string), &epoch); err != nil {
		return 0, fmt.Errorf("malformed checkpoint: %w", err)
	}
	if epoch < 1 || epoch > len(log.epochs) || size < log.epochs[epoch-1].minSize ||
		size > min(log.epochs[epoch-1].maxSize, int64(entryCount)) {
		return 0, fmt.Errorf("a checkpoint of size %d in epoch %d does not fit the final log of %d entries",
			size, epoch, entryCount)
	}
	var verifiers []note.Verifier
	for _, validator := range log.epochs[epoch-1].validators {
		key, keyError := note.NewEd25519VerifierKey(formatKeyName(validator.Key), []byte(validator.Key))
		verifier, err := note.NewVerifier(key)
		if keyError != nil || err != nil {
			return 0, fmt.Errorf("key of %s is %x, expected an Ed25519 key", validator.Name, validator.Key)
		}
		verifiers = append(verifiers, verifier)
	}
	// Open lists each signer once.
	opened, err := note.Open([]byte(checkpoint), note.VerifierList(verifiers...))
	if err != nil {
		return 0, fmt.Errorf("checkpoint of size %d: %w", size, err)
	}
	if quorum := getQuorum(len(verifiers)); len(opened.Sigs) < quorum {
		return 0, fmt.Errorf("checkpoint of size %d has %d signers, expected %d", size, len(opened.Sigs), quorum)
	}
	if opened.Text != fmt.Sprintf(checkpointForm, log.ledger, size, log.hashes.computeRoot(size), epoch) {
		return 0, fmt.Errorf("a quorum signed a log of size %d that is no prefix of the final log", size)
	}
	log.checkpointSizes[checkpoint] = size
	return size, nil
}

func (store hashStore) computeRoot(size int64) tlog.Hash {
	root, _ := tlog.TreeHash(size, store) // ReadHashes never fails.
	return root
}

// formatProof returns the only valid inclusion proof of the entry at index under checkpoint.
func (store hashStore) formatProof(index, size int64, checkpoint string) (string, error) {
	path, err := tlog.ProveRecord(size, index, store)
	text := fmt.Sprintf("c2sp.org/tlog-proof@v1\nindex %d\n", index)
	for _, hash := range path {
		text += hash.String() + "\n"
	}
	return text + "\n" + checkpoint, err
}

func (check *checker) verifyReceipt(log *replayedLog, receipt provenEntry, index int) error {
	_, checkpoint, _ := strings.Cut(receipt.Proof, "\n\n")
	size, err := log.verifyCheckpoint(checkpoint, len(check.entries))
	if err != nil {
		return err
	}
	if proof, err := log.hashes.formatProof(int64(index), size, checkpoint); err != nil || proof != receipt.Proof ||
		receipt.Entry != string(check.entries[index]) {
		return fmt.Errorf("it does not prove entry %d under the checkpoint of size %d", index, size)
	}
	return nil
}

func (check *checker) checkExports(log *replayedLog) {
	longest, minSize := append(bytes.Join(check.entries, []byte("\n")), '\n'), int64(0)
	if last := check.scenario.Rounds; last > 0 && last <= len(log.rounds) {
		minSize = int64(log.rounds[last-1].resultIndex) + 1
	}
	for validator, hospital := range check.genesis.validators {
		exported, isExported := check.exports[validator]
		isMember := bytes.Equal(log.hospitals[hospital.Name].Key, hospital.Key)
		if !isExported {
			check.require(promiseOneLog, !isMember || slices.Contains(check.assumedFaulty, validator) ||
				check.hasFault(validator, func(period faultPeriod) bool {
					// An outside outage is only what one client saw, so it needs --assume-faulty.
					return period.EndedAt.IsZero() && period.ScenarioIndex >= 0 || !period.isOutage()
				}), "validator %d is honest and up at the end, but its log is absent", validator)
			continue
		}
		check.require(promiseOneLog, bytes.HasPrefix(longest, exported.text),
			"the log of validator %d is no prefix of the longest", validator)
		size, err := log.verifyCheckpoint(exported.checkpoint, len(check.entries))
		if entryCount := int64(bytes.Count(exported.text, []byte("\n"))); check.require(promiseOneLog, err == nil,
			"validator %d: %v", validator, err) {
			check.require(promiseOneLog, size == entryCount && (size >= minSize || !isMember),
				"validator %d holds %d entries under a checkpoint of size %d, expected the same number and at least %d",
				validator, entryCount, size, minSize)
		}
	}
}

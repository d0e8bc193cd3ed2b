package simulation

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

// observedStore tells a process when its node has written.
type observedStore struct {
	*memorystore.Store
	process *process
}

// Write implements store.Store.
func (observed observedStore) Write(batch *store.Batch) {
	observed.process.hasWritten = true
	observed.Store.Write(batch)
}

// WriteSynced implements store.Store.
func (observed observedStore) WriteSynced(batch *store.Batch) {
	observed.process.hasWritten = true
	observed.process.hasSynced = true
	observed.process.recordOrderedPayloads(batch)
	observed.Store.WriteSynced(batch)
}

// WriteBlob implements store.Store.
func (observed observedStore) WriteBlob(name string, parts ...[]byte) {
	observed.process.syncedBlobs = append(observed.process.syncedBlobs, bytes.Join(parts, nil))
	observed.process.hasSynced = true
	observed.Store.WriteBlob(name, parts...)
}

// getDurableDisk returns what the validator would hold after a power loss. The caller must not modify it.
func (validator *validator) getDurableDisk() *memorystore.Store {
	if validator.disk.GetUnsyncedCount() == 0 {
		return validator.disk
	}
	durable := validator.disk.Clone()
	durable.Crash()
	return durable
}

// checkLog compares the node's new log entries with the history, and notes its progress.
func (process *process) checkLog() {
	world, status := process.world, process.node.GetStatus()
	if status.IsLightGateway {
		return
	}
	process.recordClose(status.Round, status.Phase)
	if process.checkedLogSize < status.LogSize {
		log := logstore.New(process.disk)
		for index := process.checkedLogSize; index < status.LogSize; index++ {
			// A snapshot leaves a gap, which auditValidators reads once it is filled.
			for _, entry := range log.ReadEntries(index, index+1) {
				world.history.recordEntry(process.validator, index, entry)
			}
		}
		process.checkedLogSize = status.LogSize
	}
	committee := world.history.getCurrentCommittee()
	if process.hospital.isCorrect() && status.Epoch == committee.Epoch {
		world.leader = world.validatorsByKey[committee.Keys[status.Leader]][0]
	}
	for uint64(len(world.result.CommitTimes)) < status.Height {
		world.result.CommitTimes = append(world.result.CommitTimes, world.Elapsed)
		world.count("blocks")
	}
	if previous, reached := world.history.milestone, newMilestone(status.Round, status.Phase); reached > previous {
		world.recordEvent("round %d enters phase %d", int(status.Round), int(status.Phase))
		world.history.milestone, world.progressAt = reached, world.Elapsed
		world.passMilestones(previous, reached)
		world.recordPhaseTime(status.Phase)
		world.coalition.enterPhase()
	}
}

// A validator keeps the blocks of two ended rounds and of the current one, and one more until it prunes.
const retainedRoundCount = 4

// checkStoreSize bounds the disk by the rounds that are retained, apart from the audit log.
func (validator *validator) checkStoreSize() {
	const (
		// blocksPerValidator allows for the blocks of one round, and each holds at most two certificates.
		blocksPerValidator = 40
		bytesPerEntry      = 1024
		bytesPerStudy      = 32 << 10
	)
	world := validator.world
	validatorCount := len(world.schedule.Hospitals)
	bytesPerBlock := 512 + 2*validatorCount*len(identity.Signature{})
	// Metrics enlarge the aggregate, and the shards of each workstation's batches.
	metricLength := world.history.studies[0].getUpdateLength() - world.schedule.ParameterCount
	metricBytes := 4 * metricLength * (1 + len(world.workstations))
	bytesPerRound := blocksPerValidator*(validatorCount+len(world.schedule.Members))*bytesPerBlock + metricBytes
	// The blocks' allowance covers a tiny model. A larger one needs its model, aggregate and shards.
	bytesPerRound += 4 * max(0, world.schedule.ParameterCount-40) * (2 + len(world.workstations))
	limit := min(len(world.history.rounds), retainedRoundCount)*bytesPerRound + len(world.history.entries)*bytesPerEntry
	// Each study has its files and its part of the snapshots. An action has a payload, and may cause three blocks.
	limit += len(world.history.plannedStudies) * bytesPerStudy
	for _, round := range world.history.rounds[max(0, len(world.history.rounds)-retainedRoundCount):] {
		limit += round.actionCount * 4 * bytesPerBlock
	}
	// A payload of the coalition may be stored for two blocks, and cause those and an empty one.
	limit += 2*world.coalition.getLedgerBytes() + 3*world.coalition.payloadCount*bytesPerBlock
	if sizeBytes := validator.disk.GetSizeBytes() - validator.sumQuotaPayloadBytes(); sizeBytes > limit {
		world.fail("validator %d stores %d bytes, expected at most %d", validator.index, sizeBytes, limit)
	}
}

// sumQuotaPayloadBytes returns the size of up to two stored copies of each payload of StallSpentQuota, because the
// ledger orders one before its round and again in it, and of its copies for abandoned blocks. Further copies, all
// references and the payloads of rounds that are no longer retained count toward the limit. The references thus bound
// the number of copies for abandoned blocks.
func (validator *validator) sumQuotaPayloadBytes() (sizeBytes int) {
	if len(validator.world.quotaPayloads) == 0 {
		return 0
	}
	remainingCounts := map[wire.Digest]int{}
	for _, payload := range validator.world.quotaPayloads {
		if int(payload.round)+retainedRoundCount > len(validator.world.history.rounds) {
			remainingCounts[payload.digest] = 2
		}
	}
	abandonedKeys := validator.collectAbandonedPayloadKeys()
	end := store.NewKey(payloadTable, math.MaxUint64)
	validator.disk.Scan(store.NewKey(payloadTable), end, func(key, value []byte) bool {
		digest := wire.Digest(key[len(key)-len(wire.Digest{}):])
		remainingCount, isRetained := remainingCounts[digest]
		if isRetained && abandonedKeys[string(key)] {
			sizeBytes += len(key) + len(value)
		} else if remainingCount > 0 {
			remainingCounts[digest]--
			sizeBytes += len(key) + len(value)
		}
		return true
	})
	return sizeBytes
}

// collectAbandonedPayloadKeys returns the keys in payloadTable that only abandoned blocks reference: blocks that were
// stored for a vote, at a height where another block is finalized. The ledger keeps them until it prunes that height.
func (validator *validator) collectAbandonedPayloadKeys() map[string]bool {
	type finalizedRecord struct {
		_      struct{} `cbor:",toarray"`
		Block  safety.Block
		Digest wire.Digest
		Proof  *safety.QuorumCertificate
	}
	// A position is the encoded height and epoch, which follow the table in a key.
	finalizedByPosition := map[string][]byte{}
	start := store.NewKey(finalizedTable)
	validator.disk.Scan(start, store.NewKey(finalizedTable, math.MaxUint64), func(key, value []byte) bool {
		finalizedByPosition[string(key[len(start):])] = bytes.Clone(value)
		return true
	})
	abandonedKeys := map[string]bool{}
	start = store.NewKey(blockTable)
	validator.disk.Scan(start, store.NewKey(blockTable, math.MaxUint64), func(key, value []byte) bool {
		position := string(key[len(start) : len(key)-len(wire.Digest{})])
		finalized, isFinalized := finalizedByPosition[position]
		// The record of a finalized block embeds the block's encoding.
		if !isFinalized || bytes.Contains(finalized, value) {
			return true
		}
		prefix := string(store.NewKey(payloadTable)) + position
		for _, reference := range decode[safety.Block](value).References {
			abandonedKeys[prefix+string(reference.Digest[:])] = true
		}
		for _, reference := range decode[finalizedRecord](finalized).Block.References {
			delete(abandonedKeys, prefix+string(reference.Digest[:]))
		}
		return true
	})
	return abandonedKeys
}

// logHandler fails the run if an honest node logs an error or rejects the message of an honest node as invalid.
type logHandler struct{ process *process }

// Enabled implements slog.Handler.
func (logHandler) Enabled(context.Context, slog.Level) bool { return true }

// WithAttrs implements slog.Handler.
func (handler logHandler) WithAttrs([]slog.Attr) slog.Handler { return handler }

// WithGroup implements slog.Handler.
func (handler logHandler) WithGroup(string) slog.Handler { return handler }

// Handle implements slog.Handler.
func (handler logHandler) Handle(_ context.Context, record slog.Record) error {
	process, world := handler.process, handler.process.world
	world.count("log: " + record.Message)
	if record.Message == "invalid payload" {
		world.sendCertificates(process.validator, StallInvalidPayloads)
	}
	isUnexpected := process.hospital.isHonest() && (record.Level >= slog.LevelError ||
		strings.Contains(record.Message, "the ledger may have lost a round") ||
		strings.Contains(record.Message, "the ledger has lost an earlier closure") ||
		record.Message == "invalid message" && process.sender != nil && process.sender.hospital.isHonest())
	if !isUnexpected && world.trace == nil {
		return nil
	}
	parts := []string{record.Message}
	record.Attrs(func(attribute slog.Attr) bool {
		parts = append(parts, attribute.String())
		return true
	})
	if world.printTrace("validator %d logs: %s", process.index, strings.Join(parts, " ")); isUnexpected {
		world.fail("validator %d logs: %s", process.index, strings.Join(parts, " "))
	}
	return nil
}

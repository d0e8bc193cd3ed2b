package simulation

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

// Tables of package ledger, which the checks read to see what is synced.
const (
	safetyTable    = "ledger.safety"
	blockTable     = "ledger.block"
	finalizedTable = "ledger.finalized"
	payloadTable   = "ledger.payload"
)

// countedKinds names the messages that show a recovery path at work.
var countedKinds = map[wire.Kind]string{
	wire.KindShardResponse:   "repair responses",
	wire.KindShardSumRequest: "shard sum requests",
	wire.KindSnapshot:        "snapshots served",
	wire.KindEntries:         "log segments served",
	wire.KindArtifact:        "artifacts served",
	ledger.KindBlocks:        "block responses",
}

// statementKey names one of a validator's statements: a view, a log size or a round.
type statementKey struct {
	validator     int
	epoch, number uint64
}

// signatureRecord holds what the honest validators have sent, across their restarts.
type signatureRecord struct {
	votes       map[statementKey]safety.Header
	checkpoints map[statementKey]identity.Signature
	shares      map[statementKey][]byte
	results     map[statementKey][]byte
	// timedOutViews is keyed without a validator.
	timedOutViews map[statementKey]bool
	// lastVotedViews is keyed without a number.
	lastVotedViews map[statementKey]uint64
	// certificates holds, by epoch, the quorum certificate of each proposal.
	certificates map[uint64][]safety.QuorumCertificate
}

func newSignatureRecord() signatureRecord {
	return signatureRecord{
		votes: map[statementKey]safety.Header{}, checkpoints: map[statementKey]identity.Signature{},
		shares: map[statementKey][]byte{}, results: map[statementKey][]byte{}, timedOutViews: map[statementKey]bool{},
		lastVotedViews: map[statementKey]uint64{}, certificates: map[uint64][]safety.QuorumCertificate{},
	}
}

func decode[T any](data []byte) *T {
	value, err := wire.Decode[T](data)
	requireNoError(err, "decode what an honest validator encoded")
	return value
}

// checkMessage requires that an honest validator has synced what message promises, and never contradicts itself.
func (process *process) checkMessage(message wire.Message) {
	if !process.hospital.isHonest() {
		return
	}
	if incident, isCounted := countedKinds[message.Kind]; isCounted {
		process.world.count(incident)
	}
	switch message.Kind {
	case consensus.KindProposal:
		envelope := decode[consensus.Envelope[consensus.Proposal]](message.Header)
		certificates := process.world.signatures.certificates
		certificates[envelope.Epoch] = append(certificates[envelope.Epoch], envelope.Value.Justification.Highest)
		process.checkVote(envelope.Epoch, envelope.Value.Block.Header)
	case consensus.KindVote:
		if envelope := decode[consensus.Envelope[safety.Vote]](message.Header); process.isSigner(envelope.Epoch,
			envelope.Value.Signer) {
			process.checkVote(envelope.Epoch, envelope.Value.Header)
		}
	case consensus.KindTimeout:
		process.checkTimeout(decode[consensus.Envelope[consensus.Timeout]](message.Header))
	case ledger.KindPayloads:
		for _, payload := range decode[consensus.Envelope[[]protocol.Payload]](message.Header).Value {
			if process.isSigner(payload.Epoch, payload.Author) {
				process.checkPayload(&payload)
			}
		}
	case ledger.KindInventory:
		process.world.coalition.announcementTimes[process.validator] = process.world.Elapsed
	case wire.KindCheckpointSignature:
		process.checkCheckpointSignature(decode[checkpoint.Signature](message.Header))
	case wire.KindAcknowledgement:
		if reply := decode[protocol.DeliveryReply](message.Header); reply.Acknowledgement != nil {
			process.checkAcknowledgement(reply.Subject)
		}
	}
}

func (process *process) isSigner(epoch uint64, signer identity.ValidatorIndex) bool {
	return process.world.history.getCommittee(epoch).FindIndex(process.key.GetPublicKey()) == int(signer)
}

func (process *process) requireSyncedBlob(statement string, isMatch func(blob []byte) bool) {
	for _, blob := range slices.Backward(process.syncedBlobs) {
		if isMatch(blob) {
			return
		}
	}
	process.world.fail("validator %d sends %s before its data is synced", process.index, statement)
}

func (process *process) readDurableState(epoch uint64) *safety.State {
	if data, isFound := process.getDurableDisk().Get(store.NewKey(safetyTable, epoch)); isFound {
		return decode[safety.State](data)
	}
	return &safety.State{}
}

func (process *process) checkVote(epoch uint64, header safety.Header) {
	world, key := process.world, statementKey{process.index, epoch, header.View}
	if previous, hasVoted := world.signatures.votes[key]; hasVoted {
		if previous != header {
			world.fail("validator %d signs two blocks in view %d of epoch %d", process.index, header.View, epoch)
		}
		return
	}
	voter := statementKey{validator: process.index, epoch: epoch}
	if lastView := world.signatures.lastVotedViews[voter]; header.View < lastView {
		world.fail("validator %d votes in view %d after view %d", process.index, header.View, lastView)
	}
	world.signatures.votes[key], world.signatures.lastVotedViews[voter] = header, header.View
	world.result.Votes = append(world.result.Votes, SentVote{header.Height, world.Elapsed})
	for _, certificate := range world.signatures.certificates[epoch] {
		if proof := certificate.Header; proof.CommitsParent() && proof.View < header.View &&
			header.ParentView < proof.ParentView {
			world.fail("validator %d votes in view %d for a child of view %d, but the block of view %d is finalized",
				process.index, header.View, header.ParentView, proof.ParentView)
		}
	}
	state := process.readDurableState(epoch)
	if state.LastVote == nil || state.LastVote.Header.View < header.View ||
		state.Certificates.Highest.Header.View < header.ParentView {
		world.fail("validator %d sends its vote of view %d before the sync", process.index, header.View)
	}
}

func (process *process) checkTimeout(envelope *consensus.Envelope[consensus.Timeout]) {
	world, view := process.world, envelope.Value.Certificates.GetView()
	if key := (statementKey{epoch: envelope.Epoch, number: view}); !world.signatures.timedOutViews[key] {
		world.signatures.timedOutViews[key] = true
		world.count("views timed out")
	}
	if process.readDurableState(envelope.Epoch).TimeoutView < view {
		world.fail("validator %d sends its timeout of view %d before the sync", process.index, view)
	}
	for _, vote := range envelope.Value.Votes {
		if process.isSigner(envelope.Epoch, vote.Signer) {
			process.checkVote(envelope.Epoch, vote.Header)
		}
	}
}

// checkCheckpointSignature compares signature bytes, because Ed25519 gives one signature for one head.
func (process *process) checkCheckpointSignature(signature *checkpoint.Signature) {
	world, key := process.world, statementKey{process.index, signature.Epoch, uint64(signature.Size)}
	if previous, hasSigned := world.signatures.checkpoints[key]; hasSigned {
		if previous != signature.Signature {
			world.fail("validator %d signs two logs of size %d", process.index, signature.Size)
		}
		return
	}
	world.signatures.checkpoints[key] = signature.Signature
	if signature.Size > process.checkedLogSize {
		world.fail("validator %d signs a log of size %d, but holds %d entries",
			process.index, signature.Size, process.checkedLogSize)
	}
	// The head at the start of a round may come from a certified snapshot instead of a block.
	if parseEntry[auditlog.Header](world.history.entries[signature.Size-1]).Type != auditlog.TypeRoundOpen {
		process.requireSyncedBlock("a checkpoint signature")
	}
}

// requireSyncedBlock requires that the last executed block would survive a power loss.
func (process *process) requireSyncedBlock(statement string) {
	height, isSynced := process.node.GetStatus().Height, false
	process.getDurableDisk().Scan(store.NewKey(finalizedTable, height), store.NewKey(finalizedTable, height+1),
		func(_, _ []byte) bool {
			isSynced = true
			return false
		})
	if !isSynced {
		process.world.fail("validator %d sends %s before block %d is synced", process.index, statement, height)
	}
}

func (process *process) checkPayload(payload *protocol.Payload) {
	world, key := process.world, statementKey{process.index, payload.Epoch, payload.Round}
	process.recordSubmission(payload)
	switch payload.Kind {
	case protocol.PayloadCheckIns, protocol.PayloadBatch:
		world.lastCertificate = *payload
	case protocol.PayloadCheckInReference:
		world.count("check-in references")
	case protocol.PayloadRecovery:
		process.checkRecovery(key, decode[protocol.Recovery](payload.Body).Shares)
	case protocol.PayloadLayerShares:
		process.checkLayerShares(payload)
	case protocol.PayloadResult:
		if previous, hasVoted := world.signatures.results[key]; hasVoted && !bytes.Equal(previous, payload.Body) {
			world.fail("validator %d votes for two results of round %d", process.index, payload.Round)
		}
		world.signatures.results[key] = payload.Body
		result := decode[protocol.Result](payload.Body)
		if result.Aggregate != wire.HashBytes(world.history.rounds[payload.Round-1].encodeSum()) {
			world.fail("validator %d votes for an aggregate of round %d that is not the sum of the credited plaintexts",
				process.index, payload.Round)
		}
		for _, digest := range []wire.Digest{result.Aggregate, result.Model} {
			process.requireSyncedBlob("a result", func(blob []byte) bool {
				disk := memorystore.New()
				disk.WriteBlob(artifact.GetBlobName(digest), blob)
				return wire.HashBytes(artifact.Load(disk, digest)) == digest
			})
		}
	}
}

// checkRecovery allows one share for each workstation, after a final close that passes the abort rule.
func (process *process) checkRecovery(key statementKey, shares []byte) {
	world := process.world
	round, released := world.history.rounds[key.number-1], world.signatures.shares[key]
	if released == nil {
		status := process.node.GetStatus()
		if newMilestone(status.Round, status.Phase) < newMilestone(key.number, protocol.PhaseRecovery) ||
			round.result != nil && round.result.Outcome == auditlog.OutcomeAborted {
			world.fail("validator %d releases shares of round %d, which is not closed or is aborted",
				process.index, key.number)
		}
		if status.Round == key.number {
			process.requireSyncedBlock("its shares")
		}
		world.history.checkAbortRule(round)
		world.history.checkQueryRelease(round.study)
		round.hasReleasedShares = true
		dropoutCount := round.roster.WorkstationCount - len(round.credits)
		released = make([]byte, (len(round.credits)+dropoutCount*round.opening.MaskLayerCount)*escrow.ScalarLength)
		world.signatures.shares[key] = released
	}
	if len(shares) != len(released) {
		world.fail("validator %d releases %d bytes of shares, expected %d", process.index, len(shares), len(released))
	}
	// A validator that lost its disk releases zero for a share that it released before.
	isZero := func(share []byte) bool { return slices.Max(share) == 0 }
	for start := 0; start < len(shares); start += escrow.ScalarLength {
		share, previous := shares[start:][:escrow.ScalarLength], released[start:][:escrow.ScalarLength]
		if isZero(previous) {
			copy(previous, share)
		} else if !isZero(share) && !bytes.Equal(share, previous) {
			world.fail("validator %d releases two shares of roster position %d in round %d",
				process.index, start/escrow.ScalarLength, key.number)
		}
	}
}

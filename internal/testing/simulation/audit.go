package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	auditInterval = 200 * time.Millisecond
	// custodyDirectory holds the blobs of package custody, whose names start with their round and a dash.
	custodyDirectory = "custody-v1"
)

// auditValidators waits until all rounds and faults have ended. It ends the run once every honest validator has
// served the whole log, its checkpoint and the retained artifacts, and has deleted the shares of ended rounds, and
// every correct member has served the current model.
func (world *world) auditValidators(auditor *actor) {
	for uint64(len(world.history.rounds)) <= world.history.getLastRound() || world.pendingFaultCount > 0 ||
		slices.ContainsFunc(world.workstations, func(workstation *workstation) bool { return !workstation.isDone }) {
		auditor.sleep(auditInterval)
	}
	remainingCount := 0
	startAudit := func(target *validator, audit func(*actor, *validator) bool) {
		remainingCount++
		world.startActor(func(reader *actor) {
			for !audit(reader, target) {
				reader.sleep(auditInterval)
			}
			remainingCount--
			world.isFinished = remainingCount == 0
		})
	}
	for _, target := range world.validators {
		if target.hospital.isHonest() && !target.hospital.IsDown &&
			world.history.getCurrentCommittee().FindIndex(target.key.GetPublicKey()) >= 0 {
			startAudit(target, (*actor).auditValidator)
		}
	}
	for _, target := range world.standbys {
		if target.isMember() && target.hospital.isCorrect() {
			startAudit(target, (*actor).auditMember)
		}
	}
}

// auditMember reports whether the gateway target serves the current model. It fails the run on a wrong one.
func (actor *actor) auditMember(target *validator) bool {
	opened := actor.connect(&client{key: target.key, home: target, trust: actor.newTrust()}, target, pinnedTimeout)
	defer opened.close()
	digest := actor.history.studies[0].model
	response := opened.call(protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}, nil)
	if response.Refusal != nil {
		return false
	}
	if !bytes.Equal(response.Body, actor.history.artifacts[digest]) {
		actor.fail("member gateway %d serves wrong bytes for model %v", target.index, digest)
	}
	actor.count("models served by members")
	return true
}

// auditValidator reports whether target has caught up. It fails the run on a wrong answer.
func (actor *actor) auditValidator(target *validator) bool {
	opened := actor.connect(&client{key: target.key, home: target, trust: actor.newTrust()}, target, pinnedTimeout)
	defer opened.close()
	size := int64(len(actor.history.entries))
	response := opened.call(protocol.Request{Operation: protocol.GetCheckpoint}, nil)
	if response.Refusal != nil {
		return false
	}
	requireNoError(opened.client.trust.FollowEpochs(response.Epochs), "follow the epochs")
	head, err := opened.client.trust.GetVerifier().VerifyCheckpoint(response.Checkpoint)
	requireNoError(err, "verify a checkpoint")
	if head.Size < size {
		return false
	}
	var frontier auditlog.Frontier
	for frontier.Size < head.Size {
		request := protocol.Request{Operation: protocol.GetEntries, Start: frontier.Size, End: head.Size}
		entries := opened.call(request, nil).Entries
		if len(entries) == 0 {
			break
		}
		for _, entry := range entries {
			actor.history.recordEntry(target, frontier.Size, entry)
			frontier.Append(entry)
		}
	}
	if frontier.Size != head.Size || frontier.GetRoot() != head.Root {
		actor.fail("validator %d serves %d entries, which do not match its checkpoint of size %d",
			target.index, frontier.Size, head.Size)
	}
	actor.result.Log = LogCopy{
		actor.genesis, actor.history.entries[:head.Size], response.Checkpoint, opened.client.trust.ListEpochProofs(),
	}
	for _, study := range actor.history.studies[1:] {
		if study.isDeleted {
			if actor.history.hasDeletedFiles(target, study) {
				actor.printTrace("validator %d holds a file of the deleted %s", target.index, study.Name)
				return false
			}
			continue
		}
		// The operator may not have joined, so it cannot ask.
		for _, digest := range study.listRetainedArtifacts() {
			if !bytes.Equal(artifact.Load(target.disk, digest), actor.history.artifacts[digest]) {
				actor.printTrace("validator %d lacks the artifact %v of %s", target.index, digest, study.Name)
				return false
			}
		}
	}
	retained := actor.history.studies[0].listRetainedArtifacts()
	for _, digest := range retained {
		response := opened.call(protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}, nil)
		if response.Refusal != nil {
			return false
		}
		if !bytes.Equal(response.Body, actor.history.artifacts[digest]) {
			actor.fail("validator %d serves wrong bytes for artifact %v", target.index, digest)
		}
	}
	prefix := fmt.Sprintf("%d-", len(actor.history.rounds))
	if slices.ContainsFunc(target.disk.ListBlobs(custodyDirectory), func(name string) bool {
		return !strings.HasPrefix(name, prefix)
	}) {
		actor.printTrace("validator %d holds shares or shards of an ended round", target.index)
		return false
	}
	return true
}

func (study *studyHistory) listRetainedArtifacts() []wire.Digest {
	digests, publishedCount := []wire.Digest{study.model}, 0
	for _, round := range slices.Backward(study.rounds) {
		if result := round.result; result != nil && result.Outcome == auditlog.OutcomePublished &&
			publishedCount < study.settings.RetainedRounds && !study.isEnded {
			digests, publishedCount = append(digests, result.AggregateDigest, result.ModelDigest), publishedCount+1
		}
	}
	if study.optimizerState != (wire.Digest{}) && !study.isEnded {
		digests = append(digests, study.optimizerState)
	}
	return digests
}

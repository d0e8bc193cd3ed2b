package catchup

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// stallTimeout is how long block sync may make no progress before a validator one round behind takes a snapshot.
const stallTimeout = 3 * time.Second

// SnapshotRequest is the header of wire.KindSnapshotRequest. It asks for the snapshot of a round after Round.
type SnapshotRequest struct {
	Round   uint64
	History HistoryRequest
	// MaxSizeBytes is 0, or raises the limit round.MaxUnloggedSnapshotBytes. A larger snapshot is answered without its
	// body, so that the sender learns the certified size.
	MaxSizeBytes int `cbor:",omitempty"`
	// IsPartial lets the answer omit the parts whose digests are concatenated in HeldDigests, and postpone others.
	IsPartial   bool   `cbor:",omitempty"`
	HeldDigests []byte `cbor:",omitempty"`
}

// SnapshotHeader is the header of wire.KindSnapshot, whose body is the encoded snapshot.
type SnapshotHeader struct {
	// Opening proves the round_open entry that names the snapshot. Its checkpoint, Epochs and Prefix form a History.
	Opening auditlog.Proof
	Epochs  []auditlog.Proof
	Prefix  *auditlog.Prefix
	// PartDigests concatenates those of all parts if the body has an empty string in place of some.
	PartDigests []byte `cbor:",omitempty"`
}

// GetMaxSnapshotBytes bounds the snapshots that the service sends and asks for.
func (service *Service) GetMaxSnapshotBytes() int {
	sizeBytes := max(round.MaxUnloggedSnapshotBytes, service.getRaisedLimit())
	if stored := service.GetStored(); stored != nil {
		return max(sizeBytes, stored.EncodedSnapshot.GetSizeBytes())
	}
	return sizeBytes
}

// getRaisedLimit returns SnapshotRequest.MaxSizeBytes.
func (service *Service) getRaisedLimit() int {
	return max(service.certifiedSnapshotBytes, service.GetState().GetMaxEarlierSnapshotBytes())
}

func (service *Service) listSnapshotItems() []transfer.Item {
	state, now := service.GetState(), service.Host.Now()
	if state.Height != service.height {
		service.height, service.heightAt = state.Height, now
	}
	if now.Sub(service.heightAt) < service.transfer.blockTimeout && !service.isInEndedEpoch() {
		return nil
	}
	minRound := service.getMinSnapshotRound()
	isCandidate := func(status peers.Status) bool {
		return status.Round >= minRound && status.Epoch >= service.reported.GetEpoch()
	}
	isAhead := func(key identity.PublicKey) bool { return isCandidate(service.Peers.GetStatus(key)) }
	if !slices.ContainsFunc(service.ListSources(), isAhead) || service.isHistoryAwaited() {
		return nil
	}
	request := SnapshotRequest{
		Round: minRound - 1, History: service.getLocalHistory().makeRequest(),
		MaxSizeBytes: service.getRaisedLimit(),
	}
	service.addHeldDigests(&request)
	message := wire.NewMessage(wire.KindSnapshotRequest, request).
		WithMaxAnswerBytes(max(round.MaxUnloggedSnapshotBytes, request.MaxSizeBytes))
	sizeBytes := max(state.EncodedSnapshot.GetSizeBytes(), service.certifiedSnapshotBytes)
	// The snapshot of the genesis file says nothing about the size of the current one.
	if state.Domain.Round == 1 || service.transfer.receivedBytes > 0 {
		sizeBytes = max(sizeBytes, 2*minAnswerBytes)
	}
	return []transfer.Item{service.newItem(&service.snapshots, wire.KindSnapshot, message, sizeBytes, isCandidate)}
}

// declineEarlyShards frees the downlink for a snapshot that has taken stallTimeout. Shards have a higher priority, and
// are of no use while f+1 validators are two rounds ahead. A gateway's probe later repeats those that are still needed.
func (service *Service) declineEarlyShards() {
	now := service.Host.Now()
	if !service.isSnapshotNeeded || now.Sub(service.transfer.start) < stallTimeout ||
		now.Sub(service.transfer.declinedAt) < transfer.StallTimeout || !service.isTwoRoundsBehind() {
		return
	}
	service.transfer.declinedAt = now
	inbox := transfer.Inbox{Host: service.Host, Kind: wire.KindShardDelivery}
	for _, key := range slices.Concat(service.ListSources(), service.ListLightGateways()) {
		if key != service.Self && service.Peers.IsConnected(key) {
			inbox.Decline(key)
		}
	}
}

// isTwoRoundsBehind needs the heartbeats of f+1 validators.
func (service *Service) isTwoRoundsBehind() bool {
	state := service.GetState()
	isAhead := func(status peers.Status) bool { return status.Round >= state.Domain.Round+2 }
	return service.Peers.IsConfirmed(state.Committee, isAhead)
}

// getMinSnapshotRound returns the first round that block sync is not expected to reach. A heartbeat only selects whom
// to ask, so the snapshot itself must be of that round or a later one.
func (service *Service) getMinSnapshotRound() uint64 {
	state := service.GetState()
	if service.isStalled() || service.isInEndedEpoch() {
		return state.Domain.Round + 1
	}
	return state.Domain.Round + 2
}

func (service *Service) isInEndedEpoch() bool {
	return service.GetState().Domain.Epoch < service.Certifier.GetProvenEpoch()
}

func (service *Service) isStalled() bool {
	return service.GetState().Height == service.height && service.Host.Now().Sub(service.heightAt) > stallTimeout
}

// serveSnapshot sends the stored snapshot once a checkpoint covers it.
func (service *Service) serveSnapshot(from identity.PublicKey, message wire.Message, request *SnapshotRequest) {
	context := service.GetStored()
	local := service.getLocalHistory()
	if context.Domain.Round <= request.Round || local.certifiedHead.Size <= context.GetOpeningIndex() {
		return
	}
	service.serveFromWorker(from, message, func() *wire.Message {
		opening := service.Log.RequireProof(context.GetOpeningIndex(), local.checkpoint)
		history := local.answerRequest(request.History)
		header := SnapshotHeader{Opening: *opening, Epochs: history.Epochs, Prefix: history.Prefix}
		var body []byte
		if context.EncodedSnapshot.GetSizeBytes() <= max(round.MaxUnloggedSnapshotBytes, request.MaxSizeBytes) {
			header.PartDigests, body = selectParts(context.EncodedSnapshot, request)
		}
		return new(wire.NewMessage(wire.KindSnapshot, header).WithBody(body))
	})
}

// handleSnapshot installs a requested snapshot if the latest known epoch certifies it and its log extends the own one.
func (service *Service) handleSnapshot(from identity.PublicKey, header *SnapshotHeader, body []byte) {
	if !service.isSnapshotNeeded {
		return
	}
	local := service.getLocalHistory()
	certifiedBytes := service.certifiedSnapshotBytes
	held := service.listHeldParts()
	history := &History{Epochs: header.Epochs, Checkpoint: header.Opening.GetCheckpoint(), Prefix: header.Prefix}
	service.checkAnswer(&service.snapshots, from, wire.KindSnapshot, func() (func(), error) {
		result := local.compareHistory(history)
		if result.conflict != nil {
			return func() { service.Halt(result.conflict) }, nil
		}
		if result.verifier == nil {
			return nil, result.err
		}
		opening, err := auditlog.VerifyEntry[auditlog.RoundOpen](
			result.verifier, header.Opening, auditlog.TypeRoundOpen)
		if err != nil {
			return nil, err
		}
		if len(body) == 0 && opening.SnapshotSizeBytes > certifiedBytes {
			return func() {
				service.certifiedSnapshotBytes = max(service.certifiedSnapshotBytes, opening.SnapshotSizeBytes)
			}, nil
		}
		encoded, err := verifySnapshot(result.verifier, opening, header.PartDigests, body)
		if err != nil {
			return nil, err
		}
		if progress := held.completeParts(encoded); progress != nil {
			return service.newPartsHandler(progress), nil
		}
		// Certified parts are of use without the proof of the own log, which may have grown since the request.
		if result.err != nil {
			return nil, result.err
		}
		snapshot, err := round.DecodeSnapshotParts(encoded.Parts)
		if err != nil {
			return nil, err
		}
		return func() {
			// The verdict holds only for the history that the snapshot was compared with.
			current := service.getLocalHistory()
			isUnchanged := current.head.Size == local.head.Size && current.trusted == local.trusted &&
				current.reported == local.reported
			if isUnchanged && !service.isHistoryAwaited() && snapshot.Domain.Round >= service.getMinSnapshotRound() {
				service.InstallSnapshot(snapshot, result.verifier)
				service.transfer.recordInstallation(service.Host.Now())
			}
			// A faulty peer could otherwise send one outdated snapshot after another.
			service.snapshots.cursor++
		}, nil
	})
}

// verifySnapshot returns the certified digests, and the parts that body has. An omitted one is empty.
func verifySnapshot(
	verifier *auditlog.Verifier, opening *auditlog.RoundOpen, partDigests, body []byte,
) (*round.EncodedSnapshot, error) {
	encoded, err := round.SplitSnapshot(body)
	if err == nil && partDigests != nil {
		err = setOmittedDigests(encoded, partDigests)
	}
	if err != nil {
		return nil, err
	}
	if digest := encoded.ComputeDigest(); digest != opening.SnapshotDigest || opening.Epoch != verifier.GetEpoch() {
		return nil, fmt.Errorf("snapshot has digest %v in epoch %d, expected %v in epoch %d",
			digest, opening.Epoch, opening.SnapshotDigest, verifier.GetEpoch())
	}
	return encoded, nil
}

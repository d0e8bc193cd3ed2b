package light

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// maxStatusBytes holds the status of a validator with the most peers.
const maxStatusBytes = 256 << 10

// rollbackDetector halts the gateway if a quorum continues without a round, roster or epoch that it has verified.
type rollbackDetector struct {
	light *Node
	// checkpoint certifies the roster or else the opening of light.context. It is empty in the data of releases that
	// did not store it.
	checkpoint string
	// rosterLogSize counts the entries up to and including the round's roster. It is 0 until that is verified.
	rosterLogSize int64
	// polledAt is the time of the last poll, or the start of the suspicion. It is zero while there is none.
	polledAt time.Time
	// confirming lists the validators whose answers to the query with queryDigest confirm the suspicion.
	confirming  []identity.PublicKey
	queryDigest wire.Digest
}

// recordRoster takes the verified proof of the current round's roster.
func (detector *rollbackDetector) recordRoster(proof *auditlog.Proof) {
	index, checkpoint, _ := proof.VerifyInclusion() // It cannot fail for a verified proof.
	*detector = rollbackDetector{light: detector.light, checkpoint: checkpoint, rosterLogSize: index + 1}
}

// update polls the validators while the heartbeats of a quorum state an earlier one. Heartbeats do not suffice,
// because they may be old, or come from restored validators that have yet to catch up.
func (detector *rollbackDetector) update() {
	light := detector.light
	committee := light.trust.verifier.GetCommittee()
	now := light.Host.Now()
	behind := slices.DeleteFunc(slices.Clone(committee.Keys), func(key identity.PublicKey) bool {
		status := light.peers.GetStatus(key)
		lacksRoster := detector.rosterLogSize > 0 && status.Round == light.context.Domain.Round &&
			status.Phase == protocol.PhaseCheckIn
		return !light.peers.IsConnectedAt(key, now) ||
			status.Round >= light.context.Domain.Round && status.Epoch >= committee.Epoch && !lacksRoster
	})
	switch {
	case len(behind) < light.trust.verifier.GetDenialThreshold() || light.trust.conflict != nil:
		detector.polledAt, detector.confirming = time.Time{}, nil
	case detector.polledAt.IsZero():
		detector.polledAt = now
	case now.Sub(detector.polledAt) >= light.TimeoutFactor.Scale(peers.IdleInterval):
		query := detector.buildQuery()
		detector.polledAt = now
		for _, key := range behind {
			light.Host.Send(key, query.WithMaxAnswerBytes(maxStatusBytes))
		}
	}
}

// buildQuery binds the poll to the verified round, roster and epoch, because an earlier status says nothing of them.
func (detector *rollbackDetector) buildQuery() wire.Message {
	light := detector.light
	request := protocol.Request{
		Operation: protocol.GetStatus, KnownEpoch: light.trust.verifier.GetEpoch(),
		Digest: new(wire.HashBytes(fmt.Append(wire.Encode(light.context.Domain), detector.rosterLogSize))),
	}
	return wire.NewMessage(wire.KindQuery, protocol.Query{Client: light.self, Request: request})
}

// handleAnswer counts an answer to the poll, and ignores any other.
func (detector *rollbackDetector) handleAnswer(from identity.PublicKey, answer *protocol.QueryAnswer) {
	light, status := detector.light, answer.Response.Status
	committee := light.trust.verifier.GetCommittee()
	if detector.polledAt.IsZero() || status == nil || committee.FindIndex(from) < 0 ||
		answer.Query != wire.HashBytes(detector.buildQuery().Header) {
		return
	}
	// Different honest validators may lack different epochs, so answers to different queries must not be added.
	if answer.Query != detector.queryDigest {
		detector.queryDigest, detector.confirming = answer.Query, nil
	}
	isSender := func(key identity.PublicKey) bool { return key == from }
	detector.confirming = slices.DeleteFunc(detector.confirming, isSender)
	epochStart, _ := light.trust.verifier.GetEpochStart()
	if status.ContinuesWithout(light.context.Domain.Round, max(epochStart.Size, detector.rosterLogSize)) {
		detector.confirming = append(detector.confirming, from)
	}
	if len(detector.confirming) >= light.trust.verifier.GetDenialThreshold() {
		detector.haltGateway()
	}
}

func (detector *rollbackDetector) haltGateway() {
	light := detector.light
	light.trust.haltOnConflict(&auditlog.Conflict{
		Reason: fmt.Sprintf("a quorum continues from a log that lacks the certified round %d, its roster "+
			"or epoch %d", light.context.Domain.Round, light.trust.verifier.GetEpoch()),
		OwnCheckpoint: detector.checkpoint, OwnEpochs: light.trust.verifier.ListEpochProofs(0),
	})
}

package light

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// maxStatusBytes holds the status of a validator with the most peers.
const maxStatusBytes = 256 << 10

// rollbackDetector halts the gateway if a quorum continues the ledger without a round or epoch that it has verified.
type rollbackDetector struct {
	light *Node
	// checkpoint certifies the opening of light.context. It is empty in the data of releases that did not store it.
	checkpoint string
	// polledAt is the time of the last poll, or the start of the suspicion. It is zero while there is none.
	polledAt time.Time
	// confirming lists the validators whose answers confirm the suspicion.
	confirming []identity.PublicKey
}

// update polls the validators while the heartbeats of a quorum state an earlier one. Heartbeats do not suffice,
// because they may be old, or come from restored validators that have yet to catch up.
func (detector *rollbackDetector) update() {
	light := detector.light
	committee := light.trust.verifier.GetCommittee()
	now := light.Host.Now()
	behind := slices.DeleteFunc(slices.Clone(committee.Keys), func(key identity.PublicKey) bool {
		status := light.peers.GetStatus(key)
		return !light.peers.IsConnectedAt(key, now) ||
			status.Round >= light.context.Domain.Round && status.Epoch >= committee.Epoch
	})
	switch {
	case len(behind) < light.trust.verifier.GetDenialThreshold() || light.trust.conflict != nil:
		*detector = rollbackDetector{light: light, checkpoint: detector.checkpoint}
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

// buildQuery binds the poll to the verified round and epoch, because a status from before those says nothing of them.
func (detector *rollbackDetector) buildQuery() wire.Message {
	light := detector.light
	request := protocol.Request{
		Operation: protocol.GetStatus, KnownEpoch: light.trust.verifier.GetEpoch(),
		Digest: new(wire.HashBytes(wire.Encode(light.context.Domain))),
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
	isSender := func(key identity.PublicKey) bool { return key == from }
	detector.confirming = slices.DeleteFunc(detector.confirming, isSender)
	epochStart, _ := light.trust.verifier.GetEpochStart()
	if status.ContinuesWithout(light.context.Domain.Round, epochStart.Size) {
		detector.confirming = append(detector.confirming, from)
	}
	if len(detector.confirming) >= light.trust.verifier.GetDenialThreshold() {
		light.trust.haltOnConflict(&auditlog.Conflict{
			Reason: fmt.Sprintf("a quorum continues from a log that lacks the certified round %d or epoch %d",
				light.context.Domain.Round, committee.Epoch),
			OwnCheckpoint: detector.checkpoint, OwnEpochs: light.trust.verifier.ListEpochProofs(0),
		})
	}
}

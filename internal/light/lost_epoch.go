package light

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// lostEpochInterval exceeds peers.ContactTimeout, so the heartbeats in a status are later than the epoch's proof.
const lostEpochInterval = 10 * time.Second

// lostEpochDetector halts the gateway if submission.IsEpochLost holds. rollbackDetector misses that loss if it has
// undone the keys of too many validators, or if the restored log has become as long as the lost one.
type lostEpochDetector struct {
	// epoch is the one that may be lost, or 0.
	epoch uint64
	// polledAt is the time of the last poll, or the start of the suspicion.
	polledAt time.Time
	// statuses holds the answers to the query with queryDigest. It is nil before the first poll.
	statuses    map[identity.PublicKey]*protocol.Status
	queryDigest wire.Digest
}

// update polls all validators while the heartbeats of f+1 state an earlier epoch. It evaluates a poll only after an
// interval, so that an answer which contradicts the others has time to arrive.
func (detector *lostEpochDetector) update(light *Node) {
	committee, now := light.trust.verifier.GetCommittee(), light.Host.Now()
	behindCount, currentCount := 0, 0
	for _, key := range committee.Keys {
		switch {
		case !light.peers.IsConnectedAt(key, now):
		case light.peers.GetStatus(key).Epoch < committee.Epoch:
			behindCount++
		default:
			currentCount++
		}
	}
	// A poll cancels the reader's pending query, so none is sent while f+1 validators can confirm events.
	isSuspected := behindCount >= committee.GetThreshold() && currentCount < committee.GetThreshold()
	switch {
	case !isSuspected || light.trust.conflict != nil:
		*detector = lostEpochDetector{}
	case detector.epoch != committee.Epoch:
		*detector = lostEpochDetector{epoch: committee.Epoch, polledAt: now}
	case now.Sub(detector.polledAt) < light.TimeoutFactor.Scale(lostEpochInterval):
	case submission.IsEpochLost(light.trust.verifier, detector.statuses):
		light.rollback.haltGateway()
	default:
		// Digest distinguishes the answers to this poll from earlier ones.
		query := wire.NewMessage(wire.KindQuery, protocol.Query{Client: light.self, Request: protocol.Request{
			Operation: protocol.GetStatus, KnownEpoch: committee.Epoch,
			Digest: new(wire.HashBytes(fmt.Append(nil, now.UnixNano()))),
		}})
		detector.polledAt, detector.queryDigest = now, wire.HashBytes(query.Header)
		detector.statuses = map[identity.PublicKey]*protocol.Status{}
		for _, key := range committee.Keys {
			light.Host.Send(key, query.WithMaxAnswerBytes(maxStatusBytes))
		}
	}
}

// handleAnswer records an answer to the latest poll, and ignores any other.
func (detector *lostEpochDetector) handleAnswer(from identity.PublicKey, answer *protocol.QueryAnswer) {
	if detector.statuses != nil && answer.Query == detector.queryDigest {
		detector.statuses[from] = answer.Response.Status
	}
}

package node

import (
	"encoding/json"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
)

// minRejectionDuration excludes the dials that were in progress when the peers admitted this validator.
const minRejectionDuration = 10 * time.Second

// rejectionPeriod spans a peer's consecutive refusals of this validator's key.
type rejectionPeriod struct{ firstAt, lastAt time.Time }

// departureDetector tells whether the validator is removed or replaced. One that awaits its admission is neither.
type departureDetector struct {
	*replica
	rejections map[identity.PublicKey]rejectionPeriod
	// wasInCommittee is set once a state of this process has listed the validator.
	wasInCommittee bool
	// provenEpoch is the latest epoch without the validator that a peer has proven in its refusal, or 0.
	provenEpoch uint64
	// isDeparted is the last result of hasDeparted.
	isDeparted bool
}

// HandlePeerRejection records that the validator with key, which is authenticated, has refused this one's key.
func (node *Node) HandlePeerRejection(key identity.PublicKey) {
	node.peers.RecordRejection(key)
	committee := node.state.Committee
	if committee.FindIndex(node.self) < 0 || committee.FindIndex(key) < 0 {
		return
	}
	rejections := node.roleManager.departure.rejections
	period := rejections[key]
	period.lastAt = node.Host.Now()
	if period.firstAt.IsZero() {
		period.firstAt = period.lastAt
	}
	rejections[key] = period
}

// hasDeparted takes the evidence of a proven later epoch, of the state, or of the peers' refusals.
func (detector *departureDetector) hasDeparted() bool {
	isSelf := func(validator auditlog.EpochValidator) bool { return validator.Key == detector.self }
	isInCommittee := detector.state.Committee.FindIndex(detector.self) >= 0
	detector.wasInCommittee = detector.wasInCommittee || isInCommittee
	switch {
	case isInCommittee && (detector.state.Domain.Epoch < detector.provenEpoch || detector.isRejectedByHonestPeer()):
		return true
	case detector.isEpochEnded():
		_, validators := detector.certifier.GetVerifier().GetEpochStart()
		return detector.wasInCommittee && !slices.ContainsFunc(validators, isSelf)
	default:
		// A snapshot may skip the only round that lists the departure.
		return !isInCommittee &&
			(detector.wasInCommittee || slices.ContainsFunc(detector.state.Snapshot.Departed, isSelf))
	}
}

// isRejectedByHonestPeer covers the peers that have no proof of the departure, as after a loss of data. An honest peer
// refuses a founder only after its departure. It may also refuse an added validator before it has executed the
// admission. A quorum includes one that has executed it, and so do f+1 signers of a checkpoint of the state's epoch.
func (detector *departureDetector) isRejectedByHonestPeer() bool {
	committee := detector.state.Committee
	if len(detector.rejections) < committee.GetThreshold() {
		return false
	}
	rejectionCount := detector.countRejections(committee.Keys)
	if rejectionCount < committee.GetQuorum() && !detector.isFounder() {
		checkpoint, _ := detector.certifier.GetLatest()
		rejectionCount = detector.countRejections(auditlog.ListCheckpointSigners(committee, checkpoint))
	}
	return rejectionCount >= committee.GetThreshold()
}

// countRejections returns how many of keys have refused this validator for minRejectionDuration, and still do.
func (detector *departureDetector) countRejections(keys []identity.PublicKey) (rejectionCount int) {
	for _, key := range keys {
		period := detector.rejections[key]
		isRecent := detector.Host.Now().Sub(period.lastAt) < minRejectionDuration
		if isRecent && period.lastAt.Sub(period.firstAt) >= minRejectionDuration {
			rejectionCount++
		}
	}
	return rejectionCount
}

// isFounder reports whether each epoch up to that of the state lists this validator.
func (detector *departureDetector) isFounder() bool {
	verifier := detector.certifier.GetVerifier()
	for epoch := range detector.state.Domain.Epoch {
		if verifier.Rewind(epoch).GetCommittee().FindIndex(detector.self) < 0 {
			return false
		}
	}
	return true
}

// HandleDepartureProof verifies what a peer has sent with its refusal of this validator's key.
func (node *Node) HandleDepartureProof(encoded []byte) {
	trusted, departure := node.certifier.GetVerifier(), &node.roleManager.departure
	node.Host.Go(func() func() {
		var proofs []auditlog.Proof
		if json.Unmarshal(encoded, &proofs) != nil {
			return nil
		}
		extended, err := trusted.ExtendStrict(proofs)
		if err != nil || extended.GetCommittee().FindIndex(node.self) >= 0 {
			return nil
		}
		return func() {
			departure.provenEpoch = max(departure.provenEpoch, extended.GetEpoch())
			node.requestUpdate(0)
		}
	})
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const standbyHospital = identity.HospitalIndex(1)

// scriptedStandby has an enrolled key and no node.
type scriptedStandby struct {
	cluster *nodetest.Cluster
	key     *identity.PrivateKey
}

// enrollStandby returns once the enrollment is in effect, one round later.
func enrollStandby(cluster *nodetest.Cluster, seed byte) scriptedStandby {
	standby := scriptedStandby{cluster, identity.NewKeyFromSeed([32]byte{seed})}
	action := &governance.Action{EnrollStandby: &governance.StandbyEnrollment{
		Standby:         membership.Standby{Key: standby.key.GetPublicKey(), Address: "standby:1"},
		PossessionProof: governance.ProvePossession(standby.key, "hospital-1"),
	}}
	outcome := cluster.Validators[standbyHospital].SubmitAction(action)
	cluster.WaitForAll("the next round", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Round > outcome.Round
	})
	cluster.RunFor(time.Second)
	return standby
}

func (standby scriptedStandby) signPayload(round uint64, kind protocol.PayloadKind, body any) protocol.Payload {
	payload := protocol.Payload{
		Epoch: membership.FirstEpoch, Round: round, Author: identity.ValidatorIndex(standbyHospital.GetStandby()),
		Kind: kind, Body: wire.Encode(body),
	}
	payload.Signature = standby.key.Sign(payload.ComputeDigest(standby.cluster.Committee.Ledger))
	return payload
}

// signCertificate returns a valid payload, which has no effect before the roster. Each variant has another digest.
func (standby scriptedStandby) signCertificate(round uint64, variant byte) protocol.Payload {
	var certificate protocol.BatchCertificate
	certificate.Manifest.Commitment.Root[0] = variant
	domain := standby.cluster.Committee.GetDomain(round)
	digest := protocol.ComputeAcknowledgementDigest(domain, certificate.Manifest.ComputeDigest(domain), nil)
	for index, validator := range standby.cluster.Validators {
		signed := identity.Attestation{Signer: identity.ValidatorIndex(index), Signature: validator.Key.Sign(digest)}
		acknowledgement := protocol.Acknowledgement{Attestation: signed}
		certificate.Acknowledgements = append(certificate.Acknowledgements, acknowledgement)
	}
	return standby.signPayload(round, protocol.PayloadBatch, certificate)
}

func (standby scriptedStandby) broadcastMessage(message wire.Message) {
	for _, validator := range standby.cluster.Validators {
		validator.Node.HandleMessage(standby.key.GetPublicKey(), message)
	}
}

func (standby scriptedStandby) submitPayloads(payloads ...protocol.Payload) {
	standby.broadcastMessage(consensus.NewMessage(ledger.KindPayloads, membership.FirstEpoch, payloads))
	standby.cluster.RunFor(2 * time.Second)
}

// countProposed returns how many of payloads a leader has put into a block.
func countProposed(cluster *nodetest.Cluster, payloads ...protocol.Payload) (count int) {
	isProposed := map[wire.Digest]bool{}
	for _, envelope := range cluster.Delivered {
		if envelope.Message.Kind == consensus.KindProposal {
			proposal := nodetest.Decode[consensus.Envelope[consensus.Proposal]](envelope.Message.Header).Value
			for _, reference := range proposal.Block.References {
				isProposed[reference.Digest] = true
			}
		}
	}
	for _, payload := range payloads {
		if isProposed[payload.ComputeDigest(cluster.Committee.Ledger)] {
			count++
		}
	}
	return count
}

func TestLedgerOrdersOnlyTheCertificatesOfAnEnrolledStandby(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	standby := enrollStandby(cluster, 1)
	// ZIP-215 accepts the zero signature for the zero key, which a hospital without a standby has.
	unenrolled := standby.signCertificate(2, 0)
	unenrolled.Author++
	unenrolled.Signature = identity.Signature{}
	for name, invalid := range map[string]protocol.Payload{
		"notice":     standby.signPayload(2, protocol.PayloadRosterNotice, protocol.Notice{}),
		"forged":     scriptedStandby{cluster, cluster.Validators[3].Key}.signCertificate(2, 1),
		"unenrolled": unenrolled,
	} {
		cluster.Validators[3].InjectPayloads(cluster.Validators[:3], invalid)
		standby.submitPayloads(invalid)
		if countProposed(cluster, invalid) != 0 {
			t.Errorf("the %s payload is proposed", name)
		}
	}
	var valid []protocol.Payload
	for variant := range byte(mempool.StandbyQuotaPayloadCount + 1) {
		valid = append(valid, standby.signCertificate(2, variant))
	}
	standby.submitPayloads(valid[1:]...)
	standby.submitPayloads(valid[0])
	if count := countProposed(cluster, valid...); count != mempool.StandbyQuotaPayloadCount {
		t.Errorf("%d certificates are proposed, expected %d", count, mempool.StandbyQuotaPayloadCount)
	}
}

func TestStandbyKeyCountsOnlyInItsOwnRounds(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	replaced := enrollStandby(cluster, 1)
	byReplacedKey := replaced.signCertificate(3, 0)
	byNextKey := scriptedStandby{cluster, identity.NewKeyFromSeed([32]byte{2})}.signCertificate(3, 1)
	replaced.submitPayloads(byReplacedKey, byNextKey)
	enrollStandby(cluster, 2)
	if countProposed(cluster, byReplacedKey) != 0 || countProposed(cluster, byNextKey) != 1 {
		t.Error("an early payload was not verified with the key of its own round")
	}
	// A leader that is one block behind proposes this, and must still get its votes.
	height := cluster.Validators[1].Node.GetStatus().Height
	outdated := replaced.signCertificate(2, 0)
	// Validators admit it only once they hold the proposal, as when they fetch it from the leader.
	cluster.RunAfter(6*nodetest.Latency, func() {
		cluster.Validators[0].InjectPayloads(cluster.Validators[1:], outdated)
	})
	cluster.ProposePayloads([]protocol.Payload{outdated})
	if cluster.Validators[1].Node.GetStatus().Height == height {
		t.Error("a block with the replaced standby's payload of the ended round is not finalized")
	}
}

func TestStandbyHeartbeatCountsAsWorkInProgress(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	standby := enrollStandby(cluster, 1)
	cluster.CheckIn(slices.DeleteFunc(slices.Clone(cluster.Workstations), func(other *nodetest.Workstation) bool {
		return other.ID == 2*uint32(standbyHospital)
	})...)
	busy := peers.Status{Epoch: membership.FirstEpoch, Round: 2, Phase: protocol.PhaseCheckIn, IsBusy: true}
	for range nodetest.PhaseTimeout/time.Second + 4 {
		standby.broadcastMessage(wire.NewMessage(wire.KindPeerStatus, busy))
		cluster.RunFor(time.Second)
	}
	if status := cluster.Validators[0].Node.GetStatus(); status.Round != 2 || status.Phase != protocol.PhaseCheckIn {
		t.Errorf("round %d is in phase %v, expected the grace period of the check-in phase", status.Round, status.Phase)
	}
}

func TestValidatorsStoreNothingForARemoteClientOfAStandby(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	standby := enrollStandby(cluster, 1)
	for expectedCount, hospital := range []identity.HospitalIndex{0, standbyHospital} {
		scheme := escrow.Scheme{Threshold: 2, MaskLayerCount: 1}
		checkIn := protocol.CheckIn{Commitments: make([]byte, scheme.GetCommitmentsLength())}
		standby.broadcastMessage(wire.NewMessage(wire.KindCheckInDelivery, protocol.CheckInDelivery{
			Round: 2, Ciphertexts: make([][]byte, 1), Proofs: make([]merkle.Proof, 1),
			Group: protocol.CheckInGroup{
				Gateway: standbyHospital.GetStandby(), Hospital: hospital, CheckIns: []protocol.CheckIn{checkIn},
			},
		}))
		cluster.RunFor(time.Second)
		if count := len(cluster.Validators[0].Disk.ListBlobs(custody.BlobDirectory)); count != expectedCount {
			t.Errorf("%d blobs are stored after a group of hospital %d, expected %d", count, hospital, expectedCount)
		}
	}
}

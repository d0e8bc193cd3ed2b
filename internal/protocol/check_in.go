package protocol

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// CheckIn is a workstation's signed request for a position on the roster.
type CheckIn struct {
	_           struct{} `cbor:",toarray"`
	Workstation uint32
	SampleCount uint32
	Commitments escrow.Commitments
	// CiphertextRoot is the root of BuildCiphertextTree.
	CiphertextRoot wire.Digest
	Signature      identity.Signature
}

// ComputeDigest returns what the workstation signs.
func (checkIn *CheckIn) ComputeDigest(domain wire.Domain) wire.Digest {
	return domain.Hash("check-in", checkIn.Workstation, checkIn.SampleCount, checkIn.Commitments,
		checkIn.CiphertextRoot)
}

// BuildCiphertextTree commits to the encrypted shares of one check-in, in validator order.
func BuildCiphertextTree(ciphertexts [][]byte) *merkle.Tree {
	leaves := make([]wire.Digest, len(ciphertexts))
	for index, ciphertext := range ciphertexts {
		leaves[index] = wire.HashBytes(ciphertext)
	}
	return merkle.BuildTree(leaves)
}

// MaxGroupSize keeps a CheckInCertificate below MaxPayloadBodyBytes with the most hospitals and two mask layers.
const MaxGroupSize = 768

// CheckInGroup holds check-ins of one hospital that Gateway forwards together.
type CheckInGroup struct {
	Gateway  identity.GatewayIndex
	Hospital identity.HospitalIndex
	CheckIns []CheckIn
	// BudgetReports is parallel to the first CheckIns, with nil for each that has none.
	BudgetReports []*BudgetReport `cbor:",omitempty"`
}

// ComputeDigest returns the subject of the group's acknowledgements.
func (group *CheckInGroup) ComputeDigest(domain wire.Domain) wire.Digest {
	return domain.Hash("check-in-group", group)
}

// CheckInDelivery is the header of wire.KindCheckInDelivery: a group and the receiver's part of each check-in.
type CheckInDelivery struct {
	Round       uint64
	Group       CheckInGroup
	Ciphertexts [][]byte
	Proofs      []merkle.Proof
	// Hints has one element for each of the first check-ins, or none.
	Hints []escrow.Hints `cbor:",omitempty"`
}

// CheckInCertificate admits each check-in that a quorum of the acknowledgements accepts.
type CheckInCertificate struct {
	Group            CheckInGroup
	Acknowledgements []Acknowledgement
}

// CheckInReference is a CheckInCertificate for the validators that have received its group, whose digest is Subject.
type CheckInReference struct {
	Subject          wire.Digest
	Acknowledgements []Acknowledgement
}

// CountAcceptances returns how many acknowledgements accept the check-in at position.
func CountAcceptances(acknowledgements []Acknowledgement, position int) int {
	count := 0
	for _, acknowledgement := range acknowledgements {
		if acknowledgement.Accepted.IsSet(position) {
			count++
		}
	}
	return count
}

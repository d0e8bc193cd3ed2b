package protocol

import (
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// Opening is all that a workstation must know to take part in a round. The round_open entry holds the
// wire.HashBytes of its encoding.
type Opening struct {
	Domain    wire.Domain
	Hospitals []membership.Hospital
	Settings  membership.Settings
	Manifest  model.Manifest
	Model     wire.Digest
	IsPaused  bool
	// NormLevels is the argument of Settings.GetEncoding.
	NormLevels model.NormLevels `cbor:",omitempty"`
	// AppliedRoundCount is the number of rounds that have trained Model.
	AppliedRoundCount uint64                   `cbor:",omitempty"`
	Configuration     membership.Configuration `cbor:",omitempty"`
	Evaluation        EvaluationSummary        `cbor:",omitzero"`
	// EnrollmentDigests is the result of membership.ComputeEnrollmentDigests. It is empty before protocol 4.
	EnrollmentDigests []uint64                     `cbor:",omitempty"`
	Acceptances       membership.Acceptances       `cbor:",omitempty"`
	FormerPolicies    map[string]membership.Policy `cbor:",omitempty"`
	// Steps lists the latest rounds that have led to Model, oldest first.
	Steps []ModelStep `cbor:",omitempty"`
	// SpentRho is the cost of all earlier releases with differential privacy.
	SpentRho differential.Decimal `cbor:",omitempty"`
}

// GetEnrollmentDigest returns the digest of the enrollments of hospital, or 0 if the opening has none.
func (opening *Opening) GetEnrollmentDigest(hospital string) uint64 {
	index := membership.FindHospital(opening.Hospitals, hospital)
	if index < 0 || index >= len(opening.EnrollmentDigests) {
		return 0
	}
	return opening.EnrollmentDigests[index]
}

// GetCommittee returns the validators of the round.
func (opening *Opening) GetCommittee() *identity.Committee {
	return membership.NewCommittee(opening.Domain.Ledger, opening.Domain.Epoch, opening.Hospitals)
}

// GetLayout returns the erasure code's layout of an update.
func (opening *Opening) GetLayout() dispersal.Layout {
	return dispersal.NewLayout(opening.GetVectorLength(), len(membership.ListValidators(opening.Hospitals)))
}

// GetUpdateLength returns the number of integers in an update.
func (opening *Opening) GetUpdateLength() int {
	return opening.Settings.GetUpdateLength(&opening.Manifest)
}

// GetVectorLength returns the number of field elements in a masked update, which is less in a packed round.
func (opening *Opening) GetVectorLength() int {
	return opening.Settings.GetVectorLength(&opening.Manifest)
}

// GetEncoding returns the encoding of the updates of roster.
func (opening *Opening) GetEncoding(roster *Roster) model.Encoding {
	encoding := opening.Settings.GetEncoding(opening.NormLevels, len(roster.Members))
	encoding.ScaleLimit = roster.ScaleLimit
	encoding.ClipScale = roster.ClipScale
	return encoding
}

// Roster lists the workstations that checked in, by increasing ID. The roster entry holds the wire.HashBytes of
// its encoding.
type Roster struct {
	Domain  wire.Domain
	Members MemberList
	// ValidatorCount is n, from which the degree of the neighbor graph follows.
	ValidatorCount int
	// WeightCap limits the weight of each member, which is otherwise its sample count.
	WeightCap uint32
	// TotalWeight is the sum of the members' weights.
	TotalWeight uint64
	// MaskLayerCount is that of the opening's settings. All masking, unmasking and release of shares reads it from
	// here.
	MaskLayerCount int
	// LayerKeys is empty with one mask layer. With two it holds, for each member, the commitment to its self-mask seed
	// and its second mask public key.
	LayerKeys []byte `cbor:",omitempty"`
	// ScaleLimit is model.Encoding.ScaleLimit.
	ScaleLimit uint64 `cbor:",omitempty"`
	// GuiltyHospitals lists those that were found guilty after the opening. Their check-ins are left out.
	GuiltyHospitals []string `cbor:",omitempty"`
	// HasRandomRing is set from protocol 4 on if there are member hospitals, without which the graph has no ring.
	HasRandomRing bool `cbor:",omitempty"`
	// HasInternalEdges is set from protocol 5 on, whose graph also has edges within each hospital.
	HasInternalEdges bool `cbor:",omitempty"`
	// WeightFloor is the weight of the positions in RaisedMembers, whose sample counts are below it.
	WeightFloor   uint32 `cbor:",omitempty"`
	RaisedMembers Bitmap `cbor:",omitempty"`
	// FrozenWeights is parallel to Members after a cohort's first release, and then replaces the sample counts.
	FrozenWeights []uint32 `cbor:",omitempty"`
	// The remaining fields are set under differential privacy. ClipScale is model.Encoding.ClipScale, NoiseCoverage is
	// differential.Calibration.Coverage, and NoiseVariances holds model.Weight.NoiseVariance by hospital index.
	ClipScale      uint64               `cbor:",omitempty"`
	NoiseCoverage  differential.Decimal `cbor:",omitempty"`
	NoiseVariances []uint64             `cbor:",omitempty"`
}

// GetWeight returns the weight of the member at position, which checked in with sampleCount, and the roster's total.
func (roster *Roster) GetWeight(position int, sampleCount uint32) model.Weight {
	if position < len(roster.FrozenWeights) {
		sampleCount = roster.FrozenWeights[position]
	} else if roster.RaisedMembers.IsSet(position) {
		sampleCount = roster.WeightFloor
	}
	sampleCount = min(sampleCount, roster.WeightCap)
	weight := model.Weight{SampleCount: uint64(sampleCount), TotalSampleCount: roster.TotalWeight}
	if len(roster.NoiseVariances) > 0 {
		weight.NoiseVariance = roster.NoiseVariances[roster.Members[position].Hospital]
	}
	return weight
}

// MemberList has a fixed-width binary form, because every workstation decodes the whole roster.
type MemberList []mask.Member

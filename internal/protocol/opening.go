package protocol

import (
	"cmp"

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
//
// A task entry holds that of an Opening too, which has no epoch, round, Hospitals or EnrollmentDigests.
type Opening struct {
	Domain    wire.Domain
	Hospitals []membership.Hospital
	Settings  membership.Settings
	Manifest  model.Manifest
	Model     wire.Digest
	IsPaused  bool
	// NormLevels and TensorFormats are the arguments of Settings.GetRoundEncoding.
	NormLevels    model.NormLevels    `cbor:",omitempty"`
	TensorFormats model.TensorFormats `cbor:",omitempty"`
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
	SpentRho  differential.Decimal   `cbor:",omitempty"`
	Uncharged differential.Uncharged `cbor:",omitzero"`
	// Task is the number of the study's task: that of the round after the one which issued it. It is 0 while the study
	// cannot train, and in a ledger that has neither a second study nor a training time.
	Task uint64 `cbor:",omitempty"`
	// Terms, Consents and IsEnded are those of membership.Study. IsPaused is set with IsEnded.
	Terms    *membership.Terms             `cbor:",omitempty"`
	Consents map[string]membership.Consent `cbor:",omitempty"`
	IsEnded  bool                          `cbor:",omitempty"`
	// IsPublic marks what a round of another study shows to those who have not joined that one: the fields of study 0.
	// Nobody can check in with it. The round_open entry holds its digest as PublicDigest.
	IsPublic bool `cbor:",omitempty"`
	// IsHalted reports that a quorum has halted the ledger for an upgrade. The opening of a round then has IsPaused.
	IsHalted bool `cbor:",omitempty"`
	// EndReason is that of membership.Study.
	EndReason string `cbor:",omitempty"`
	// IsBudgetPrepaid reports that SpentRho leaves a round, but uploads to aborted ones have exhausted the budget.
	IsBudgetPrepaid bool `cbor:",omitempty"`
}

// GetStudyID returns the ID of the opening's study.
func (opening *Opening) GetStudyID() membership.StudyID {
	if opening.Terms == nil {
		return 0
	}
	return opening.Terms.Study
}

// IsBudgetExhausted returns that of membership.Study.
func (opening *Opening) IsBudgetExhausted() bool {
	return opening.IsBudgetPrepaid || opening.Settings.IsBudgetExhaustedAt(opening.SpentRho)
}

// GetMembership returns the hospitals and the study, without workstations, auditors or other studies.
func (opening *Opening) GetMembership() *membership.Membership {
	study := membership.Study{
		Settings: opening.Settings, Manifest: opening.Manifest, IsPaused: opening.IsPaused || opening.IsPublic,
		Configuration: opening.Configuration, Acceptances: opening.Acceptances,
		IsBudgetExhausted: opening.IsBudgetExhausted(),
		Terms:             opening.Terms, Consents: opening.Consents, IsEnded: opening.IsEnded,
	}
	if study.Terms != nil {
		study.TermsDigest = study.Terms.ComputeDigest(opening.Domain.Ledger)
	}
	return &membership.Membership{Hospitals: opening.Hospitals, Study: study}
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
	return opening.Manifest.GetEncodedLength(opening.GetOpenEncoding(0))
}

// GetVectorLength returns the number of field elements in a masked update, which is less in a packed round.
func (opening *Opening) GetVectorLength() int {
	packing := opening.Manifest.NewPacking(opening.GetOpenEncoding(0))
	return opening.GetUpdateLength() - packing.CountPackedCoordinates()/2
}

// GetOpenEncoding returns what the opening fixes of the encoding, for a roster of memberCount.
func (opening *Opening) GetOpenEncoding(memberCount int) model.Encoding {
	return opening.Settings.GetRoundEncoding(opening.NormLevels, opening.TensorFormats, memberCount)
}

// GetEncoding returns the encoding of the updates of roster.
func (opening *Opening) GetEncoding(roster *Roster) model.Encoding {
	encoding := opening.GetOpenEncoding(len(roster.Members))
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
	// SpentRhos is parallel to Members, or empty. Under differential privacy, it holds the cost of each one's earlier
	// releases in all studies.
	SpentRhos []differential.Decimal `cbor:",omitempty"`
	// PatientRhos is parallel to SpentRhos, or empty. It holds differential.Charges.PatientRho.
	PatientRhos []differential.Decimal `cbor:",omitempty"`
	// The remaining fields are zero in study 0. The masks depend on the roster's digest, and so on the study's terms.
	Study          membership.StudyID `cbor:",omitempty"`
	TermsDigest    wire.Digest        `cbor:",omitzero"`
	CollusionLimit int                `cbor:",omitempty"`
	// LeftHospitals lists those that have left the study after the opening. Their check-ins are left out.
	LeftHospitals []string `cbor:",omitempty"`
}

// GetCharges returns the elements of SpentRhos and PatientRhos at position, or zero.
func (roster *Roster) GetCharges(position int) (charges differential.Charges) {
	if position < len(roster.SpentRhos) {
		charges.TotalRho = roster.SpentRhos[position]
	}
	if position < len(roster.PatientRhos) {
		charges.PatientRho = min(roster.PatientRhos[position], charges.TotalRho)
	}
	return charges
}

// GetCollusionLimit returns the number of the roster's hospitals that are assumed to collude.
func (roster *Roster) GetCollusionLimit() int {
	return cmp.Or(roster.CollusionLimit, identity.GetFaultLimit(roster.ValidatorCount))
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

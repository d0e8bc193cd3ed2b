package protocol

import (
	"encoding/binary"
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// NewUpdateHasher returns the hasher of a masked update's little-endian bytes.
func NewUpdateHasher(domain wire.Domain) wire.BulkHasher { return domain.NewBulkHasher("update") }

// BatchMember names one masked update in a batch.
type BatchMember struct {
	_            struct{} `cbor:",toarray"`
	Workstation  uint32
	UpdateDigest wire.Digest
}

// BatchCommitment fixes a batch before its members learn the challenge.
type BatchCommitment struct {
	Gateway identity.GatewayIndex
	// Hospital is that of Gateway, or identity.RemoteHospitals. Before protocol 5 it was that of all members.
	Hospital identity.HospitalIndex
	// Parent is the digest of the previous batch of Gateway for Hospital in this round, or zero.
	Parent wire.Digest `cbor:",omitzero"`
	// Root is that of dispersal.CommitShards over the cumulative sum: the parent's plus the members' masked updates.
	Root wire.Digest
	// Members are in increasing order of workstation ID.
	Members []BatchMember
}

// HasParent is false for the first batch of a chain.
func (commitment *BatchCommitment) HasParent() bool { return commitment.Parent != wire.Digest{} }

// ComputeChallenge returns the seed of the batch's fingerprint vectors.
func (commitment *BatchCommitment) ComputeChallenge(domain wire.Domain) wire.Digest {
	return domain.Hash("challenge", commitment)
}

// Countersignature is a member's answer to a challenge.
type Countersignature struct {
	_ struct{} `cbor:",toarray"`
	// Fingerprint is the little-endian form of the masked update's dispersal fingerprint.
	Fingerprint []byte
	// Signature signs the result of AddProvenance.
	Signature identity.Signature
}

// GetFingerprint returns the elements of Fingerprint.
func (countersignature *Countersignature) GetFingerprint() []uint32 {
	return decodeFingerprint(countersignature.Fingerprint)
}

func decodeFingerprint(encoded []byte) []uint32 {
	elements := make([]uint32, len(encoded)/4)
	for index := range elements {
		elements[index] = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return elements
}

// ComputeBatchBinding ties a contribution to one batch and one fingerprint.
func ComputeBatchBinding(domain wire.Domain, challenge wire.Digest, fingerprint []byte) wire.Digest {
	return domain.Hash("batch-binding", challenge, fingerprint)
}

// ComputeContributionDigest returns what a workstation signs for an update that is not clipped.
func ComputeContributionDigest(
	domain wire.Domain, sampleCount uint32, updateDigest, batchBinding wire.Digest,
) wire.Digest {
	return domain.Hash("contribution", sampleCount, updateDigest, batchBinding)
}

// AddClippingFlag returns what a workstation signs, given the result of ComputeContributionDigest.
func AddClippingFlag(domain wire.Domain, contribution wire.Digest, isClipped bool) wire.Digest {
	if isClipped {
		return domain.Hash("clipped-contribution", contribution)
	}
	return contribution
}

// ComputeEntryDigest returns what the signature in entry signs.
func ComputeEntryDigest(domain wire.Domain, entry *auditlog.Contribution) wire.Digest {
	digest := ComputeContributionDigest(domain, entry.SampleCount, entry.GetUpdateDigest(), entry.BatchBinding)
	digest = AddClippingFlag(domain, digest, entry.IsClipped)
	return AddProvenance(domain, digest, entry.Study, Provenance{entry.TrainerDigest, entry.DataVersion})
}

// BatchManifest is a commitment with one countersignature for each member.
type BatchManifest struct {
	Commitment        BatchCommitment
	Countersignatures []Countersignature
	// CumulativeFingerprint is the little-endian fingerprint of the cumulative sum. It is empty without a parent.
	CumulativeFingerprint []byte `cbor:",omitempty"`
	// Layers is nil with one mask layer.
	Layers *layerproof.Summary `cbor:",omitempty"`
	// ClippedMembers holds the indexes of the members that have signed their update as clipped. It is empty for none.
	ClippedMembers Bitmap `cbor:",omitempty"`
	// NormLevels is the median of all reports that the gateway has received from its own hospital in this round.
	NormLevels model.NormLevels `cbor:",omitempty"`
	// TensorFormats is the median of the formats in those reports.
	TensorFormats model.TensorFormats `cbor:",omitempty"`
	// Provenances is parallel to the members, or empty if that of each is zero.
	Provenances []Provenance `cbor:",omitempty"`
}

// ValidateReport checks NormLevels and TensorFormats.
func (manifest *BatchManifest) ValidateReport() error {
	return errors.Join(manifest.NormLevels.Validate(), manifest.TensorFormats.Validate())
}

// ComputeBinding returns the batch binding that the member at index signs. challenge is that of the commitment.
func (manifest *BatchManifest) ComputeBinding(domain wire.Domain, challenge wire.Digest, index int) wire.Digest {
	binding := ComputeBatchBinding(domain, challenge, manifest.Countersignatures[index].Fingerprint)
	if manifest.Layers == nil {
		return binding
	}
	return manifest.Layers.Statements[index].ExtendBinding(domain, challenge, binding)
}

// ComputeDigest returns the subject of the batch's acknowledgements. It covers the fingerprints.
func (manifest *BatchManifest) ComputeDigest(domain wire.Domain) wire.Digest {
	return domain.Hash("manifest", manifest)
}

// SumFingerprints returns the fingerprint of the sum of the members' updates. All fingerprints must be well formed.
func (manifest *BatchManifest) SumFingerprints() []uint32 {
	sum := manifest.Countersignatures[0].GetFingerprint()
	for _, countersignature := range manifest.Countersignatures[1:] {
		field.AddVector(sum, countersignature.GetFingerprint())
	}
	return sum
}

// GetCumulativeFingerprint returns the fingerprint that the batch's shards must match.
func (manifest *BatchManifest) GetCumulativeFingerprint() []uint32 {
	if manifest.Commitment.HasParent() {
		return decodeFingerprint(manifest.CumulativeFingerprint)
	}
	return manifest.SumFingerprints()
}

// ShardDelivery is the header of wire.KindShardDelivery, whose body is the receiver's shard.
//
// A gateway may split it, so that the shard crosses the link while the members countersign: a draft has only Round,
// Manifest.Commitment.Root and the body, and the whole header follows without a body.
type ShardDelivery struct {
	Round    uint64
	Manifest BatchManifest
	Proof    merkle.Proof
	// Evidence is needed for an acknowledgement of Manifest.Layers. It may be nil once the batch is finalized.
	Evidence *layerproof.BatchEvidence `cbor:",omitempty"`
	// FragmentDigests, if not empty, replaces the body. It announces the shard's fragments, which relays send.
	FragmentDigests []wire.Digest `cbor:",omitempty"`
}

// IsDraft reports whether the manifest is in another message.
func (delivery *ShardDelivery) IsDraft() bool { return len(delivery.Manifest.Commitment.Members) == 0 }

// BatchCertificate proves that enough shards of a batch are stored to rebuild it.
type BatchCertificate struct {
	Manifest         BatchManifest
	Acknowledgements []Acknowledgement
}

// ShardReference is the header of wire.KindShardRequest and, with Proof, of wire.KindShardResponse, whose body is
// the sender's shard of a finalized batch.
type ShardReference struct {
	Round uint64
	Batch wire.Digest
	Proof merkle.Proof `cbor:",omitempty"`
}

// MaxStripeCount weighs the announcements of stripes against the duplicated work at the end, which is one or two
// stripes. With the most validators, a stripe is still smaller than a shard.
const MaxStripeCount = 64

// CountStripes returns into how many ranges of columns the validators divide a sum of vectorLength elements, if
// none has a slow link.
func CountStripes(vectorLength int) int {
	const minStripeLength = 4096
	return min(MaxStripeCount, (vectorLength+minStripeLength-1)/minStripeLength)
}

// StripeRange is the stripes [First, End). A position beyond the last stripe continues at the first.
type StripeRange struct {
	_          struct{} `cbor:",toarray"`
	First, End int
}

// ShardSumReference is the header of wire.KindShardSumRequest and of wire.KindShardSum, whose body is the columns of
// Stripes in the sum of the sender's shards of the heads after the round's first BatchCount batches. A request is for
// the last sum. With empty Stripes, it says only that the sender needs that sum's announcement.
type ShardSumReference struct {
	Round      uint64
	BatchCount int `cbor:",omitempty"`
	Stripes    StripeRange
}

// ShardSumDigest is the header of wire.KindShardSumDigest. It states the digest of each stripe of the sender's sum.
type ShardSumDigest struct {
	Round      uint64
	BatchCount int
	Digests    []wire.Digest
}

// StripeReference is the header of wire.KindStripeDigest, which states that the sender has itself unmasked that
// stripe. In wire.KindStripeRequest and wire.KindStripe, whose body is the packed stripe, Digest is zero.
type StripeReference struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Index  int
	Digest wire.Digest
}

package round

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// Batch is an accepted batch. It is immutable.
type Batch struct {
	Digest      wire.Digest
	Certificate *protocol.BatchCertificate
}

// GetCommitment returns the commitment of the batch.
func (batch *Batch) GetCommitment() *protocol.BatchCommitment {
	return &batch.Certificate.Manifest.Commitment
}

// IsSignedBy reports whether the certificate has the acknowledgement of validator.
func (batch *Batch) IsSignedBy(validator identity.ValidatorIndex) bool {
	return slices.ContainsFunc(batch.Certificate.Acknowledgements, func(acknowledgement protocol.Acknowledgement) bool {
		return acknowledgement.Attestation.Signer == validator
	})
}

// creditBatch credits every member of a batch or none, because a shard holds only their sum.
func (state *State) creditBatch(certificate *protocol.BatchCertificate) {
	state.decideBatch(&Batch{Digest: certificate.Manifest.ComputeDigest(state.Domain), Certificate: certificate})
}

func (state *State) hasCreditedMember(commitment *protocol.BatchCommitment) bool {
	return slices.ContainsFunc(commitment.Members, func(member protocol.BatchMember) bool {
		_, isCredited := state.FindCredit(member.Workstation)
		return isCredited
	})
}

func (state *State) creditMembers(manifest *protocol.BatchManifest) {
	members := manifest.Commitment.Members
	challenge := manifest.Commitment.ComputeChallenge(state.Domain)
	for position, member := range members {
		workstation := &state.Membership.Workstations[member.Workstation]
		countersignature := &manifest.Countersignatures[position]
		sampleCount := state.CheckIns[member.Workstation].SampleCount
		state.completedCounts[state.getHospital(member.Workstation)]++
		state.creditedSampleCount += uint64(sampleCount)
		state.creditIndexes[member.Workstation] = state.appendEntry(auditlog.Contribution{
			Header:       state.newHeader(auditlog.TypeContribution),
			Workstation:  workstation.Name,
			Hospital:     workstation.Hospital,
			SampleCount:  sampleCount,
			UpdateDigest: member.UpdateDigest,
			BatchBinding: manifest.ComputeBinding(state.Domain, challenge, position),
			Signature:    countersignature.Signature,
			IsClipped:    manifest.ClippedMembers.IsSet(position),
			Weight:       state.getAdjustedWeight(member.Workstation),

			HospitalRosterCount: state.countNoiseShares(member.Workstation),

			Study:         state.Study.GetID(),
			TrainerDigest: manifest.GetProvenance(position).Trainer,
			DataVersion:   manifest.GetProvenance(position).DataVersion,
		})
	}
}

// getHospital returns the hospital of workstation, which must be eligible.
func (context *Context) getHospital(workstation uint32) identity.HospitalIndex {
	return identity.HospitalIndex(context.Directory.GetEligibleHospital(workstation))
}

// CheckBatchMembers requires a countersignature for each member, and distinct members on roster that are all of the
// gateway's own hospital or all remote.
func (context *Context) CheckBatchMembers(roster *Roster, manifest *protocol.BatchManifest) error {
	// The setting max_batch_size does not bind a gateway's last batch.
	const limit = membership.MaxBatchSize
	commitment := &manifest.Commitment
	members := commitment.Members
	if len(members) == 0 || len(members) > limit || len(manifest.Countersignatures) != len(members) {
		return fmt.Errorf("batch has %d members and %d countersignatures, expected 1 to %d of each",
			len(members), len(manifest.Countersignatures), limit)
	}
	hasLayers := manifest.Layers != nil
	if hasLayers != roster.HasTwoLayers() || hasLayers && len(manifest.Layers.Statements) != len(members) {
		return fmt.Errorf("the layer statements do not fit %d members with %d mask layers",
			len(members), roster.MaskLayerCount)
	}
	if len(manifest.ClippedMembers) > len(protocol.NewBitmap(len(members))) {
		return fmt.Errorf("ClippedMembers has %d bytes for %d members", len(manifest.ClippedMembers), len(members))
	}
	if count := len(manifest.Provenances); count != 0 && count != len(members) {
		return fmt.Errorf("batch has %d provenances, expected 0 or %d", count, len(members))
	}
	if err := manifest.ValidateReport(); err != nil {
		return err
	}
	fingerprintBytes := 0
	if manifest.Commitment.HasParent() {
		fingerprintBytes = field.ElementSize * context.Layout.GetFingerprintLength()
	}
	if len(manifest.CumulativeFingerprint) != fingerprintBytes {
		return fmt.Errorf("CumulativeFingerprint has %d bytes, expected %d",
			len(manifest.CumulativeFingerprint), fingerprintBytes)
	}
	for index, member := range members {
		position, isFound := roster.FindPosition(member.Workstation)
		if !isFound || commitment.Gateway.GetBundleHospital(roster.Members[position].Hospital) != commitment.Hospital {
			return fmt.Errorf("workstation %d is not on the roster for hospital %d",
				member.Workstation, commitment.Hospital)
		}
		if index > 0 && member.Workstation <= members[index-1].Workstation {
			return fmt.Errorf("workstation %d is repeated or out of order", member.Workstation)
		}
	}
	return nil
}

// FindInvalidCountersignatures returns the indexes of the members of manifest whose fingerprint is malformed or
// whose signature does not verify. manifest has passed CheckBatchMembers.
func (context *Context) FindInvalidCountersignatures(roster *Roster, manifest *protocol.BatchManifest) []int {
	challenge := manifest.Commitment.ComputeChallenge(context.Domain)
	claims := make([]identity.Claim, len(manifest.Countersignatures))
	var malformed []int
	for index, member := range manifest.Commitment.Members {
		countersignature := &manifest.Countersignatures[index]
		if len(countersignature.Fingerprint) != 4*context.Layout.GetFingerprintLength() ||
			!field.IsCanonical(countersignature.GetFingerprint()) {
			malformed = append(malformed, index)
		}
		sampleCount := roster.CheckIns[roster.positions[member.Workstation]].SampleCount
		binding := manifest.ComputeBinding(context.Domain, challenge, index)
		digest := protocol.ComputeContributionDigest(context.Domain, sampleCount, member.UpdateDigest, binding)
		digest = protocol.AddClippingFlag(context.Domain, digest, manifest.ClippedMembers.IsSet(index))
		digest = protocol.AddProvenance(context.Domain, digest, context.Study.GetID(), manifest.GetProvenance(index))
		claims[index] = identity.Claim{
			Key:       context.Membership.Workstations[member.Workstation].Key,
			Digest:    digest,
			Signature: countersignature.Signature,
		}
	}
	return append(malformed, identity.FindInvalidClaims(claims)...)
}

// CheckShard requires shard to be the one that manifest commits to at index, and to match its cumulative
// fingerprint. manifest has no invalid countersignature. A child that is not finalized also needs CheckShardIncrement.
func (context *Context) CheckShard(manifest *protocol.BatchManifest, index int, body, proof []byte) error {
	if expected := 4 * context.Layout.GetShardLength(); len(body) != expected {
		return fmt.Errorf("shard has %d bytes, expected %d", len(body), expected)
	}
	shard := field.AsVector[uint32](body)
	if err := context.Layout.VerifyShard(context.Domain, manifest.Commitment.Root, index, shard, proof); err != nil {
		return err
	}
	if !context.Layout.MatchesFingerprint(manifest.Commitment.ComputeChallenge(context.Domain), index, shard,
		manifest.GetCumulativeFingerprint()) {
		return fmt.Errorf("shard %d does not match the batch's fingerprint", index)
	}
	return nil
}

// CheckShardIncrement requires increment to be the shard of the sum of the members' updates. It is the difference of
// the shards at index of the batch and of its parent, which have both passed CheckShard.
func (context *Context) CheckShardIncrement(
	manifest *protocol.BatchManifest, index int, increment []uint32,
) error {
	challenge := manifest.Commitment.ComputeChallenge(context.Domain)
	isMatch := context.Layout.MatchesFingerprint(challenge, index, increment, manifest.SumFingerprints())
	if !isMatch {
		return fmt.Errorf("shard %d minus that of its parent does not match the members' fingerprints", index)
	}
	return nil
}

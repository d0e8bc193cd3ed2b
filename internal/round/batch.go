package round

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// Batch is an accepted batch. It is immutable.
type Batch struct {
	Digest      wire.Digest
	Certificate *protocol.BatchCertificate
}

// creditBatch credits every member of a batch, or none if one is already credited: a shard holds only their sum.
func (state *State) creditBatch(certificate *protocol.BatchCertificate) {
	manifest := &certificate.Manifest
	digest, members := manifest.ComputeDigest(state.Domain), manifest.Commitment.Members
	if state.verdicts[digest] != VerdictPending {
		return
	}
	if slices.ContainsFunc(members, func(member protocol.BatchMember) bool {
		_, isCredited := state.FindCredit(member.Workstation)
		return isCredited
	}) {
		state.verdicts[digest] = VerdictRejected
		return
	}
	state.verdicts[digest] = VerdictAccepted
	state.Batches = append(state.Batches, &Batch{Digest: digest, Certificate: certificate})
	state.completedCounts[manifest.Commitment.Hospital] += len(members)
	challenge := manifest.Commitment.ComputeChallenge(state.Domain)
	for position, member := range members {
		workstation := &state.Membership.Workstations[member.Workstation]
		countersignature := &manifest.Countersignatures[position]
		sampleCount := state.CheckIns[member.Workstation].SampleCount
		state.creditedSampleCount += uint64(sampleCount)
		state.creditIndexes[member.Workstation] = state.appendEntry(auditlog.Contribution{
			Header:       state.newHeader(auditlog.TypeContribution),
			Workstation:  workstation.Name,
			Hospital:     workstation.Hospital,
			SampleCount:  sampleCount,
			UpdateDigest: member.UpdateDigest,
			BatchBinding: protocol.ComputeBatchBinding(state.Domain, challenge, countersignature.Fingerprint),
			Signature:    countersignature.Signature,
		})
	}
}

// CheckBatchMembers requires a countersignature for each member, and distinct members of one hospital on roster.
func (context *Context) CheckBatchMembers(roster *Roster, manifest *protocol.BatchManifest) error {
	members, limit := manifest.Commitment.Members, context.Membership.Settings.MaxBatchSize
	if len(members) == 0 || len(members) > limit || len(manifest.Countersignatures) != len(members) {
		return fmt.Errorf("batch has %d members and %d countersignatures, expected 1 to %d of each",
			len(members), len(manifest.Countersignatures), limit)
	}
	for index, member := range members {
		position, isFound := roster.FindPosition(member.Workstation)
		if !isFound || roster.Members[position].Hospital != manifest.Commitment.Hospital {
			return fmt.Errorf("workstation %d is not on the roster for hospital %d",
				member.Workstation, manifest.Commitment.Hospital)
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
		binding := protocol.ComputeBatchBinding(context.Domain, challenge, countersignature.Fingerprint)
		claims[index] = identity.Claim{
			Key:       context.Membership.Workstations[member.Workstation].Key,
			Digest:    protocol.ComputeContributionDigest(context.Domain, sampleCount, member.UpdateDigest, binding),
			Signature: countersignature.Signature,
		}
	}
	return append(malformed, identity.FindInvalidClaims(claims)...)
}

// CheckShard requires shard to be the one that manifest commits to at index, and to encode the sum of its members'
// updates. manifest has no invalid countersignature.
func (context *Context) CheckShard(manifest *protocol.BatchManifest, index int, body, proof []byte) error {
	if expected := 4 * context.Layout.GetShardLength(); len(body) != expected {
		return fmt.Errorf("shard has %d bytes, expected %d", len(body), expected)
	}
	shard := field.AsVector[uint32](body)
	if err := context.Layout.VerifyShard(context.Domain, manifest.Commitment.Root, index, shard, proof); err != nil {
		return err
	}
	if !context.Layout.MatchesFingerprint(manifest.Commitment.ComputeChallenge(context.Domain), index, shard,
		manifest.SumFingerprints()) {
		return fmt.Errorf("shard %d does not match the members' fingerprints", index)
	}
	return nil
}

package migration

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxRemoteChainCount = 2
	firstStandbyIndex   = 256
)

type chainKey struct{ gateway, hospital uint16 }

func (key chainKey) isRemote() bool { return key.gateway%firstStandbyIndex != key.hospital }

// contributionEntry has the name of the update digest of one version. That digest may be zero.
type contributionEntry struct {
	auditlog.Header
	Workstation    string             `json:"workstation"`
	Hospital       string             `json:"hospital"`
	SampleCount    uint32             `json:"sample_count"`
	Version1Digest *wire.Digest       `json:"update_digest,omitempty"`
	Version2Digest *wire.Digest       `json:"declared_update_digest,omitempty"`
	BatchBinding   wire.Digest        `json:"batch_binding"`
	Signature      identity.Signature `json:"signature"`
}

// decideBatch records no rejection, because each reason for one holds until the round ends.
func (round *Round) decideBatch(manifest *batchManifest) {
	commitment := &manifest.Commitment
	key := chainKey{commitment.Gateway, commitment.Hospital}
	isCredited := func(member batchMember) bool { return round.credited[member.Workstation] }
	switch {
	case slices.ContainsFunc(commitment.Members, isCredited):
	case round.isVersion1():
		round.creditMembers(manifest)
	case commitment.Parent != round.heads[key]:
		round.earlyBatches[commitment.Parent] = append(round.earlyBatches[commitment.Parent], manifest)
	case !key.isRemote() || round.countOtherRemoteChains(key) < maxRemoteChainCount:
		digest := round.start.Domain.Hash("manifest", manifest)
		round.heads[key] = digest
		round.creditMembers(manifest)
		for _, child := range round.earlyBatches[digest] {
			round.decideBatch(child)
		}
	}
}

func (round *Round) countOtherRemoteChains(key chainKey) (count int) {
	for other := range round.heads {
		if other != key && other.gateway == key.gateway && other.isRemote() {
			count++
		}
	}
	return count
}

func (round *Round) creditMembers(manifest *batchManifest) {
	challenge := round.start.Domain.Hash("challenge", manifest.Commitment)
	for position, member := range manifest.Commitment.Members {
		countersignature := manifest.Countersignatures[position]
		workstation := round.members.Workstations[member.Workstation]
		round.credited[member.Workstation] = true
		entry := contributionEntry{
			Header:       round.newHeader(auditlog.TypeContribution),
			Workstation:  workstation.Name,
			Hospital:     workstation.Hospital,
			SampleCount:  round.checkIns[member.Workstation].SampleCount,
			BatchBinding: round.start.Domain.Hash("batch-binding", challenge, countersignature.Fingerprint),
			Signature:    countersignature.Signature,
		}
		if round.isVersion1() {
			entry.Version1Digest = &member.UpdateDigest
		} else {
			entry.Version2Digest = &member.UpdateDigest
		}
		round.appendEntry(entry)
	}
}

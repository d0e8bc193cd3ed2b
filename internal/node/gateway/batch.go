package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// draft is a committed batch that waits for its members' countersignatures. Only its times change.
type draft struct {
	commitment protocol.BatchCommitment
	challenge  wire.Digest
	updates    [][]uint32
	sum        []uint32
	shards     [][]uint32
	tree       *merkle.Tree
	// progressAt is the time of the latest countersignature or of the commitment.
	progressAt time.Time
	// firstSignedAt is zero before the first countersignature.
	firstSignedAt time.Time
}

// draftBatch sums and encodes the updates of sealed, then sends the commitment to its members.
func (gateway *Gateway) draftBatch(sealed *bundle) {
	context := gateway.State.Context
	batch := &draft{
		commitment: protocol.BatchCommitment{Gateway: uint16(gateway.Self), Hospital: uint16(sealed.hospital)},
	}
	for _, member := range sealed.members {
		batch.updates = append(batch.updates, member.upload.vector)
		batch.commitment.Members = append(batch.commitment.Members, protocol.BatchMember{
			Workstation: member.workstation, UpdateDigest: member.upload.digest,
		})
	}
	gateway.runWork(func() func() {
		batch.sum = make([]uint32, context.Layout.ParameterCount)
		field.SumVectors(batch.sum, batch.updates)
		batch.shards = context.Layout.Encode(batch.sum)
		batch.tree = dispersal.CommitShards(context.Domain, batch.shards)
		batch.commitment.Root = batch.tree.GetRoot()
		batch.challenge = batch.commitment.ComputeChallenge(context.Domain)
		return func() {
			sealed.draft, sealed.committedAt = batch, gateway.Host.Now()
			batch.progressAt = sealed.committedAt
		}
	})
}

// Countersign records the answer of member to challenge. reply gets the next commitment or a refusal, if any.
func (gateway *Gateway) Countersign(
	member *Member, challenge wire.Digest, countersignature *protocol.Countersignature, reply func(*protocol.Response),
) {
	if member.refusal != nil {
		reply(member.refusal)
		return
	}
	member.reply = reply
	// An answer to a dissolved draft only shows that the member waits for the next one.
	if sealed := member.bundle; sealed != nil && sealed.draft != nil && member.countersignature == nil {
		if sealed.draft.challenge == challenge {
			member.countersignature, sealed.draft.progressAt = countersignature, gateway.Host.Now()
			if sealed.draft.firstSignedAt.IsZero() {
				sealed.draft.firstSignedAt = sealed.draft.progressAt
			}
		}
	}
	gateway.RequestUpdate(0)
}

// updateDraft asks for the missing countersignatures, and rebuilds the batch without any member that has left.
func (gateway *Gateway) updateDraft(sealed *bundle) {
	batch, isComplete := sealed.draft, true
	expiresAt := gateway.computeDraftExpiry(sealed)
	remaining := expiresAt.Sub(gateway.Host.Now())
	for _, member := range sealed.members {
		// A member that disconnects is charged one failure, like one that times out, so it cannot rebuild batches
		// without limit.
		if member.countersignature == nil && (remaining <= 0 || member.refusal != nil) {
			timeout := expiresAt.Sub(sealed.committedAt).Round(time.Millisecond)
			gateway.blameMember(member, protocol.Refuse(protocol.RefusalUnavailable,
				"no countersignature arrived within %v", timeout))
		}
		if member.refusal != nil && (member.countersignature == nil || gateway.isFinalized(member)) {
			isComplete = false
		}
	}
	if !isComplete {
		gateway.dissolve(sealed)
		return
	}
	manifest := &protocol.BatchManifest{Commitment: batch.commitment}
	for _, member := range sealed.members {
		if member.countersignature == nil {
			member.respond(&protocol.Response{Commitment: &batch.commitment})
		} else {
			manifest.Countersignatures = append(manifest.Countersignatures, *member.countersignature)
		}
	}
	if len(manifest.Countersignatures) < len(sealed.members) {
		gateway.RequestUpdate(remaining)
		return
	}
	sealed.draft = nil
	gateway.deliverBatch(sealed, batch, manifest)
}

func (gateway *Gateway) deliverBatch(sealed *bundle, batch *draft, manifest *protocol.BatchManifest) {
	context, roster := gateway.State.Context, gateway.State.Roster
	gateway.runWork(func() func() {
		if invalid := batch.findInvalidMembers(context, roster, manifest); len(invalid) > 0 {
			return func() {
				for _, index := range invalid {
					gateway.blameMember(sealed.members[index],
						protocol.Refuse(protocol.RefusalInvalid, "the countersignature or its fingerprint is wrong"))
				}
				gateway.dissolve(sealed)
			}
		}
		outgoing := &delivery{
			subject:     manifest.ComputeDigest(context.Domain),
			probeKind:   wire.KindShardProbe,
			payloadKind: protocol.PayloadBatch,
			encodeCertificate: func(acknowledgements []protocol.Acknowledgement) []byte {
				return wire.Encode(protocol.BatchCertificate{Manifest: *manifest, Acknowledgements: acknowledgements})
			},
		}
		for index, shard := range batch.shards {
			part := protocol.ShardDelivery{
				Round: context.Domain.Round, Manifest: *manifest, Proof: batch.tree.ProveLeaf(index),
			}
			outgoing.recipients = append(outgoing.recipients, recipient{
				message: wire.NewMessage(wire.KindShardDelivery, part).WithBody(field.AsBytes(shard)),
			})
		}
		return func() { gateway.startDelivery(sealed, outgoing) }
	})
}

// findInvalidMembers checks the fingerprints against the sum, and one by one only on a mismatch.
func (batch *draft) findInvalidMembers(
	context *round.Context, roster *round.Roster, manifest *protocol.BatchManifest,
) []int {
	invalid := context.FindInvalidCountersignatures(roster, manifest)
	if len(invalid) > 0 || slices.Equal(context.Layout.FingerprintVector(batch.challenge, batch.sum),
		manifest.SumFingerprints()) {
		return invalid
	}
	for index, update := range batch.updates {
		if !slices.Equal(context.Layout.FingerprintVector(batch.challenge, update),
			manifest.Countersignatures[index].GetFingerprint()) {
			invalid = append(invalid, index)
		}
	}
	return invalid
}

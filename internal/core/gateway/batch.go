package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

// batch is a bundle of masked updates. The ledger credits all of its members or none.
type batch struct {
	*bundle
	sealer *sealer
	// commitment and sum, the cumulative one, are set from bundleCountersigning on, and digest from bundleDelivering
	// on.
	commitment *protocol.BatchCommitment
	sum        []uint32
	digest     wire.Digest
	// uploads is set until bundleDelivering. It keeps the files of dropped members open while a worker may read them.
	uploads []*Upload
	// draft is set in bundleCountersigning.
	draft *draft
	// countersignatures and evidence are parallel to members. An element is nil until its member has answered.
	countersignatures []*protocol.Countersignature
	evidence          []*layerproof.Evidence
	clippedMembers    protocol.Bitmap
	// committedAt is when the members got the commitment. progressAt is that or the latest countersignature's time.
	committedAt, progressAt time.Time
	// firstSignedAt is zero before the first countersignature.
	firstSignedAt time.Time
}

func newBatch(sealer *sealer, sealed *bundle) content {
	sealed.state = bundleSumming
	if last := sealer.bundles.findLastBatch(sealed.hospital); last != nil {
		sealed.parent = last.bundle
	}
	countersignatures := make([]*protocol.Countersignature, len(sealed.members))
	evidence := make([]*layerproof.Evidence, len(sealed.members))
	return &batch{bundle: sealed, sealer: sealer, countersignatures: countersignatures, evidence: evidence}
}

func getBatch(sealed *bundle) *batch { return sealed.content.(*batch) }

func (batch *batch) startPreparation() {
	sealer := batch.sealer
	commitment := protocol.BatchCommitment{Gateway: sealer.Index, Hospital: batch.hospital}
	var parentSum []uint32
	if batch.parent != nil {
		commitment.Parent = getBatch(batch.parent).digest
		parentSum = getBatch(batch.parent).sum
	}
	var updates []*maskedUpdate
	for _, member := range batch.members {
		update := member.upload.update
		updates = append(updates, update)
		batch.uploads = append(batch.uploads, member.upload)
		entry := protocol.BatchMember{Workstation: member.workstation, UpdateDigest: update.digest}
		commitment.Members = append(commitment.Members, entry)
	}
	// The worker reads the running sum, so later updates start another.
	sealer.storage.sealRunningSum(batch.hospital, updates)
	sealer.runWork(func() func() {
		sum, err := sumUpdates(sealer.Round.Layout, parentSum, updates)
		if err != nil {
			return func() { batch.handleSpoolFailure(err) }
		}
		encoded := newDraft(sealer.Round, commitment, sum)
		encoded.setTerms(sealer.Round, sealer.Roster, parentSum, updates)
		return func() {
			batch.setState(bundleCountersigning)
			batch.draft = encoded
			batch.commitment = encoded.commitment
			batch.sum = encoded.sum
			batch.committedAt = sealer.Host.Now()
			batch.progressAt = batch.committedAt
			sealer.deliverer.startDraftDelivery(batch.bundle, encoded)
			// The gateway projects the sum while the members project their updates, so the manifest waits only once.
			sealer.runWork(func() func() {
				encoded.getProjections()
				return func() {}
			})
		}
	})
}

// recordCountersignature records the protocol.Countersign request of member, which then waits for the next commitment.
func (gateway *Gateway) recordCountersignature(member *Member, request *protocol.Request) {
	gateway.RequestUpdate(0)
	// An answer to a discarded draft only shows that the member waits for the next one.
	if member.state != memberSealed || member.bundle.state != bundleCountersigning {
		gateway.members.recordResponse(member)
		return
	}
	batch := getBatch(member.bundle)
	// A wrong answer to this draft must not make the member count as computing again.
	if batch.draft.challenge == *request.Digest || member.askedAt.Before(batch.committedAt) {
		gateway.members.recordResponse(member)
	}
	position := slices.Index(batch.members, member)
	if batch.draft.challenge != *request.Digest || batch.countersignatures[position] != nil {
		return
	}
	batch.countersignatures[position] = request.Countersignature
	batch.evidence[position] = request.Evidence
	if request.IsClipped {
		if batch.clippedMembers == nil {
			batch.clippedMembers = protocol.NewBitmap(len(batch.members))
		}
		batch.clippedMembers.Set(position)
	}
	batch.progressAt = gateway.Host.Now()
	if batch.firstSignedAt.IsZero() {
		batch.firstSignedAt = batch.progressAt
	}
}

// updatePreparation asks for the missing countersignatures, and discards the batch if one of them will not come.
func (batch *batch) updatePreparation() {
	if batch.state != bundleCountersigning {
		return
	}
	sealer := batch.sealer
	expiresAt := getLater(batch.computeExpiry(), batch.computeOverloadExpiry())
	batch.blameUnresponsiveMembers(expiresAt)
	switch {
	case batch.hasUnusableMember():
		sealer.bundles.endBundle(batch.bundle)
	case slices.Contains(batch.countersignatures, nil):
		for position, member := range batch.members {
			if batch.countersignatures[position] == nil {
				member.recordRequest(sealer.Host.Now())
				member.respond(&protocol.Response{Commitment: batch.commitment})
			}
		}
		sealer.RequestUpdate(expiresAt.Sub(sealer.Host.Now()))
	default:
		batch.startAssembly()
	}
}

func (batch *batch) blameUnresponsiveMembers(expiresAt time.Time) {
	isExpired := !batch.sealer.Host.Now().Before(expiresAt)
	for position, member := range batch.members {
		switch {
		case batch.countersignatures[position] != nil:
		case isExpired && batch.sealer.members.canSuspend(member):
			batch.sealer.members.suspendMember(batch.bundle, member)
		case isExpired || member.state == memberDropped:
			// A member that disconnects is charged one failure, like one that times out, so it cannot rebuild batches
			// without limit.
			timeout := expiresAt.Sub(batch.committedAt).Round(time.Millisecond)
			refusal := refuseAsUnavailable("no countersignature arrived within %v", timeout)
			batch.sealer.members.blameMember(batch.bundle, member, refusal)
		}
	}
}

// hasUnusableMember reports whether a member has left without countersigning, or is credited through another gateway.
func (batch *batch) hasUnusableMember() bool {
	for position, member := range batch.members {
		isSigned := batch.countersignatures[position] != nil
		if member.state != memberSealed && (!isSigned || batch.sealer.isFinalized(member)) {
			return true
		}
	}
	return false
}

func (batch *batch) startAssembly() {
	sealer := batch.sealer
	encoded := batch.draft
	batch.setState(bundleAssembling)
	batch.draft = nil
	manifest := &protocol.BatchManifest{Commitment: *encoded.commitment, ClippedMembers: batch.clippedMembers}
	for _, countersignature := range batch.countersignatures {
		manifest.Countersignatures = append(manifest.Countersignatures, *countersignature)
	}
	reports := batch.listNormReports()
	sealer.runWork(func() func() {
		manifest.NormLevels = sealer.Round.Study.Manifest.ComputeMedianLevels(reports)
		manifest.CumulativeFingerprint = encoded.getProjections().cumulativeFingerprint
		evidence, positions, err := encoded.collectEvidence(sealer.Round, sealer.Roster, manifest, batch.evidence)
		if err == nil && len(positions) == 0 {
			positions, err = encoded.findInvalidMembers(sealer.Round, sealer.Roster, manifest)
		}
		if err != nil {
			return func() { batch.handleSpoolFailure(err) }
		}
		if len(positions) > 0 {
			return func() { batch.rejectCountersignatures(positions) }
		}
		outgoing := encoded.assembleDelivery(sealer.Round, manifest, evidence)
		return func() {
			batch.digest = outgoing.subject
			batch.uploads = nil
			sealer.deliverer.startDelivery(batch.bundle, outgoing)
		}
	})
}

// handleSpoolFailure makes the members upload again, here or elsewhere, and charges none of them a failure.
func (batch *batch) handleSpoolFailure(cause error) {
	batch.sealer.members.dropMembers(batch.bundle, refuseAsSpoolFailure(cause))
	batch.sealer.bundles.endBundle(batch.bundle)
}

func (batch *batch) rejectCountersignatures(positions []int) {
	refusal := protocol.Refuse(protocol.RefusalInvalid, "the countersignature or its fingerprint is wrong")
	for _, position := range positions {
		batch.sealer.members.blameMember(batch.bundle, batch.members[position], refusal)
	}
	batch.sealer.bundles.endBundle(batch.bundle)
}

func (batch *batch) updateCertificate(acknowledgements []protocol.Acknowledgement) {
	if len(batch.delivery.payloads) == 0 {
		batch.sealer.certifier.submitCertificate(batch.bundle, acknowledgements)
	}
}

func (*batch) updateAccepted() (isComplete bool) { return true }

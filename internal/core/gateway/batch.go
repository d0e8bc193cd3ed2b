package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

// batch is a bundle of masked updates. The ledger credits all of its submissions or none.
type batch struct {
	*bundle
	sealer *sealer
	// commitment and sum, the cumulative one, are set from bundleCountersigning on, and digest from bundleDelivering
	// on.
	commitment *protocol.BatchCommitment
	sum        []uint32
	digest     wire.Digest
	// uploads is set until bundleDelivering. It keeps the files of dropped submissions open while a worker may read
	// them.
	uploads []*Upload
	// draft is set in bundleCountersigning.
	draft *draft
	// countersignatures and evidence are parallel to submissions. An element is nil until its submission has answered.
	countersignatures  []*protocol.Countersignature
	evidence           []*layerproof.Evidence
	clippedSubmissions protocol.Bitmap
	provenances        []protocol.Provenance
	// committedAt is when the submissions got the commitment. progressAt is that or the latest countersignature's time.
	committedAt, progressAt time.Time
	// firstSignedAt is zero before the first countersignature.
	firstSignedAt time.Time
	// sentAt is set by recordSentTime.
	sealedAt, sentAt time.Time
	// hasUnresponsiveMember is set once a submission has failed to countersign a replacement.
	hasUnresponsiveMember bool
}

func newBatch(sealer *sealer, sealed *bundle) content {
	sealed.state = bundleSumming
	if sealed.replaced != nil {
		sealed.parent = sealed.replaced.parent
	} else if last := sealer.bundles.findLastBatch(sealed.hospital); last != nil {
		sealed.parent = last.bundle
	}
	countersignatures := make([]*protocol.Countersignature, len(sealed.submissions))
	evidence := make([]*layerproof.Evidence, len(sealed.submissions))
	return &batch{
		bundle: sealed, sealer: sealer, countersignatures: countersignatures, evidence: evidence,
		sealedAt: sealer.Host.Now(),
	}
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
	for _, submission := range batch.submissions {
		update := submission.upload.update
		updates = append(updates, update)
		batch.uploads = append(batch.uploads, submission.upload)
		entry := protocol.BatchMember{Workstation: submission.workstation, UpdateDigest: update.digest}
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
			// The gateway projects the sum while the submissions project their updates, so the manifest waits only
			// once.
			sealer.runWork(func() func() {
				encoded.getProjections()
				return func() {}
			})
		}
	})
}

// recordCountersignature records the protocol.Countersign request of submission, which then waits for the next
// commitment.
func (gateway *Gateway) recordCountersignature(submission *Submission, request *protocol.Request) {
	gateway.RequestUpdate(0)
	// An answer to a discarded draft only shows that the submission waits for the next one.
	if submission.state != submissionSealed || submission.bundle.state != bundleCountersigning {
		gateway.submissions.recordResponse(submission)
		return
	}
	batch := getBatch(submission.bundle)
	// A wrong answer to this draft must not make the submission count as computing again.
	if batch.draft.challenge == *request.Digest || submission.askedAt.Before(batch.committedAt) {
		gateway.submissions.recordResponse(submission)
	}
	position := slices.Index(batch.submissions, submission)
	if batch.draft.challenge != *request.Digest || batch.countersignatures[position] != nil {
		return
	}
	batch.countersignatures[position] = request.Countersignature
	batch.evidence[position] = request.Evidence
	if request.IsClipped {
		if batch.clippedSubmissions == nil {
			batch.clippedSubmissions = protocol.NewBitmap(len(batch.submissions))
		}
		batch.clippedSubmissions.Set(position)
	}
	if request.Provenance != (protocol.Provenance{}) {
		if batch.provenances == nil {
			batch.provenances = make([]protocol.Provenance, len(batch.submissions))
		}
		batch.provenances[position] = request.Provenance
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
	if batch.abandonReplacement(expiresAt) {
		return
	}
	batch.blameUnresponsiveSubmissions(expiresAt)
	switch {
	case batch.hasUnusableSubmission():
		sealer.bundles.endBundle(batch.bundle)
	case slices.Contains(batch.countersignatures, nil):
		for position, submission := range batch.submissions {
			if batch.countersignatures[position] == nil {
				submission.recordRequest(sealer.Host.Now())
				submission.respond(&protocol.Response{Commitment: batch.commitment})
			}
		}
		sealer.RequestUpdate(expiresAt.Sub(sealer.Host.Now()))
	default:
		batch.startAssembly()
	}
}

func (batch *batch) blameUnresponsiveSubmissions(expiresAt time.Time) {
	isExpired := !batch.sealer.Host.Now().Before(expiresAt)
	for position, submission := range batch.submissions {
		switch {
		case batch.countersignatures[position] != nil:
		case isExpired && batch.sealer.submissions.canSuspend(submission):
			batch.sealer.submissions.suspendSubmission(batch.bundle, submission)
		case isExpired || submission.state == submissionDropped:
			// A submission that disconnects is charged one failure, like one that times out, so it cannot rebuild
			// batches without limit.
			timeout := expiresAt.Sub(batch.committedAt).Round(time.Millisecond)
			refusal := refuseAsUnavailable("no countersignature arrived within %v", timeout)
			batch.sealer.submissions.rejectSubmission(batch.bundle, submission, refusal)
		}
	}
}

// hasUnusableSubmission reports whether a submission has left without countersigning, or is credited through another
// gateway.
func (batch *batch) hasUnusableSubmission() bool {
	for position, submission := range batch.submissions {
		isSigned := batch.countersignatures[position] != nil
		if submission.state != submissionSealed && (!isSigned || batch.sealer.isFinalized(submission)) {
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
	manifest := &protocol.BatchManifest{
		Commitment: *encoded.commitment, ClippedMembers: batch.clippedSubmissions, Provenances: batch.provenances,
	}
	for _, countersignature := range batch.countersignatures {
		manifest.Countersignatures = append(manifest.Countersignatures, *countersignature)
	}
	reports := batch.listNormReports()
	isRelayed := batch.draftDisperser == nil && sealer.Relays.IsUseful()
	sealer.runWork(func() func() {
		manifest.NormLevels = sealer.Round.Study.Manifest.ComputeMedianLevels(reports)
		manifest.TensorFormats = sealer.Round.Study.Manifest.ComputeMedianFormats(reports)
		manifest.CumulativeFingerprint = encoded.getProjections().cumulativeFingerprint
		evidence, positions, err := encoded.collectEvidence(sealer.Round, sealer.Roster, manifest, batch.evidence)
		if err == nil && len(positions) == 0 {
			positions, err = encoded.findInvalidSubmissions(sealer.Round, sealer.Roster, manifest)
		}
		if err != nil {
			return func() { batch.handleSpoolFailure(err) }
		}
		if len(positions) > 0 {
			return func() { batch.rejectCountersignatures(positions) }
		}
		var fragmentDigests [][]wire.Digest
		if isRelayed {
			fragmentDigests = sealer.Relays.HashFragments(encoded.shards)
		}
		outgoing := encoded.assembleDelivery(sealer.Round, manifest, evidence, fragmentDigests)
		return func() {
			if batch.isReplacedBatchComplete() {
				sealer.bundles.endBundle(batch.bundle)
				return
			}
			batch.cancelReplacedBatch()
			batch.digest = outgoing.subject
			batch.uploads = nil
			sealer.deliverer.startDelivery(batch.bundle, outgoing)
		}
	})
}

// handleSpoolFailure makes the submissions upload again, here or elsewhere, and charges none of them a failure.
func (batch *batch) handleSpoolFailure(cause error) {
	batch.sealer.submissions.dropSubmissions(batch.bundle, refuseAsSpoolFailure(cause))
	batch.sealer.bundles.endBundle(batch.bundle)
}

func (batch *batch) rejectCountersignatures(positions []int) {
	refusal := protocol.Refuse(protocol.RefusalInvalid, "the countersignature or its fingerprint is wrong")
	for _, position := range positions {
		batch.sealer.submissions.rejectSubmission(batch.bundle, batch.submissions[position], refusal)
	}
	batch.sealer.bundles.endBundle(batch.bundle)
}

func (batch *batch) updateCertificate(acknowledgements []protocol.Acknowledgement) {
	if len(batch.delivery.payloads) == 0 {
		batch.sealer.certifier.submitCertificate(batch.bundle, acknowledgements)
	}
}

func (*batch) updateAccepted() (isComplete bool) { return true }

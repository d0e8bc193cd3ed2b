package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// undecidedTimeout is how long a group with an admitted check-in waits for the acknowledgements that decide the
	// rest.
	undecidedTimeout = 300 * time.Millisecond
	// refusalTimeout is how long a delivery that validators refuse is retried: they may lag behind the ledger.
	refusalTimeout = 3 * time.Second
	// maxCertificatesPerGroup allows a second certificate, for the check-ins that the first left undecided.
	maxCertificatesPerGroup = 2
	// A validator that spends its ledger quota gets no notice, share or vote ordered in that round. So the certificates
	// of a phase stop at maxCertificateCount, and those for guests also at maxGuestBytes.
	maxCertificateCount = mempool.QuotaPayloadCount * 3 / 8
	maxGuestBytes       = mempool.QuotaBodyBytes / 6
)

// listAnswers returns the acknowledgements that are not known to be forged, and the reasons of the refusals.
func (outgoing *delivery) listAnswers() (acknowledgements []protocol.Acknowledgement, refusals []string) {
	for _, target := range outgoing.recipients {
		if target.acknowledgement != nil && !target.isForged {
			acknowledgements = append(acknowledgements, *target.acknowledgement)
		} else if target.refusal != "" {
			refusals = append(refusals, target.refusal)
		}
	}
	return acknowledgements, refusals
}

// certify submits the certificate once a quorum's acknowledgements verify, and gives up if none can be had.
func (gateway *Gateway) certify(sealed *bundle) {
	outgoing, quorum := sealed.delivery, gateway.State.Committee.GetQuorum()
	acknowledgements, refusals := outgoing.listAnswers()
	switch {
	case len(outgoing.recipients)-len(refusals) < quorum &&
		gateway.Host.Now().Sub(outgoing.startedAt) > gateway.TimeoutFactor.Scale(refusalTimeout):
		gateway.abandonBundle(sealed, protocol.Refuse(protocol.RefusalUnavailable,
			"%d validators refused the gateway's delivery: %s", len(refusals), refusals[0]))
	case len(acknowledgements) >= quorum &&
		(gateway.phase != protocol.PhaseCheckIn || gateway.isGroupDecided(sealed, acknowledgements)):
		gateway.submitCertificate(sealed, acknowledgements)
	}
}

// abandonBundle refuses the members of sealed, and all later ones of its budget.
func (gateway *Gateway) abandonBundle(sealed *bundle, refusal *protocol.Response) {
	gateway.isExhausted[gateway.getAccount(sealed.hospital)] = true
	for _, member := range sealed.members {
		gateway.dropMember(member, refusal)
	}
	gateway.dissolve(sealed)
}

// submitCertificate submits acknowledgements if all are verified, and otherwise starts their verification.
func (gateway *Gateway) submitCertificate(sealed *bundle, acknowledgements []protocol.Acknowledgement) {
	outgoing, isGuest := sealed.delivery, sealed.hospital != gateway.Self
	if gateway.certificateCount >= maxCertificateCount || isGuest && gateway.guestBytes >= maxGuestBytes {
		gateway.abandonBundle(sealed, gateway.refuseAsExhausted())
		return
	}
	if !gateway.verifyAcknowledgements(outgoing) {
		return
	}
	certificate := outgoing.encodeCertificate(acknowledgements)
	if gateway.certificateCount++; isGuest {
		gateway.guestBytes += len(certificate)
	}
	outgoing.payloads = append(outgoing.payloads, gateway.Ledger.Submit(outgoing.payloadKind, certificate))
}

// countOpenCheckIns returns how many of the waiting members of sealed a quorum of acknowledgements accepts, and how
// many the missing acknowledgements may still decide.
func (gateway *Gateway) countOpenCheckIns(
	sealed *bundle, acknowledgements []protocol.Acknowledgement,
) (acceptedCount, undecidedCount int) {
	quorum, missingCount := gateway.State.Committee.GetQuorum(), len(sealed.delivery.recipients)-len(acknowledgements)
	for position, member := range sealed.members {
		switch count := protocol.CountAcceptances(acknowledgements, position); {
		case gateway.isFinalized(member):
		case count >= quorum:
			acceptedCount++
		case count+missingCount >= quorum:
			undecidedCount++
		}
	}
	return acceptedCount, undecidedCount
}

// isGroupDecided reports whether waiting for more acknowledgements is no longer worth it. Faulty validators may
// acknowledge a group and reject its check-ins, and a workstation may have sent valid shares to some validators only.
func (gateway *Gateway) isGroupDecided(sealed *bundle, acknowledgements []protocol.Acknowledgement) bool {
	outgoing, now := sealed.delivery, gateway.Host.Now()
	acceptedCount, undecidedCount := gateway.countOpenCheckIns(sealed, acknowledgements)
	if undecidedCount == 0 || acceptedCount == 0 {
		return undecidedCount == 0
	}
	if outgoing.certifiableAt.IsZero() {
		outgoing.certifiableAt = now
		gateway.RequestUpdate(gateway.TimeoutFactor.Scale(undecidedTimeout))
	}
	return now.Sub(outgoing.certifiableAt) >= gateway.TimeoutFactor.Scale(undecidedTimeout)
}

// settleGroup reports whether nothing more can be admitted from a group with a finalized certificate. That one may
// rest on faulty validators that answered first and rejected valid check-ins, or be a faulty validator's copy with its
// own rejection in it.
func (gateway *Gateway) settleGroup(sealed *bundle) bool {
	outgoing := sealed.delivery
	acknowledgements, _ := outgoing.listAnswers()
	switch acceptedCount, undecidedCount := gateway.countOpenCheckIns(sealed, acknowledgements); {
	case acceptedCount+undecidedCount == 0:
		return true
	case outgoing.isVerifying || slices.ContainsFunc(outgoing.payloads, gateway.Ledger.IsPending):
	case len(outgoing.payloads) == maxCertificatesPerGroup:
		return true
	case acceptedCount > 0 && (undecidedCount == 0 || gateway.Timer.IsDue()):
		gateway.submitCertificate(sealed, acknowledgements)
	}
	return false
}

// verifyAcknowledgements reports whether all acknowledgements are verified. If not, it verifies the rest in one batch.
func (gateway *Gateway) verifyAcknowledgements(outgoing *delivery) bool {
	var indexes []int
	var claims []identity.Claim
	for index, target := range outgoing.recipients {
		if target.acknowledgement != nil && !target.isVerified {
			digest := protocol.ComputeAcknowledgementDigest(gateway.State.Domain, outgoing.subject,
				target.acknowledgement.Accepted)
			indexes = append(indexes, index)
			claims = append(claims, identity.Claim{
				Key:       gateway.State.Committee.Keys[index],
				Digest:    digest,
				Signature: target.acknowledgement.Attestation.Signature,
			})
		}
	}
	if len(claims) == 0 {
		return true
	}
	outgoing.isVerifying = true
	gateway.runWork(func() func() {
		invalid := identity.FindInvalidClaims(claims)
		return func() {
			outgoing.isVerifying = false
			for position, index := range indexes {
				outgoing.recipients[index].isVerified, outgoing.recipients[index].isForged = true,
					slices.Contains(invalid, position)
			}
		}
	})
	return false
}

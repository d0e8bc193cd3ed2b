package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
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

// certifyBundle submits the certificate once a quorum's acknowledgements verify, and gives up if none can be had.
func (gateway *Gateway) certifyBundle(sealed *bundle) {
	outgoing := sealed.delivery
	quorum := gateway.Round.Committee.GetQuorum()
	acknowledgements, refusals := outgoing.listAnswers()
	isRefused := len(outgoing.recipients)-len(refusals) < quorum
	switch {
	case isRefused && gateway.Host.Now().Sub(outgoing.startedAt) > gateway.TimeoutFactor.Scale(responseTimeout):
		refusal := refuseAsUnavailable("%d validators refused the gateway's delivery: %s", len(refusals), refusals[0])
		gateway.abandonBundle(sealed, refusal)
	case len(acknowledgements) >= quorum:
		sealed.content.updateCertificate(acknowledgements)
	}
}

// abandonBundle refuses the members of sealed, and all later ones of its budget.
func (gateway *Gateway) abandonBundle(sealed *bundle, refusal *protocol.Response) {
	gateway.isExhausted[gateway.getAccount(sealed.hospital)] = true
	gateway.dropMembers(sealed, refusal)
	gateway.endBundle(sealed)
}

// submitCertificate submits acknowledgements if all are verified, and otherwise starts their verification.
// It abandons sealed if the ledger quota is spent.
func (gateway *Gateway) submitCertificate(sealed *bundle, acknowledgements []protocol.Acknowledgement) {
	outgoing := sealed.delivery
	isGuest := gateway.isGuest(sealed.hospital)
	isSpent := gateway.certificateCount >= maxCertificateCount
	if isGuest {
		isSpent = gateway.guestCertificateCount >= maxGuestCertificateCount || gateway.guestBytes >= maxGuestBytes
	}
	if isSpent {
		gateway.abandonBundle(sealed, gateway.refuseAsExhausted())
		return
	}
	if indexes := outgoing.listUnverified(); len(indexes) > 0 {
		gateway.startVerification(outgoing, indexes)
		return
	}
	certificate := outgoing.encodeCertificate(acknowledgements)
	if isGuest {
		gateway.guestCertificateCount++
		gateway.guestBytes += len(certificate)
	} else {
		gateway.certificateCount++
	}
	outgoing.submitted = acknowledgements
	outgoing.payloads = append(outgoing.payloads, gateway.Ledger.Submit(outgoing.payloadKind, certificate))
}

// listUnverified returns the indexes of the validators whose acknowledgement has not been checked.
func (outgoing *delivery) listUnverified() []int {
	var indexes []int
	for index, target := range outgoing.recipients {
		if target.acknowledgement != nil && !target.isVerified {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// startVerification checks the acknowledgements of the validators with indexes, all at once.
func (gateway *Gateway) startVerification(outgoing *delivery, indexes []int) {
	domain := gateway.Round.Domain
	var claims []identity.Claim
	for _, index := range indexes {
		acknowledgement := outgoing.recipients[index].acknowledgement
		claims = append(claims, identity.Claim{
			Key:       gateway.Round.Committee.Keys[index],
			Digest:    protocol.ComputeAcknowledgementDigest(domain, outgoing.subject, acknowledgement.Accepted),
			Signature: acknowledgement.Attestation.Signature,
		})
	}
	outgoing.isVerifying = true
	gateway.runWork(func() func() {
		invalid := identity.FindInvalidClaims(claims)
		return func() {
			outgoing.isVerifying = false
			for position, index := range indexes {
				outgoing.recipients[index].isVerified = true
				outgoing.recipients[index].isForged = slices.Contains(invalid, position)
			}
		}
	})
}

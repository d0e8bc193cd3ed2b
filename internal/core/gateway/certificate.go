package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// certifier turns acknowledgements into certificates, within the ledger quota.
type certifier struct {
	*environment
	submissions *submissionList
	bundles     *bundleList
	slots       *slotCounter
	// The next fields are what the gateway has spent of that quota.
	certificateCounts map[Account]int
	remoteBytes       int
}

// listAnswers returns the acknowledgements that are not known to be forged, and the reasons of final refusals.
func (outgoing *delivery) listAnswers() (acknowledgements []protocol.Acknowledgement, refusals []string) {
	for _, target := range outgoing.recipients {
		if target.acknowledgement != nil && !target.isForged {
			acknowledgements = append(acknowledgements, *target.acknowledgement)
		} else if target.refusal != "" && !target.isRefusalTemporary {
			refusals = append(refusals, target.refusal)
		}
	}
	return acknowledgements, refusals
}

// certifyBundle submits the certificate once a quorum's acknowledgements verify, and gives up if none can be had.
func (certifier *certifier) certifyBundle(sealed *bundle) {
	outgoing := sealed.delivery
	quorum := certifier.Round.Committee.GetQuorum()
	acknowledgements, refusals := outgoing.listAnswers()
	isRefused := len(outgoing.recipients)-len(refusals) < quorum
	switch {
	case isRefused && certifier.Host.Now().Sub(outgoing.startedAt) > certifier.TimeoutFactor.Scale(responseTimeout):
		refusal := refuseAsUnavailable("%d validators refused the gateway's delivery: %s", len(refusals), refusals[0])
		certifier.abandonBundle(sealed, refusal)
	case len(acknowledgements) >= quorum && !certifier.awaitSharedBlock(outgoing):
		sealed.content.updateCertificate(acknowledgements)
	}
}

// abandonBundle refuses the submissions of sealed, and all later ones of its limit.
func (certifier *certifier) abandonBundle(sealed *bundle, refusal *protocol.Response) {
	certifier.slots.isExhausted[certifier.getAccount(sealed.hospital)] = true
	certifier.submissions.dropSubmissions(sealed, refusal)
	certifier.bundles.endBundle(sealed)
}

// submitCertificate submits acknowledgements if all are verified, and otherwise starts their verification.
// It abandons sealed if the ledger quota is spent.
func (certifier *certifier) submitCertificate(sealed *bundle, acknowledgements []protocol.Acknowledgement) {
	outgoing := sealed.delivery
	account := certifier.getAccount(sealed.hospital)
	if certifier.certificateCounts[account] >= maxCertificateCount ||
		account.IsRemote && certifier.remoteBytes >= maxRemoteBytes {
		certifier.abandonBundle(sealed, certifier.refuseAsExhausted())
		return
	}
	if indexes := outgoing.listUnverified(); len(indexes) > 0 {
		certifier.startVerification(outgoing, indexes)
		return
	}
	certificate := outgoing.encodeCertificate(acknowledgements)
	certifier.certificateCounts[account]++
	if account.IsRemote {
		certifier.remoteBytes += len(certificate)
	}
	outgoing.submitted = acknowledgements
	outgoing.payloads = append(outgoing.payloads, certifier.Ledger.Submit(outgoing.payloadKind, certificate))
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
func (certifier *certifier) startVerification(outgoing *delivery, indexes []int) {
	domain := certifier.Round.Domain
	var claims []identity.Claim
	for _, index := range indexes {
		acknowledgement := outgoing.recipients[index].acknowledgement
		claims = append(claims, identity.Claim{
			Key:       certifier.Round.Committee.Keys[index],
			Digest:    protocol.ComputeAcknowledgementDigest(domain, outgoing.subject, acknowledgement.Accepted),
			Signature: acknowledgement.Attestation.Signature,
		})
	}
	outgoing.isVerifying = true
	certifier.runWork(func() func() {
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

// minAbbreviatedBytes exempts the certificates whose transfer costs less than the fetch after a missed delivery.
const minAbbreviatedBytes = 8 << 10

// AbbreviatePayload returns the broadcast form of payload, whose body is the first certificate of the group subject.
func AbbreviatePayload(
	payload protocol.Payload, subject wire.Digest, certificate *protocol.CheckInCertificate,
) protocol.Payload {
	if len(payload.Body) >= minAbbreviatedBytes {
		reference := protocol.CheckInReference{Subject: subject, Acknowledgements: certificate.Acknowledgements}
		payload.Kind = protocol.PayloadCheckInReference
		payload.Body = wire.Encode(reference)
	}
	return payload
}

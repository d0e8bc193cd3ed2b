package custody

import (
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// A check-in certificate is mostly its group, which the gateway has just sent on the same connections. Its broadcast
// therefore only names the group. The ledger orders, stores and serves the whole certificate.

// minAbbreviatedBytes exempts the certificates whose transfer costs less than the fetch after a missed delivery.
const minAbbreviatedBytes = 8 << 10

// AbbreviateCertificate returns the broadcast form of an own payload of kind protocol.PayloadCheckIns.
func (custodian *Custodian) AbbreviateCertificate(payload *protocol.Payload) *protocol.Payload {
	certificate, err := wire.Decode[protocol.CheckInCertificate](payload.Body)
	if err != nil || len(payload.Body) < minAbbreviatedBytes {
		return payload
	}
	reference := protocol.CheckInReference{
		Subject:          certificate.Group.ComputeDigest(custodian.State.Domain),
		Acknowledgements: certificate.Acknowledgements,
	}
	group := custodian.takeGroup(payload, reference.Subject)
	if group == nil {
		return payload
	}
	abbreviated := *payload
	abbreviated.Kind = protocol.PayloadCheckInReference
	abbreviated.Body = wire.Encode(reference)
	return &abbreviated
}

// ExpandCertificate undoes AbbreviateCertificate, and reports whether it could.
func (custodian *Custodian) ExpandCertificate(payload *protocol.Payload) bool {
	reference, err := wire.DecodeWithin[protocol.CheckInReference](payload.Body, payload.Kind.GetBodyLimits())
	if err != nil {
		return false
	}
	group := custodian.takeGroup(payload, reference.Subject)
	if group == nil {
		return false
	}
	payload.Kind = protocol.PayloadCheckIns
	payload.Body = wire.Encode(protocol.CheckInCertificate{Group: *group, Acknowledgements: reference.Acknowledgements})
	return true
}

// takeGroup returns the group that the author of payload has delivered, or nil. It returns each only once, so a faulty
// gateway cannot turn many small messages into large payloads.
func (custodian *Custodian) takeGroup(payload *protocol.Payload, subject wire.Digest) *protocol.CheckInGroup {
	held := custodian.holdings[subject]
	if held == nil || held.account.Gateway != payload.Author.GetGateway() {
		return nil
	}
	group := held.group
	held.group = nil
	return group
}

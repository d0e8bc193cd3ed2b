package custody

import (
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// A check-in certificate is mostly its group, which the gateway has just sent on the same connections. Its broadcast
// therefore only names the group. The ledger orders, stores and serves the whole certificate.

// AbbreviateCertificate abbreviates an own protocol.PayloadCheckIns if this validator could expand it too.
func (custodian *Custodian) AbbreviateCertificate(payload *protocol.Payload) *protocol.Payload {
	certificate, _ := wire.Decode[protocol.CheckInCertificate](payload.Body) // Package gateway has just encoded it.
	subject := certificate.Group.ComputeDigest(custodian.State.Domain)
	group := custodian.takeGroup(payload, subject)
	if group == nil {
		return payload
	}
	return new(gateway.AbbreviatePayload(*payload, subject, certificate))
}

// ExpandCertificate undoes AbbreviatePayload, and reports whether it could.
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

// keepGroup keeps at most one check-in for each workstation of the gateway's hospital, which bounds the memory.
func (custodian *Custodian) keepGroup(held *storedDelivery, group protocol.CheckInGroup) {
	custodian.deliveredCounts[group.Gateway] += len(group.CheckIns)
	hospital := &custodian.State.Membership.Hospitals[group.Gateway.GetHospital()]
	if custodian.deliveredCounts[group.Gateway] <= hospital.Quota {
		held.group = &group
	}
}

// takeGroup returns the group that the author of payload has delivered, or nil. It returns each only once, so a faulty
// gateway cannot turn many small messages into large payloads.
func (custodian *Custodian) takeGroup(payload *protocol.Payload, subject wire.Digest) *protocol.CheckInGroup {
	held := custodian.deliveries[subject]
	if held == nil || held.account.Gateway != payload.Author.GetGateway() {
		return nil
	}
	group := held.group
	held.group = nil
	return group
}

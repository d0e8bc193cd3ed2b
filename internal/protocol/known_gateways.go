package protocol

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// KnownGateways describes the gateways that a client has from the opening of Round, or from a file if that is 0.
type KnownGateways struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Digest is a result of ComputeGatewayDigest.
	Digest wire.Digest
}

// ComputeGatewayDigest takes the results of auditlog.ListEpochValidators and ListStandbys.
func ComputeGatewayDigest(validators, standbys []auditlog.EpochValidator) wire.Digest {
	return wire.HashBytes(wire.Encode(slices.Concat(validators, standbys)))
}

// ListStandbys returns the light gateways of hospitals, each with the address for its own workstations.
func ListStandbys(hospitals []membership.Hospital) (standbys []auditlog.EpochValidator) {
	for _, hospital := range hospitals {
		if hospital.IsMember {
			standbys = append(standbys, auditlog.EpochValidator{
				Hospital: hospital.Name, Address: hospital.Address, Key: hospital.Key,
			})
		}
		if standby := hospital.Standby; standby.IsEnrolled() {
			standbys = append(standbys, auditlog.EpochValidator{
				Hospital: hospital.Name, Address: standby.GetLocalAddress(), Key: standby.Key,
			})
		}
	}
	return standbys
}

package round

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// FindGateway returns the gateway of the validator or the standby that has key.
func (context *Context) FindGateway(key identity.PublicKey) (gateway identity.GatewayIndex, isFound bool) {
	if index := context.Committee.FindIndex(key); index >= 0 {
		return identity.ValidatorIndex(index).GetGateway(), true
	}
	if index := membership.FindStandby(context.Membership.Hospitals, key); index >= 0 {
		return identity.HospitalIndex(index).GetStandby(), true
	}
	return 0, false
}

// GetGatewayKey returns the key of gateway, which is a result of FindGateway.
func (context *Context) GetGatewayKey(gateway identity.GatewayIndex) identity.PublicKey {
	hospital := &context.Membership.Hospitals[gateway.GetHospital()]
	if gateway.IsStandby() {
		return hospital.Standby.Key
	}
	return hospital.Key
}

// ListGatewayKeys returns the keys of all validators and standbys.
func (context *Context) ListGatewayKeys() []identity.PublicKey {
	keys := slices.Clone(context.Committee.Keys)
	for _, hospital := range context.Membership.Hospitals {
		if hospital.Standby.IsEnrolled() {
			keys = append(keys, hospital.Standby.Key)
		}
	}
	return keys
}

package round

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// FindGateway returns the gateway of the validator, the member or the standby that has key.
func (context *Context) FindGateway(key identity.PublicKey) (gateway identity.GatewayIndex, isFound bool) {
	return context.Directory.FindGateway(key)
}

// GetGatewayKey returns the key of gateway, which is a result of FindGateway.
func (context *Context) GetGatewayKey(gateway identity.GatewayIndex) identity.PublicKey {
	return membership.GetGatewayKey(context.Membership.Hospitals, gateway)
}

// ListGatewayKeys returns the keys of all validators and light gateways.
func (context *Context) ListGatewayKeys() []identity.PublicKey {
	return slices.Concat(context.Committee.Keys, membership.ListLightGateways(context.Membership.Hospitals))
}

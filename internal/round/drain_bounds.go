package round

import "tavora.example/fedledger/internal/membership"

// GetDrainBounds returns for how long after each deadline of the round the validators wait for a gateway.
func (context *Context) GetDrainBounds() membership.DrainBounds {
	return membership.NewDrainBounds(context.Membership.Hospitals, &context.Study.Settings,
		context.Layout.ParameterCount)
}

package operator

import (
	"context"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

// checkAddresses refuses an action that would put an unreachable address on the ledger.
func (client *Client) checkAddresses(ctx context.Context, action *governance.Action) error {
	if action.EnrollStandby != nil {
		return action.EnrollStandby.Standby.CheckDialedAddresses()
	}
	if action.Propose == nil || action.Propose.Change.Address == "" {
		return nil
	}
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return err
	}
	change := &action.Propose.Change
	changed := membership.Hospital{Name: change.Name, Address: change.Address}
	changed.IsMember = change.Kind == governance.AddMember
	if index := membership.FindHospital(overview.Hospitals, change.Name); index >= 0 {
		changed.IsMember = overview.Hospitals[index].IsMember && change.Kind != governance.PromoteMember
	}
	return config.CheckHospitalAddresses(changed, overview.Hospitals)
}

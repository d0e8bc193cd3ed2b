package scenario

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// ListStandbyIndexes returns the identity.GatewayIndex of each of Standbys.
func (fault ValidatorFault) ListStandbyIndexes() (indexes []int) {
	for _, hospital := range fault.Standbys {
		indexes = append(indexes, int(identity.HospitalIndex(hospital).GetStandby()))
	}
	return indexes
}

func (scenario *Scenario) validateStandbys(prefix string, fault ValidatorFault) error {
	switch {
	case len(fault.Standbys) == 0:
		return nil
	case !scenario.HasStandbys:
		return fmt.Errorf("%sstandbys is %v, but standby_gateways is not set", prefix, fault.Standbys)
	case fault.Kind == Partition || fault.Validators.IsLeader:
		return fmt.Errorf("%sstandbys is %v, expected none with a partition or the leader", prefix, fault.Standbys)
	}
	return checkEach(prefix+"standbys", fault.Standbys, 0, len(scenario.Hospitals)-1)
}

package membership

import (
	"fmt"
	"sort"

	"tavora.example/fedledger/internal/identity"
)

// A member is a hospital without a validator. Each list of hospitals has the members last, so a validator's index is
// that of its hospital, and admitting or removing a member starts no epoch.

// ListValidators returns the prefix of hospitals that run a validator.
func ListValidators(hospitals []Hospital) []Hospital {
	count := sort.Search(len(hospitals), func(index int) bool { return hospitals[index].IsMember })
	return hospitals[:count:count]
}

// CountValidators returns n, from which the fault limit, the quorum and the erasure code follow.
func (membership *Membership) CountValidators() int { return len(ListValidators(membership.Hospitals)) }

// GetGatewayKey returns the key of gateway, or the zero key if hospitals has no such gateway.
func GetGatewayKey(hospitals []Hospital, gateway identity.GatewayIndex) identity.PublicKey {
	switch index := int(gateway.GetHospital()); {
	case index >= len(hospitals) || gateway >= identity.GatewayIndexLimit:
		return identity.PublicKey{}
	case gateway.IsStandby():
		return hospitals[index].Standby.Key
	default:
		return hospitals[index].Key
	}
}

// ListLightGateways returns the keys of the gateways that run outside a validator: members' and standbys.
func ListLightGateways(hospitals []Hospital) (keys []identity.PublicKey) {
	for index := range hospitals {
		hospital := &hospitals[index]
		if hospital.IsMember {
			keys = append(keys, hospital.Key)
		}
		if hospital.Standby.IsEnrolled() {
			keys = append(keys, hospital.Standby.Key)
		}
	}
	return keys
}

func indexGateways(hospitals []Hospital) map[identity.PublicKey]identity.GatewayIndex {
	gateways := make(map[identity.PublicKey]identity.GatewayIndex, len(hospitals))
	for index := range identity.HospitalIndex(len(hospitals)) {
		hospital := &hospitals[index]
		gateways[hospital.Key] = index.GetGateway()
		if hospital.Standby.IsEnrolled() {
			gateways[hospital.Standby.Key] = index.GetStandby()
		}
	}
	return gateways
}

// FindGateway returns the gateway of the validator, the member or the standby that has key.
func (directory *Directory) FindGateway(key identity.PublicKey) (gateway identity.GatewayIndex, isFound bool) {
	gateway, isFound = directory.gatewaysByKey[key]
	return gateway, isFound
}

func checkMembersAreLast(hospitals []Hospital) error {
	for index := 1; index < len(hospitals); index++ {
		if hospitals[index-1].IsMember && !hospitals[index].IsMember {
			return fmt.Errorf("member %q precedes hospital %q, expected all hospitals with a validator first",
				hospitals[index-1].Name, hospitals[index].Name)
		}
	}
	return nil
}

// Each hospital's limits are whole up to fullLimitHospitalCount hospitals, or as many as there are validators.
const fullLimitHospitalCount = 60

// ScaleLimit returns what each of hospitals gets of a limit of deliveries or payloads. The total stays constant as
// members join, because every validator receives all of it, until a quarter is left, or 3 if that is more.
func ScaleLimit(hospitals []Hospital, limit int) int {
	referenceCount := max(fullLimitHospitalCount, len(ListValidators(hospitals)))
	return min(limit, max(3, limit/4, limit*referenceCount/len(hospitals)))
}

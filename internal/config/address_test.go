package config

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func TestOnlyMembersMayShareAnAddress(t *testing.T) {
	hospitals := []membership.Hospital{
		{Name: "north", Address: "north:1"}, {Name: "east", Address: "10.0.0.1:1"},
		{Name: "clinic", Address: "gateway:1", IsMember: true},
	}
	standby := membership.Standby{Key: identity.PublicKey{1}, Address: "south:1"}
	for hospital, isValid := range map[membership.Hospital]bool{
		hospitals[0]: true,
		{Name: "practice", Address: "gateway:1", IsMember: true}: true,
		{Name: "south", Address: "[::ffff:10.0.0.1]:01"}:         false,
		{Name: "south", Address: "10.0.0.1:2"}:                   true,
		{Name: "south", Address: "NORTH:1"}:                      false,
		{Name: "south", Address: "south:1", Standby: standby}:    false,
		{Name: "south", Address: "south:2", Standby: standby}:    true,
	} {
		if err := CheckHospitalAddresses(hospital, hospitals); (err == nil) != isValid {
			t.Errorf("%+v gives error %v, expected valid=%t", hospital, err, isValid)
		}
	}
}

package config

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func TestCheckDialedAddress(t *testing.T) {
	for expected, addresses := range map[string]string{
		"": "north.example:7400 north.example.:443 localhost:1 10.0.0.7:7400 [2001:db8::1]:7400 [fe80::1%eth0]:1 " +
			"3com.example:1 my_host:1 hospital-0:1 xn--mnchen-3ya.example:1",
		"only a listener": "0.0.0.0:7400 [::]:7400 [::ffff:0.0.0.0]:1 [::%eth0]:1",
		"port from 1":     "north.example:0 north.example:00",
		"neither": "10.0.0:1 300.1.1.1:1 010.0.0.1:1 0:1 north..example:1 -north:1 .:1 [north]:1 " +
			"[1::2::3]:1 a%b:1",
		"multicast": "224.0.0.1:1 [ff02::1]:1 255.255.255.255:1",
		"HOST:PORT": "north.example :7400 https://north.example:443",
	} {
		for address := range strings.FieldsSeq(addresses) {
			err := CheckDialedAddress(address)
			if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
				t.Errorf("%s gives error %v, expected %q", address, err, expected)
			}
		}
	}
}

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

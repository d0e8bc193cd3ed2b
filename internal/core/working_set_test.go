package core

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

func TestStandbyReservesAsMuchMemoryAsItsValidator(t *testing.T) {
	hospital := membership.Hospital{Name: "north", Key: identity.PublicKey{1}}
	hospital.Standby.Key = identity.PublicKey{2}
	members := &membership.Membership{
		Hospitals:    []membership.Hospital{hospital},
		Workstations: []membership.Workstation{{Hospital: "north", Key: identity.PublicKey{3}}},
	}
	context := &round.Context{
		Membership: members, Study: &members.Study, Directory: membership.NewDirectory(members),
		Committee: &identity.Committee{Keys: []identity.PublicKey{hospital.Key}},
	}
	context.Layout.ParameterCount = 1000
	expected := estimateRoundBytes(context, 0) + 4000
	for _, key := range []identity.PublicKey{hospital.Key, hospital.Standby.Key} {
		access := &Access{Context: context, Self: key}
		if actual := access.ComputeReserveBytes(1e9); actual != expected {
			t.Errorf("the working set of key %v is %d bytes, expected %d", key, actual, expected)
		}
		// Memory for less than a quarter of the updates is not reserved.
		if actual := access.ComputeReserveBytes(expected - 3001); actual != expected-4000 {
			t.Errorf("the small working set of key %v is %d bytes, expected %d", key, actual, expected-4000)
		}
	}
	access := &Access{Context: context, Self: hospital.Key}
	for rate, expectedBytes := range map[uint32]int64{25: expected / 4, 1000: expected} {
		members.Hospitals[0].LinkMbitPerSecond = rate
		if actual := access.ComputeReserveBytes(1e9); actual != expectedBytes {
			t.Errorf("the reserve at %d Mbit/s is %d bytes, expected %d", rate, actual, expectedBytes)
		}
	}
}

func TestOnlyAValidatorReservesMemoryForOtherHospitals(t *testing.T) {
	members := &membership.Membership{
		Hospitals: []membership.Hospital{
			{Name: "north", Key: identity.PublicKey{1}}, {Name: "clinic", Key: identity.PublicKey{2}, IsMember: true},
		},
		Workstations: []membership.Workstation{{Hospital: "north", Key: identity.PublicKey{3}}},
	}
	context := &round.Context{
		Membership: members, Study: &members.Study, Directory: membership.NewDirectory(members),
		Committee: &identity.Committee{Keys: []identity.PublicKey{{1}}},
	}
	access := &Access{Context: context, Self: identity.PublicKey{2}}
	if actual := access.ComputeReserveBytes(1e9); actual != 0 {
		t.Errorf("the working set is %d bytes, expected 0", actual)
	}
	context.Layout.ParameterCount = 1000
	const expectedBytes = 4000 + 8<<10 // The member's shard and the workstation's records.
	if actual := estimateRoundBytes(context, 0) - estimateRoundBytes(context, 1); actual != expectedBytes {
		t.Errorf("the validator reserves %d bytes more than the member, expected %d", actual, expectedBytes)
	}
}

func TestOnlyTheFirstGatewayOfConsecutiveRoundsKeepsItsReserve(t *testing.T) {
	for name, adjust := range map[string]func(*Access){
		"consecutive": func(*Access) {},
		"standby":     func(access *Access) { access.Self = identity.PublicKey{2} },
		"removed":     func(access *Access) { access.Self = identity.PublicKey{3} },
		"period":      func(access *Access) { access.Context.Study.Settings.RoundPeriod = 1 },
		"paused":      func(access *Access) { access.Context.Study.IsPaused = true },
		"tasks":       func(access *Access) { access.HasTasks = true },
	} {
		hospital := membership.Hospital{Name: "north", Key: identity.PublicKey{1}}
		hospital.Standby.Key = identity.PublicKey{2}
		members := &membership.Membership{Hospitals: []membership.Hospital{hospital}}
		access := &Access{Self: hospital.Key, Context: &round.Context{
			Membership: members, Study: &members.Study, Directory: membership.NewDirectory(members),
			Committee: &identity.Committee{Keys: []identity.PublicKey{hospital.Key}},
		}}
		adjust(access)
		if actual, expected := access.HasConsecutiveRounds(), name == "consecutive"; actual != expected {
			t.Errorf("%s: HasConsecutiveRounds is %t, expected %t", name, actual, expected)
		}
	}
}

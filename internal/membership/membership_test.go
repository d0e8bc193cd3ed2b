package membership_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestUnsafeSettingsAreNamed(t *testing.T) {
	for _, change := range [][2]string{
		{"min_neighbor_hospitals", "19"}, {"min_neighbor_hospitals", "40"}, {"min_survivor_fraction", "0"},
		{"min_survivor_fraction", "NaN"},
		{"submit_timeout", "0s"}, {"round_period", "-1s"}, {"own_batch_budget", "1"}, {"max_batch_size", "1025"},
		{"unknown", "1"},
	} {
		settings := membership.GetDefaultSettings(membership.PrivacyExact)
		err := settings.Update(map[string]string{change[0]: change[1]})
		if err == nil {
			err = settings.Validate(60)
		}
		if err == nil || !strings.Contains(err.Error(), change[0]) {
			t.Errorf("%s=%s gives error %v, expected one that names it", change[0], change[1], err)
		}
	}
}

func TestDefaultSettingsAreValidForEachSize(t *testing.T) {
	for count := membership.MinValidators; count <= membership.MaxValidators; count++ {
		if err := new(membership.GetDefaultSettings(membership.PrivacyExact)).Validate(count); err != nil {
			t.Errorf("%d hospitals: %v", count, err)
		}
	}
}

func TestLargestHospitalsCannotForceAnAbort(t *testing.T) {
	members := membership.Membership{Study: membership.Study{Settings: membership.GetDefaultSettings("exact")}}
	for name, count := range map[string]int{"a": 4, "b": 900, "c": 4, "d": 5} {
		members.Hospitals = append(members.Hospitals, membership.Hospital{Name: name})
		for range count {
			members.Workstations = append(members.Workstations, membership.Workstation{Hospital: name})
		}
	}
	if actual := membership.NewDirectory(&members).ComputeMinSurvivorCount(); actual != 4 {
		t.Fatalf("the minimum is %d survivors, expected 4, a quarter of 13", actual)
	}
}

func TestUnsafeKeysAreRefused(t *testing.T) {
	valid := nodetest.NewCluster(t, 4, 1).Genesis.Membership
	for _, test := range []struct {
		expected string
		edit     func(*membership.Membership)
	}{
		{"anyone can sign", func(members *membership.Membership) { members.Hospitals[1].Key = identity.PublicKey{1} }},
		{
			"anyone can sign", func(members *membership.Membership) {
				members.Workstations[0].Key = identity.PublicKey{}
			},
		},
		{
			"anyone can sign", func(members *membership.Membership) {
				members.Auditors = []membership.Auditor{{Name: "no key"}}
			},
		},
		{
			"first 16 bytes", func(members *membership.Membership) {
				copy(members.Hospitals[1].Key[:16], members.Hospitals[0].Key[:])
			},
		},
	} {
		members := valid
		members.Hospitals, members.Workstations = slices.Clone(valid.Hospitals), slices.Clone(valid.Workstations)
		test.edit(&members)
		if err := members.Validate(); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Validate returns %v, expected an error with %q", err, test.expected)
		}
	}
}

// FuzzParseGenesis requires that no accepted file has content other than what the founders signed.
func FuzzParseGenesis(f *testing.F) {
	cluster := nodetest.NewCluster(f, 4, 1)
	genesis := *cluster.Genesis
	genesis.Signatures = map[string]identity.Signature{}
	for index, validator := range cluster.Validators {
		genesis.Signatures[genesis.Membership.Hospitals[index].Name] = genesis.Sign(validator.Key)
	}
	file, err := genesis.Format()
	cluster.RequireNoError(err)
	_, err = membership.ParseGenesis(file)
	cluster.RequireNoError(err)
	f.Add(file)
	f.Add(bytes.Replace(file, []byte(`"quota": 1`), []byte(`"quota": 2`), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := membership.ParseGenesis(data); err == nil &&
			parsed.ComputeLedgerID() != cluster.Committee.Ledger {
			t.Fatalf("a file of ledger %v is accepted, expected %v", parsed.ComputeLedgerID(), cluster.Committee.Ledger)
		}
	})
}

package membership_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

func newSizedMembership(parameterCount int, quotas ...int) *membership.Membership {
	members := &membership.Membership{Study: membership.NewStudy(model.NewFlatManifest(parameterCount))}
	for index, quota := range quotas {
		members.Hospitals = append(members.Hospitals, membership.Hospital{Name: fmt.Sprint(index), Quota: quota})
	}
	return members
}

func TestLargeModelsAndRostersArePreciseEnough(t *testing.T) {
	for _, test := range []struct{ parameterCount, hospitalCount, quota int }{
		{5e6, 60, 40}, {5e6, 60, 400}, {5e6, 600, 40}, {100e6, 10, 50}, {100e6, 60, 40}, {200e6, 1024, 50},
		{1e6, 4, 16_000}, {1, 4, 0},
	} {
		members := newSizedMembership(test.parameterCount, slices.Repeat([]int{test.quota}, test.hospitalCount)...)
		if err := members.CheckPrecision(nil); err != nil {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestImpreciseModelAndQuotaAreRefusedUnlessTheyHaveNotGrown(t *testing.T) {
	const expected = `hospital "1" has a quota of 300 and the model averages 100000000 parameters: with two mask ` +
		`layers, the squared rounding error would be up to 5.51% of an update's squared norm, expected at most 1%; ` +
		`lower the quota to 132 `
	members := newSizedMembership(100e6, 10, 300, 10, 10)
	for _, previous := range []*membership.Membership{
		nil, newSizedMembership(99e6, 10, 300, 10, 10), newSizedMembership(100e6, 10, 299, 10, 10),
	} {
		if err := members.CheckPrecision(previous); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	if err := members.CheckPrecision(newSizedMembership(100e6, 10, 300, 10)); err != nil {
		t.Errorf("a further hospital gives %v, expected no error", err)
	}
	if err := newSizedMembership(100e6, 10, 132, 10, 10).CheckPrecision(nil); err != nil {
		t.Errorf("the advised quota gives %v, expected no error", err)
	}
}

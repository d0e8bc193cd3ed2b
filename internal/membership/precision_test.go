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
		members.Hospitals = append(members.Hospitals,
			membership.Hospital{Name: fmt.Sprint(index), Quota: quota, IsMember: index >= 60})
	}
	return members
}

func TestLargeModelsAndRostersArePreciseEnough(t *testing.T) {
	for _, test := range []struct{ parameterCount, hospitalCount, quota int }{
		{5e6, 60, 40}, {5e6, 60, 400}, {5e6, 600, 40}, {100e6, 10, 50}, {100e6, 60, 40}, {200e6, 1024, 50},
		{303e6, 120, 50}, {20_000, 4, 16_000}, {1, 4, 0},
	} {
		members := newSizedMembership(test.parameterCount, slices.Repeat([]int{test.quota}, test.hospitalCount)...)
		if err := members.CheckPrecision(nil); err != nil {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

// No batch of a hospital above membership.MaxBatchSize is split, and a larger weight cap admits more unequal weights.
func TestSettingsThatAreImpreciseUnderUnequalWeightsAreRefused(t *testing.T) {
	uncapped := newSizedMembership(100e6, slices.Repeat([]int{40}, 600)...)
	uncapped.Settings.WeightCapRatio = 100_000
	withoutRemoteBatches := newSizedMembership(100e6, slices.Repeat([]int{40}, 60)...)
	withoutRemoteBatches.Settings.RemoteBatchLimit = 0
	for expected, members := range map[string]*membership.Membership{
		"lower the quota to 1024":            newSizedMembership(1e6, 16_000, 16_000, 16_000, 16_000),
		"reset weight_cap_ratio=100000":      uncapped,
		"guest_batch_budget=0 to at least 8": withoutRemoteBatches,
	} {
		previous := *members
		previous.Settings = newSizedMembership(1).Settings
		previous.Hospitals = []membership.Hospital{{Quota: 40}}
		if err := members.CheckPrecision(&previous); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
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

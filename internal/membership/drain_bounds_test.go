package membership_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
)

func TestBoundOfALargeHospitalIncludesItsLocalNetwork(t *testing.T) {
	hospitals := slices.Repeat([]membership.Hospital{{Quota: 400, LinkMbitPerSecond: 1000}}, 60)
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	settings.MaskLayerCount = 1
	bounds := membership.NewDrainBounds(hospitals, &settings, 5e6)
	for lateCreditCount, expected := range map[int]float64{0: 133, 1: 136, 168: 730, 399: 730} {
		actual := bounds.GetExtendedUploadBound(&hospitals[0], lateCreditCount).Round(time.Second)
		if actual.Seconds() != expected {
			t.Errorf("the bound after %d credits is %v, expected %g s", lateCreditCount, actual, expected)
		}
	}
}

func TestApprovedLocalRateChangesOnlyTheBoundOfItsHospital(t *testing.T) {
	hospitals := slices.Repeat([]membership.Hospital{{Quota: 400, LinkMbitPerSecond: 1000}}, 60)
	hospitals[1].LocalMbitPerSecond = 100
	hospitals[2].LocalMbitPerSecond = 10_000
	hospitals[3].LocalMbitPerSecond = 20
	hospitals[3].Quota = 9
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	bounds := membership.NewDrainBounds(hospitals, &settings, 5e6)
	for index, expected := range []float64{133, 730, 26, 99} {
		if actual := bounds.GetUploadBound(&hospitals[index]).Round(time.Second); actual.Seconds() != expected {
			t.Errorf("the bound of hospital %d is %v, expected %g s", index, actual, expected)
		}
	}
	if actual := bounds.GetRemoteUploadTime(&hospitals[3], 9); actual != 80*time.Second {
		t.Errorf("the uploads to other hospitals get %v, expected the 80 s of the local network", actual)
	}
}

// The expected values are those of docs/protocol.md.
func TestDrainBounds(t *testing.T) {
	for name, test := range map[string]struct {
		parameterCount, maskLayerCount int
		validatorMbit, memberMbit      uint32
		expected                       time.Duration
	}{
		"small model":             {1000, 1, 0, 0, 19 * time.Second},
		"5 million":               {5e6, 1, 0, 0, 26 * time.Second},
		"5 million on 1 Gbit/s":   {5e6, 1, 1000, 1000, 19 * time.Second},
		"two mask layers":         {5e6, 2, 0, 0, 65 * time.Second},
		"100 million":             {100e6, 1, 0, 0, 335 * time.Second},
		"member on 30 Mbit/s":     {100e6, 1, 0, 30, 1077 * time.Second},
		"validators on 30 Mbit/s": {100e6, 1, 30, 1000, 1094 * time.Second},
	} {
		hospitals := slices.Repeat([]membership.Hospital{{Quota: 40, LinkMbitPerSecond: test.validatorMbit}}, 60)
		member := membership.Hospital{Quota: 40, LinkMbitPerSecond: test.memberMbit, IsMember: true}
		hospitals = append(hospitals, member)
		settings := membership.GetDefaultSettings(membership.PrivacyExact)
		settings.MaskLayerCount = test.maskLayerCount
		bounds := membership.NewDrainBounds(hospitals, &settings, test.parameterCount)
		if actual := bounds.GetUploadBound(&hospitals[60]).Round(time.Second); actual != test.expected {
			t.Errorf("%s: the bound of the uploads is %v, expected %v", name, actual, test.expected)
		}
		if actual := bounds.GetCheckInBound(&hospitals[60], 40); actual != 19*time.Second {
			t.Errorf("%s: the bound of check-in is %v, expected 19s", name, actual)
		}
	}
}

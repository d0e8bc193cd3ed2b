package membership_test

import (
	"strings"
	"testing"
)

func TestOnlyALargeModelWithOneMaskLayerIsPacked(t *testing.T) {
	for _, test := range []struct {
		parameterCount, updateBits, maskLayerCount, expectedLength, expectedBits int
		expectedObstacle                                                         string
	}{
		{5000, 0, 1, 5000, 31, ""},
		{5000, 31, 1, 5000, 31, ""},
		{5000, 15, 1, 2952, 15, ""},
		{5000, 15, 2, 5000, 31, "mask_layer_count is 2"},
		{1000, 15, 1, 1000, 31, "no large tensor"},
	} {
		members := newSizedMembership(test.parameterCount, 10, 10, 10, 10)
		settings := &members.Settings
		settings.UpdateBits = test.updateBits
		settings.MaskLayerCount = test.maskLayerCount
		length := settings.GetVectorLength(&members.Manifest)
		updateBits, obstacle := members.DescribePacking()
		if length != test.expectedLength || updateBits != test.expectedBits ||
			!strings.Contains(obstacle, test.expectedObstacle) || (obstacle == "") != (test.expectedObstacle == "") {
			t.Errorf("%+v: %d elements, %d bits and the obstacle %q", test, length, updateBits, obstacle)
		}
		if encoding, _ := members.GetCoarsestEncoding(); encoding.IsPacked {
			t.Errorf("%+v: the encoding with two mask layers is packed", test)
		}
	}
}

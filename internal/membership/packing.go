package membership

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/model"
)

const (
	// PackedUpdateBits is the value of Settings.UpdateBits that packs updates.
	PackedUpdateBits  = 15
	defaultUpdateBits = 31
)

// GetUpdateBits returns UpdateBits or its default.
func (settings *Settings) GetUpdateBits() int { return cmp.Or(settings.UpdateBits, defaultUpdateBits) }

// IsPacked reports whether a round sends two coordinates in one field element. One with two mask layers does not,
// because its norm proof cannot bound the low coordinate.
func (settings *Settings) IsPacked() bool {
	return settings.UpdateBits == PackedUpdateBits && settings.GetMaskLayerCount() == 1
}

// GetPacking returns the map from the coordinates of an update of manifest to its field elements.
func (settings *Settings) GetPacking(manifest *model.Manifest) model.Packing {
	return manifest.NewPacking(model.Encoding{IsPacked: settings.IsPacked()})
}

// GetVectorLength returns the number of field elements in a masked update of manifest.
func (settings *Settings) GetVectorLength(manifest *model.Manifest) int {
	return settings.GetUpdateLength(manifest) - settings.GetPacking(manifest).CountPackedCoordinates()/2
}

// DescribePacking returns the bits of a large tensor's coordinate in a round of study, and why the setting update_bits
// has no effect, if it has none.
func (study *Study) DescribePacking() (updateBits int, obstacle string) {
	switch settings := &study.Settings; {
	case settings.UpdateBits != PackedUpdateBits:
		return defaultUpdateBits, ""
	case !settings.IsPacked():
		return defaultUpdateBits, "update_bits=15 has no effect while mask_layer_count is 2, so updates have twice " +
			"the size; allow for that in submit_timeout, or propose mask_layer_count=1"
	case settings.GetPacking(&study.Manifest).CountPackedCoordinates() == 0:
		return defaultUpdateBits, "update_bits=15 has no effect, because the model has no large tensor"
	}
	return PackedUpdateBits, ""
}

// CheckPackedMemberCount returns an error if the settings pack updates, and memberCount workstations are too many.
func (settings *Settings) CheckPackedMemberCount(memberCount int) error {
	if settings.UpdateBits == PackedUpdateBits && memberCount > model.MaxPackedMemberCount {
		return fmt.Errorf("%d workstations, expected at most %d with update_bits=%d, because they share the range of "+
			"a coordinate", memberCount, model.MaxPackedMemberCount, PackedUpdateBits)
	}
	return nil
}

func (settings *Settings) validateUpdateBits() error {
	switch bitCount := settings.GetUpdateBits(); {
	case bitCount != PackedUpdateBits && bitCount != defaultUpdateBits:
		return fmt.Errorf("update_bits is %d, expected %d or %d", bitCount, PackedUpdateBits, defaultUpdateBits)
	case settings.UpdateBits != 0 && settings.isBeforePrivacyPolicies():
		return fmt.Errorf("update_bits is %d, but needs the setting privacy", bitCount)
	}
	return nil
}

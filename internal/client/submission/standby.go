package submission

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
)

// removeDepartedStandbys returns standbys without those of the hospitals that are in previous and not in current.
// A removed hospital gets no further opening, so its standby would otherwise count as a member's gateway.
func removeDepartedStandbys(standbys, previous, current []auditlog.EpochValidator) []auditlog.EpochValidator {
	return slices.DeleteFunc(slices.Clone(standbys), func(standby auditlog.EpochValidator) bool {
		isOwn := func(validator auditlog.EpochValidator) bool { return validator.Hospital == standby.Hospital }
		return slices.ContainsFunc(previous, isOwn) && !slices.ContainsFunc(current, isOwn)
	})
}

// GetStandbys returns the light gateways of the latest opening. The caller must not modify them.
func (trust *Trust) GetStandbys() []auditlog.EpochValidator {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.standbys
}

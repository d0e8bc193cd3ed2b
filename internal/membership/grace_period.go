package membership

import "time"

// GetEvidenceTime returns what a timeout for a countersignature adds for its evidence. It allows for one core without
// vector instructions (journal/mask-layers.md).
func (settings *Settings) GetEvidenceTime(updateLength int) time.Duration {
	const proofTime, timePerParameter = 200 * time.Millisecond, 200 * time.Nanosecond
	if settings.GetMaskLayerCount() == 1 {
		return 0
	}
	return proofTime + time.Duration(updateLength)*timePerParameter
}

// GetMaxOverloadPause returns for how long in all an overloaded validator pauses the grace period of the uploads.
func (settings *Settings) GetMaxOverloadPause() time.Duration {
	const gracePeriodCount = 10
	return gracePeriodCount * time.Duration(settings.GracePeriod)
}

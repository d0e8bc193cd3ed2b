package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
)

// measureTimeAfterLastUpload returns the time from the slow hospital's second upload to the round's last block. The
// leads are those of Hospital.UploadLeads. One batch takes 11 s through the relays.
func measureTimeAfterLastUpload(t *testing.T, firstLead, lastLead time.Duration) time.Duration {
	const submitTimeout = time.Minute
	schedule := newRelaySchedule()
	schedule.ParameterCount = 300_000
	schedule.Settings.SubmitTimeout = membership.Duration(submitTimeout)
	hospital := &schedule.Hospitals[relayedHospital]
	hospital.WorkstationCount = 2
	hospital.UploadLeads = []time.Duration{firstLead, lastLead}
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", relayedHospital+hospital.WorkstationCount)
	return result.CommitTimes[len(result.CommitTimes)-1] - (submitTimeout - lastLead)
}

func TestSpreadUploadsOnASlowLinkDelayTheCloseByOneBatch(t *testing.T) {
	t.Parallel()
	// Simultaneous uploads long before the deadline take one batch and the close.
	limit := measureTimeAfterLastUpload(t, 55*time.Second, 55*time.Second) * 9 / 8
	for _, seconds := range []int{8, 10, 12, 16, 20, 40} {
		firstLead := time.Duration(seconds) * time.Second
		if actual := measureTimeAfterLastUpload(t, firstLead, 8*time.Second); actual > limit {
			t.Errorf("with firstLead %v the round ends %v after the last upload, expected at most %v",
				firstLead, actual, limit)
		}
	}
}

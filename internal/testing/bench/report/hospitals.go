package report

import (
	"slices"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// HospitalTimes holds the seconds from a round's opening to one hospital's events, by the names of the timeline.
// "checked_in", "masked" and "receipt" are the latest of its workstations without a fault, and
// "model" is its model_verified_at.
type HospitalTimes map[string]float64

const (
	checkedInEvent = "checked_in"
	maskedEvent    = "masked"
	receiptEvent   = "receipt"
)

func (run *mergedRun) buildHospitalTimes(round int, times *roundTimes, lastReceipts map[int]float64) []HospitalTimes {
	hospitals := make([]HospitalTimes, len(run.scenario.Hospitals))
	for hospital := range hospitals {
		hospitals[hospital] = HospitalTimes{}
	}
	for _, workstation := range run.workstations {
		line, offsets := run.history[credit{round, workstation.Index}], hospitals[workstation.Hospital]
		for event, instant := range map[string]float64{checkedInEvent: line.CheckedInAt, maskedEvent: line.MaskedAt} {
			if instant > 0 {
				offsets[event] = max(offsets[event], instant-record.GetUnixSeconds(times.openedAt))
			}
		}
	}
	for hospital, verifiedAt := range lastReceipts {
		hospitals[hospital][receiptEvent] = verifiedAt - record.GetUnixSeconds(times.openedAt)
	}
	for _, validator := range slices.Concat(run.validators, run.members) {
		for _, event := range record.RoundEvents {
			if instant := event.GetTime(getLastObservation(validator, round)); !instant.IsZero() {
				hospitals[validator.Index][event.Name] = getSecondsBetween(times.openedAt, instant)
			}
		}
	}
	return hospitals
}

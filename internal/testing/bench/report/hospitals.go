package report

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// HospitalTimes holds the seconds from a round's opening to one hospital's events, by the names of the timeline.
// "receipt" is the latest receipt of its workstations without a fault, and "model" is its model_verified_at.
type HospitalTimes map[string]float64

const receiptEvent = "receipt"

func (run *mergedRun) buildHospitalTimes(round int, times *roundTimes, lastReceipts map[int]float64) []HospitalTimes {
	hospitals := make([]HospitalTimes, len(run.scenario.Hospitals))
	for hospital := range hospitals {
		hospitals[hospital] = HospitalTimes{}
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

// findSlowestHospitals returns the count hospitals with the latest event, the latest first. Only a receipt counts for
// a hospital whose validator has a fault.
func (round *Round) findSlowestHospitals(event string, count int) (hospitals []int) {
	for hospital := range round.Hospitals {
		if event == receiptEvent || !slices.Contains(round.FaultyValidators, hospital) {
			hospitals = append(hospitals, hospital)
		}
	}
	slices.SortStableFunc(hospitals, func(first, second int) int {
		return cmp.Compare(round.Hospitals[second][event], round.Hospitals[first][event])
	})
	return hospitals[:min(count, len(hospitals))]
}

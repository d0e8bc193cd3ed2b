package dashboard

import (
	"slices"

	"tavora.example/fedledger/internal/core"
)

// ownStandby describes the standby gateway of the validator's hospital.
type ownStandby struct {
	// IsUp reports that it is connected and at most one round behind.
	IsUp bool `json:"up"`
	// ServedRound is the latest round in which it has earned credit, or 0. ServedCount is that credit.
	ServedRound uint64 `json:"served_round"`
	ServedCount int    `json:"served_count"`
	// IsServing reports that no later round has ended, and that training is not paused.
	IsServing bool `json:"serving"`
}

// summarizeStandby returns nil if the hospital has no standby gateway.
func summarizeStandby(inspection *core.Inspection) *ownStandby {
	status := inspection.Status
	health := status.FindStandby(status.Hospital)
	if health == nil {
		return nil
	}
	standby := &ownStandby{IsUp: health.IsUp(status.Round)}
	for _, participation := range append(slices.Clip(inspection.EndedRounds), inspection.CurrentRound) {
		if count := participation.StandbyCreditCounts[status.Hospital]; count > 0 {
			standby.ServedRound = participation.Round
			standby.ServedCount = count
			standby.IsServing = participation.Round+1 >= status.Round && !inspection.IsPaused()
		}
	}
	return standby
}

package fleet

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/record"
)

// MeasureModelDownload returns the time in which all workstations that were credited in the last round get the next
// model, or 0 if one cannot. It follows Run, so it disturbs no round, and it closes those workstations.
func (fleet *Fleet) MeasureModelDownload(ctx context.Context) time.Duration {
	sizeBytes := slices.Max(fleet.Scenario.Hospitals) * fleet.Scenario.ParameterCount * field.ElementSize
	ctx, cancel := context.WithTimeout(ctx, finalOutcomeTimeout+2*host.ComputeSlowLinkTime(sizeBytes))
	defer cancel()
	isCredited := map[int]bool{}
	for _, event := range fleet.events {
		isCredited[event.Workstation] = event.Outcome == record.OutcomeFinalized // The last round comes last.
	}
	var group errgroup.Group
	group.SetLimit(max(1, fleet.admission.capacity))
	startedAt := time.Now()
	for _, simulated := range fleet.members {
		if isCredited[simulated.Index] {
			group.Go(func() error { return simulated.downloadModel(ctx) })
		}
	}
	err := group.Wait()
	if err != nil {
		fleet.Logger.Warn("the model download is not measured", "error", err)
		return 0
	}
	return time.Since(startedAt)
}

func (simulated *member) downloadModel(ctx context.Context) error {
	// A client keeps its model, and one machine cannot hold those of all workstations.
	client := simulated.client
	simulated.client = nil
	defer client.Close()
	round, err := client.WaitForRound(ctx, uint64(simulated.fleet.Scenario.RoundCount+1))
	if err == nil {
		_, err = round.GetModel(ctx)
	}
	return err
}

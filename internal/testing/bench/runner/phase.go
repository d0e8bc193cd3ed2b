package runner

import (
	"context"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
)

func (source *plan) newTarget(index int) monitor.Target {
	client := source.newClient(index)
	return monitor.Target{
		Index: index,
		FetchStatus: func(ctx context.Context, position monitor.Position) (*protocol.Status, error) {
			return client.GetStatus(ctx, uint64(position.Round), position.Phase)
		},
	}
}

// WaitForPhase returns once the validator at index, or the next one, has reached or passed position.
func WaitForPhase(ctx context.Context, planDirectory string, index int, position monitor.Position) error {
	source, err := loadPlan(planDirectory)
	if err != nil {
		return err
	}
	validatorCount := source.scenario.CountValidators()
	if index < 0 || index >= validatorCount {
		return fmt.Errorf("the validator index is %d, expected 0 to %d", index, validatorCount-1)
	}
	var targets []monitor.Target
	for offset := range referenceCount {
		targets = append(targets, source.newTarget((index+offset)%validatorCount))
	}
	progress := monitor.New(targets, time.Now())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go progress.Run(ctx)
	return progress.WaitForPhase(ctx, position)
}

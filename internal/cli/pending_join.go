package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
)

func isNotJoined(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	return isRefusal && refusal.Code == protocol.RefusalNotJoined
}

// readAfterJoin calls read, and with waits repeats it while a join is pending, because validators admit a reader only
// from the next round on. Only an operator sees a pending join, so another key waits for any.
func (options modelSourceFlags) readAfterJoin(
	ctx context.Context, waits bool, read func(timeout time.Duration) (*report, error),
) (*report, error) {
	deadline := time.Now().Add(options.timeout)
	for {
		result, err := read(time.Until(deadline))
		if !isNotJoined(err) {
			return result, err
		}
		if options.keyDirectory == "" {
			round, isJoined := options.fetchJoinRound(ctx)
			if !isJoined {
				return nil, err
			}
			err = fmt.Errorf("the hospital's join of study %q takes effect at the end of round %d",
				*options.study, round)
		}
		if !waits {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(queryPollInterval):
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w: %w", options.newTimeoutError(), err)
		}
	}
}

// fetchJoinRound returns the round in progress, and whether the hospital has joined the study by now.
func (options modelSourceFlags) fetchJoinRound(ctx context.Context) (round uint64, isJoined bool) {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	client, err := operator.NewClient(*options.directory, "")
	if err != nil {
		return 0, false
	}
	defer client.Close()
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return 0, false
	}
	return overview.Round, slices.ContainsFunc(overview.Studies, func(study governance.StudySummary) bool {
		return study.Name == *options.study && study.Participation == governance.ParticipationJoined
	})
}

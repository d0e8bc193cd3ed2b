package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/cli/synthetic"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// roundRecord holds what the ledger made of a round, beside the plain updates that only the demo can see.
type roundRecord struct {
	result                 *workstation.Result
	globalModel, nextModel []byte
	// maxNormLimit is the largest limit of any tensor.
	maxNormLimit float64
	// creditedUpdates holds the update of each workstation that has a receipt.
	creditedUpdates []synthetic.ClippedUpdate
	hasGarbage      bool
	duration        time.Duration
	// accuracy is that of nextModel on held-out scans.
	accuracy float64
}

func fetchRoundRecord(ctx context.Context, members []*member, number uint64) (_ *roundRecord, err error) {
	record, client := &roundRecord{}, members[0].client
	if record.result, err = client.WaitForResult(ctx, number); err != nil {
		return nil, err
	}
	record.globalModel, err = members[0].round.GetModel(ctx)
	if err != nil {
		return nil, err
	}
	limits, err := members[0].round.ListNormLimits(record.globalModel)
	if err != nil {
		return nil, err
	}
	record.maxNormLimit = slices.Max(slices.Collect(maps.Values(limits)))
	nextTask, err := client.WaitForTask(ctx, number+1)
	if err != nil {
		return nil, err
	}
	if record.nextModel, err = nextTask.GetModel(ctx); err != nil {
		return nil, err
	}
	for _, member := range members {
		record.hasGarbage = record.hasGarbage || member.isMalicious
		if member.isCredited {
			record.creditedUpdates = append(record.creditedUpdates, member.update)
		}
	}
	return record, nil
}

// checkResult describes the result, or returns an error if the next model is not the expected one.
func (record *roundRecord) checkResult(settings membership.Settings) (comment string, err error) {
	result := record.result
	switch {
	case result.IsFailed:
		return "failed: " + result.AbortReason, nil
	case result.IsRepeated:
		return "repeated: " + result.AbortReason, nil
	case !result.IsPublished:
		return "aborted: " + result.AbortReason, nil
	case record.hasGarbage && !bytes.Equal(record.nextModel, record.globalModel):
		return "", errors.New("the garbage update has changed the model")
	case record.hasGarbage:
		return fmt.Sprintf("skipped: the aggregate's norm is %d times its budget, so the model stays",
			result.AggregateNorm/result.NormBudget), nil
	case result.ContributionCount != len(record.creditedUpdates):
		return "", fmt.Errorf("the ledger credits %d workstations, but %d have a receipt",
			result.ContributionCount, len(record.creditedUpdates))
	case settings.GetOptimizer().Algorithm != "":
		return fmt.Sprintf("not compared: %s does not step by the mean", settings.ServerOptimizer), nil
	}
	deviation, err := record.compareWithAverage(settings)
	return fmt.Sprintf("%.1e, within the rounding bound %.1e", deviation.Distance, deviation.Bound), err
}

// compareWithAverage returns an error unless a published round has moved the model by the mean of the clipped updates
// that have a receipt, within the bound on rounding.
func (record *roundRecord) compareWithAverage(settings membership.Settings) (synthetic.Deviation, error) {
	result := record.result
	settings.NormLimit = record.maxNormLimit
	encoding := settings.GetEncoding(nil, result.ContributionCount+result.DropoutCount)
	deviation, err := synthetic.CompareWithAverage(record.globalModel, record.nextModel,
		record.creditedUpdates, encoding)
	if err == nil && deviation.Distance > deviation.Bound {
		err = fmt.Errorf("the ledger's model differs from the mean of the clipped updates by %g, expected at most %g",
			deviation.Distance, deviation.Bound)
	}
	return deviation, err
}

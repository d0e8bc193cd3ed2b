package demo

import (
	"context"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/cli/synthetic"
	"tavora.example/fedledger/workstation"
)

// roundRecord holds what the ledger made of a round, beside the plain updates that only the demo can see.
type roundRecord struct {
	result    *workstation.Result
	nextModel []byte
	// creditedModels holds the trained model of each workstation that has a receipt.
	creditedModels [][]byte
	duration       time.Duration
}

func fetchRoundRecord(ctx context.Context, members []*member, number uint64) (_ *roundRecord, err error) {
	record, client := &roundRecord{}, members[0].client
	if record.result, err = client.WaitForResult(ctx, number); err != nil {
		return nil, err
	}
	nextRound, err := client.WaitForRound(ctx, number+1)
	if err != nil {
		return nil, err
	}
	if record.nextModel, err = nextRound.GetModel(ctx); err != nil {
		return nil, err
	}
	for _, member := range members {
		if member.isCredited {
			record.creditedModels = append(record.creditedModels, member.trainedModel)
		}
	}
	return record, nil
}

// compareWithAverage returns an error unless the next model of a published round is, within the rounding bound,
// the mean of exactly the models that have a receipt.
func (record *roundRecord) compareWithAverage() (synthetic.Deviation, error) {
	result := record.result
	if result.ContributionCount != len(record.creditedModels) {
		return synthetic.Deviation{}, fmt.Errorf("the ledger credits %d workstations, but %d have a receipt",
			result.ContributionCount, len(record.creditedModels))
	}
	deviation, err := synthetic.CompareWithAverage(record.nextModel, record.creditedModels,
		result.ContributionCount+result.DropoutCount)
	if err == nil && deviation.Distance > deviation.Bound {
		err = fmt.Errorf("the ledger's model differs from plain federated averaging by %g, expected at most %g",
			deviation.Distance, deviation.Bound)
	}
	return deviation, err
}

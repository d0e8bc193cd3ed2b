package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/protocol"
)

// WaitUntilComplete waits until the validator is ready and stores all that the loss of another one's disk would need.
// A checkpoint then covers the log as it was at that time, so that the validator can prove its receipts.
func (client *Client) WaitUntilComplete(
	ctx context.Context, allowsMissingModels bool,
) (status *protocol.Status, err error) {
	var completeSize int64
	err = pollUntilSuccess(ctx, func() (err error) {
		status, err = client.GetStatus(ctx)
		switch {
		case err != nil:
			return err
		case !status.IsReady || status.IsBlockMissing:
			return errors.New("the validator is not ready or lacks certified blocks; run 'fedledger doctor'")
		case status.MissingEntryCount > 0:
			return fmt.Errorf("the validator lacks %d of %d log entries", status.MissingEntryCount, status.LogSize)
		case status.MissingArtifactCount > 0 && !allowsMissingModels:
			return fmt.Errorf("the validator lacks %d retained models or aggregates; if no peer has them any more, "+
				"add --allow-missing-models", status.MissingArtifactCount)
		}
		completeSize = cmp.Or(completeSize, status.LogSize)
		if status.CheckpointSize < completeSize {
			return fmt.Errorf("the validator's checkpoint covers %d of %d log entries; run 'fedledger doctor'",
				status.CheckpointSize, completeSize)
		}
		return nil
	})
	return status, err
}

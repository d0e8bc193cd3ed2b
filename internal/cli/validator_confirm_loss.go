package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
)

func newValidatorConfirmLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-loss [HOSPITAL...]",
		Short: "After a quorum has lost its data, let the running validator go on without the named hospitals",
		Long: `After a quorum has lost its data, restored validators wait until they have heard from every validator,
because any of them may hold the only copy of the latest entries. This command ends the wait for each HOSPITAL.
Entries that only those hospitals hold are abandoned, so ask each of them first. A quorum of hospitals must confirm.
Without a HOSPITAL, it ends the wait for no hospital: it only abandons a certified block that no validator holds.
At a validator that waits for no hospital and no block, it changes nothing and succeeds.
Confirmations accumulate. They last until the ledger has gone on, or until the validator stops.`,
	}
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, hospitals []string,
	) (*report, error) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		// A validator without a ledger may begin to wait later, so its refusal stands.
		if len(status.AwaitedHospitals) == 0 && !status.IsBlockMissing && !status.HasLostLedger {
			return newReport(status, "the validator waits for no hospital and no block, so nothing was confirmed"), nil
		}
		status, err = client.ConfirmLoss(ctx, hospitals)
		if err != nil {
			return nil, err
		}
		if len(status.AwaitedHospitals) > 0 {
			return newReport(status, "confirmed; the validator still waits for %q", status.AwaitedHospitals), nil
		}
		return newReport(status, "confirmed; once a quorum has, the ledger continues from round %d with %d log entries",
			status.Round, status.LogSize), nil
	})
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// statusRoundCount is the number of rounds in the text form of a status.
const statusRoundCount = 5

func newValidatorStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Print the running validator's round, peers and latest results", Args: cobra.NoArgs,
	}
	waits := command.Flags().Bool("wait", false,
		"wait until the validator is up, has caught up, and stores the whole log and the retained models")
	publishedCount := command.Flags().Uint16("wait-rounds", 0,
		"like --wait, then wait until this many new rounds are published")
	allowsMissingModels := command.Flags().Bool("allow-missing-models", false,
		"do not wait for retained models and aggregates, as when no peer has them any more")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, _ []string,
	) (_ *report, err error) {
		var status *protocol.Status
		if *waits || *publishedCount > 0 {
			status, err = client.WaitUntilReady(ctx, int(*publishedCount))
			if err == nil {
				status, err = client.WaitUntilComplete(ctx, *allowsMissingModels)
			}
		} else {
			status, err = client.GetStatus(ctx)
		}
		if err != nil {
			return nil, err
		}
		return &report{status, func(table io.Writer) { writeValidatorStatus(table, status) }}, nil
	})
}

func writeValidatorStatus(table io.Writer, status *protocol.Status) {
	fmt.Fprintf(table, "hospital\t%s\nready\t%t\nround\t%d, %v\nepoch\t%d\nquorum\t%d of %d\nlog entries\t%d, %d "+
		"certified\n",
		cmp.Or(status.Hospital, "none: the key is not in this epoch's committee"), status.IsReady, status.Round,
		status.Phase, status.Epoch,
		status.Quorum, len(status.Peers), status.LogSize, status.CheckpointSize)
	if status.Study != "" {
		fmt.Fprintf(table, "study of the round\t%s\n", status.Study)
	}
	fmt.Fprintf(table, "privacy\t%s\n", cmp.Or(status.PrivacyObstacle, status.Privacy))
	if status.UpdateBits == membership.PackedUpdateBits || status.PackingObstacle != "" {
		fmt.Fprintf(table, "updates\t%s\n", cmp.Or(status.PackingObstacle, "packed to 15 bits"))
	}
	if status.Conflict != "" {
		fmt.Fprintf(table, "halted\t%s; run 'fedledger doctor'\n", status.Conflict)
	}
	if status.UpgradeHalt != nil {
		fmt.Fprintf(table, "upgrade\t%v\n", status.UpgradeHalt)
	}
	writeFailingTasks(table, status.FailingTasks)
	for _, progress := range status.Transfers {
		fmt.Fprintf(table, "%s\t%v\n", progress.Subject, progress)
	}
	if status.MissingEntryCount > 0 || status.MissingArtifactCount > 0 {
		fmt.Fprintf(table, "not stored yet\t%d log entries, %d retained models and aggregates\n",
			status.MissingEntryCount, status.MissingArtifactCount)
	}
	if len(status.AwaitedHospitals) > 0 {
		fmt.Fprintf(table, "waits for\t%q; run 'fedledger doctor'\n", status.AwaitedHospitals)
	} else if status.IsBlockMissing {
		fmt.Fprintf(table, "waits for\tthe blocks after height %d; run 'fedledger doctor'\n", status.Height)
	}
	fmt.Fprintln(table, "\nvalidator\tconnected\tround\theight")
	for _, peer := range status.Peers {
		fmt.Fprintf(table, "%s\t%t\t%d\t%d\n", peer.Hospital, peer.IsConnected, peer.Round, peer.Height)
	}
	fmt.Fprintln(table, "\nround\toutcome\teligible\tchecked in\tcredited\tlongest wait")
	for _, round := range status.Rounds[max(0, len(status.Rounds)-statusRoundCount):] {
		longestWait := "-"
		if len(round.Waits) > 0 {
			wait := round.Waits[0]
			longestWait = fmt.Sprintf("%.1f s for %q: %s", wait.Duration.Seconds(), wait.Hospital, wait.Step)
			if wait.ServedHospital != "" {
				longestWait += fmt.Sprintf(", by its own account for a workstation of %q", wait.ServedHospital)
			}
			if wait.Step == protocol.StepQuorum {
				longestWait = fmt.Sprintf("%.1f s for a quorum; silent: %q",
					wait.Duration.Seconds(), wait.SilentHospitals)
			}
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%s\n", round.Round, cmp.Or(round.Outcome, "-"),
			round.EligibleCount, round.RosterCount, round.CreditedCount, longestWait)
	}
}

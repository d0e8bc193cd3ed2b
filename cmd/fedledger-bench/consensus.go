package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/testing/bench/finality"
)

func newConsensusCommand() *cobra.Command {
	var options finality.Options
	command := &cobra.Command{
		Use: "consensus", Short: "Measure the time to finality of consensus alone", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", 60, "number of validator processes")
	flags.IntVar(&options.PayloadBytes, "payload-bytes", 300, "size of a payload's body")
	flags.IntVar(&options.BurstPayloadCount, "burst-payloads", 2400, "number of payloads in a burst")
	flags.IntVar(&options.LightSampleCount, "light-samples", 200, "number of single payloads to time")
	flags.IntVar(&options.BurstSampleCount, "burst-samples", 10, "number of bursts to time")
	flags.StringVar(&options.WorkDirectory,
		"work-directory", "", "where to create the directory for the stores (default: the temporary directory)")
	isRotating := flags.Bool("rotate-leader", false, "change the leader in every view")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *isRotating {
			options.LeaderPolicy = consensus.RotatingLeader
		}
		if options.BenchPath, err = os.Executable(); err != nil {
			return err
		}
		return finality.Run(command.Context(), options, command.OutOrStdout())
	}
	return command
}

func newReplicaCommand() *cobra.Command {
	return &cobra.Command{
		Use: finality.ReplicaCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return finality.RunReplica(command.InOrStdin(), command.OutOrStdout(),
				slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		},
	}
}

package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
)

func addValidatorDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("directory", ".", "validator directory, with config.toml and keys/")
}

// configureOperatorCommand is configureReportCommand for a command that talks to the hospital's own validator.
func configureOperatorCommand(
	command *cobra.Command, run func(ctx context.Context, client *operator.Client, arguments []string) (*report, error),
) *cobra.Command {
	directory := addValidatorDirectoryFlag(command)
	address := command.Flags().String("validator-address", "",
		"host:port of the hospital's validator (default: its listen_address)")
	timeout := command.Flags().Duration("timeout", 30*time.Minute, "give up after this time")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		client, err := operator.NewClient(*directory, *address)
		if err != nil {
			return nil, err
		}
		defer client.Close()
		client.OnActionLimit = func(round uint64) {
			command.PrintErrf("this hospital has reached its limit of actions in round %d; waiting for round %d, "+
				"at most until --timeout of %v has passed\n", round, round+1, *timeout)
		}
		client.OnLeadChangeQueued = func(round uint64) {
			command.PrintErrf("waiting for the end of round %d, which applies or rejects the change\n", round)
		}
		client.OnSlowRequest = func(awaited string) {
			command.PrintErrf("waiting for %s, at most until --timeout of %v has passed; 'fedledger doctor' shows "+
				"faults\n", awaited, *timeout)
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout,
			fmt.Errorf("--timeout of %v has passed", *timeout))
		defer cancel()
		return run(ctx, client, arguments)
	})
}

// requireFlags makes command fail unless each of names is given.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

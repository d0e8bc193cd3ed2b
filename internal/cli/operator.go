package cli

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
)

// report is a command's result: value for --json, and otherwise what printText writes, with tab-separated columns.
type report struct {
	value     any
	printText func(table io.Writer)
}

// reportFunction runs a command. A report that it returns together with an error is printed too.
type reportFunction func(arguments []string) (*report, error)

// configureReportCommand adds --json to command and makes it print the report of run.
func configureReportCommand(command *cobra.Command, run reportFunction) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := run(arguments)
		if result == nil {
			return err
		}
		var writeErr error
		if *isJSON {
			writeErr = writeJSON(command.OutOrStdout(), result.value)
		} else {
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			result.printText(table)
			writeErr = table.Flush()
		}
		if err != nil {
			return err
		}
		return writeErr
	}
	return command
}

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

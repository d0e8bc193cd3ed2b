// Package cli defines the fedledger command. Each command group has one file, whose constructor NewRootCommand lists.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// NewRootCommand returns the fedledger command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "fedledger",
		Short:         "Federated learning with secure aggregation on a Byzantine-fault-tolerant ledger",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newAuditCommand(),
		newAuditorCommand(),
		newDemoCommand(),
		newDoctorCommand(),
		newEncryptionCommand(),
		newGatewayCommand(),
		newGenesisCommand(),
		newGovernanceCommand(),
		newHospitalCommand(),
		newModelCommand(),
		newQueryCommand(),
		newStudyCommand(),
		newValidatorCommand(),
		newVersionCommand(),
		newWorkstationCommand(),
	)
	addUsageToArgumentErrors(root)
	RequireDecimalFlags(root)
	return root
}

// addUsageToArgumentErrors makes each command below parent state its usage or its subcommands when its arguments are
// wrong.
func addUsageToArgumentErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		addUsageToArgumentErrors(command)
		validateArguments, expected := command.Args, "usage: "+command.UseLine()
		if validateArguments == nil {
			continue
		}
		if command.HasSubCommands() {
			var names []string
			for _, subcommand := range command.Commands() {
				names = append(names, subcommand.Name())
			}
			expected = "expected one of " + strings.Join(names, ", ")
		}
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validateArguments(command, arguments); err != nil {
				return fmt.Errorf("%w; %s", err, expected)
			}
			return nil
		}
	}
}

// Main runs the command line of the process and returns its exit code. The first SIGINT or SIGTERM ends the
// command's context, and a second one ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if err := NewRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "fedledger:", err)
		exitCode, _ := classifyError(err)
		return exitCode
	}
	return 0
}

// newGroupCommand returns a command that only holds subcommands. Unlike Cobra's default, it fails on an unknown one.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

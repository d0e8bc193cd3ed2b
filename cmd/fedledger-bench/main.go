// Command fedledger-bench runs scenarios against real validators and simulated workstations, and checks the results.
// docs/benchmarks.md describes it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/injector"
	"tavora.example/fedledger/internal/testing/bench/namespaces"
	"tavora.example/fedledger/internal/validator/heap"
)

func main() { os.Exit(runCommandLine()) }

func runCommandLine() int {
	// A run talks only to its own validators, and a proxy would distort its times. Partition proxies are set per
	// child process, and a Byzantine validator keeps its own.
	if len(os.Args) < 2 || os.Args[1] != injector.ByzantineCommand {
		_ = os.Setenv("NO_PROXY", "*")
	}
	heap.Manage()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process.
	root := &cobra.Command{
		Use: "fedledger-bench", Short: "Run and check fedledger scenarios", SilenceErrors: true, SilenceUsage: true,
	}
	root.AddCommand(
		newRunCommand(), newGenerateCommand(), newConsensusCommand(),
		newPrepareCommand(), newInstallCommand(), newHospitalCommand(), newMergeCommand(),
		newWaitCommand(), newNamespacesCommand(),
		newTrafficCommand(namespaces.SinkCommand, "Receive cross traffic", namespaces.RunSink),
		newTrafficCommand(namespaces.UploadCommand, "Send cross traffic to a sink", namespaces.RunUpload),
		newByzantineCommand(), newProxyCommand(), newReplicaCommand(),
	)
	cli.RequireDecimalFlags(root)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "fedledger-bench:", err)
		return 1
	}
	return 0
}

// requireFlags panics if command has no flag with one of names.
func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
	return command
}

func newByzantineCommand() *cobra.Command {
	return &cobra.Command{
		Use: injector.ByzantineCommand + " DIRECTORY INDEX", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			index, err := strconv.Atoi(arguments[1])
			if err != nil {
				return err
			}
			return injector.RunByzantineValidator(command.Context(),
				localcluster.Layout{Directory: arguments[0]}, index)
		},
	}
}

func newProxyCommand() *cobra.Command {
	return &cobra.Command{
		Use: injector.ProxyCommand + " SETTINGS", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return injector.RunProxy(command.Context(), arguments[0])
		},
	}
}

package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/testing/bench/namespaces"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func newNamespacesCommand() *cobra.Command {
	var options namespaces.Options
	logLevel := config.GetDefault().LogLevel
	command := &cobra.Command{
		Use: "namespaces SCENARIO", Short: "Run a scenario over real TCP, with its links in the kernel (needs root)",
		Args: cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		input, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		if options.BenchPath, err = os.Executable(); err != nil {
			return err
		}
		options.ProductPath = filepath.Join(filepath.Dir(options.BenchPath), "fedledger")
		if options.WorkDirectory == "" {
			if options.WorkDirectory, err = os.MkdirTemp("", "fedledger-bench-"); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(options.WorkDirectory)) }()
		}
		options.Summary = command.OutOrStdout()
		options.Configure = func(_ int, configuration *config.Config) { configuration.LogLevel = logLevel }
		return namespaces.Run(command.Context(), input, options)
	}
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output", "", "directory for the results")
	flags.StringVar(&options.WorkDirectory, "data", "", dataUsage+" (default: a temporary one)")
	flags.StringVar(&options.CongestionControl, "congestion-control", "cubic", "the algorithm of all TCP flows")
	flags.IntSliceVar(&options.UploadingHospitals, "cross-traffic", nil,
		"hospitals that share their link with one endless upload")
	flags.TextVar(&logLevel, "log-level", logLevel, "log level of the validators")
	return requireFlags(command, "output")
}

func newTrafficCommand(name, summary string, run func(context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " HOST:PORT", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return run(command.Context(), arguments[0]) },
	}
}

package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/testing/bench/runner"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// addSiteFlags defines the flags of a command that runs workstations, and makes it call run with options filled in.
func addSiteFlags(command *cobra.Command, options *runner.Options, run func(arguments []string) error) {
	flags := command.Flags()
	flags.StringVar(&options.ProductPath, "fedledger", "", "the fedledger binary (default: beside this one)")
	flags.DurationVar(&options.StallTimeout, "stall-timeout", 0,
		"longest time for one phase (default: from the scenario)")
	memoryGigabytes := flags.Float64("memory-gb", 0,
		"memory for the runner and its validators (default: 96, or 3/4 of the machine if less)")
	profilePath := flags.String("cpu-profile", "", "write a CPU profile of the runner to this file")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if *memoryGigabytes < 0 || options.StallTimeout < 0 {
			return fmt.Errorf("--memory-gb is %v and --stall-timeout is %v, expected no negative value",
				*memoryGigabytes, options.StallTimeout)
		}
		options.MemoryLimitBytes, options.Logger = int64(*memoryGigabytes*1e9),
			slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if options.BenchPath, err = os.Executable(); err != nil {
			return err
		}
		if options.ProductPath == "" {
			options.ProductPath = filepath.Join(filepath.Dir(options.BenchPath), "fedledger")
		}
		if *profilePath == "" {
			return run(arguments)
		}
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		if err = pprof.StartCPUProfile(file); err == nil {
			err = run(arguments)
			pprof.StopCPUProfile()
		}
		return errors.Join(err, file.Close())
	}
}

func newRunCommand() *cobra.Command {
	var options runner.RunOptions
	logLevel := config.GetDefault().LogLevel
	var timeoutFactor uint8
	command := &cobra.Command{
		Use: "run SCENARIO", Short: "Run a scenario on this machine and check it", Args: cobra.ExactArgs(1),
	}
	addSiteFlags(command, &options.Options, func(arguments []string) error {
		input, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		options.Summary = command.OutOrStdout()
		options.Configure = func(configuration *config.Config) {
			configuration.LogLevel = logLevel
			configuration.TimeoutFactor = host.TimeoutFactor(timeoutFactor)
		}
		return runner.Run(command.Context(), input, options)
	})
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output", "", "directory for the results")
	flags.StringVar(&options.WorkDirectory,
		"work-directory", "", "where to create the directory for keys and data (default: the temporary directory)")
	flags.IntVar(&options.ProcessCount, "processes", 0,
		"number of processes for the workstations (default: from the limit on open files)")
	flags.Uint8Var(&timeoutFactor, "timeout-factor", 1, "the timeout_factor of all validators and gateways")
	flags.BoolVar(&options.KeepsWorkDirectory, "keep", false, "keep the keys and data afterwards")
	flags.BoolVar(&options.EnablesPprof, "pprof", false, "give each validator a pprof address and log it")
	flags.TextVar(&logLevel, "log-level", logLevel, "log level of the validators")
	return requireFlags(command, "output")
}

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{Use: "generate", Short: "Print a random scenario", Args: cobra.NoArgs}
	seed := command.Flags().Uint64("seed", 0, "determines the whole scenario")
	maxHospitalCount := command.Flags().Int("max-hospitals", 60, "upper limit on the number of hospitals")
	command.RunE = func(command *cobra.Command, _ []string) error {
		generated, err := scenario.Generate(*seed, *maxHospitalCount)
		if err != nil {
			return err
		}
		content, err := generated.Format()
		if err == nil {
			_, err = command.OutOrStdout().Write(content)
		}
		return err
	}
	return requireFlags(command, "seed")
}

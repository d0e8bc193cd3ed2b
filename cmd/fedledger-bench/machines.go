package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/runner"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const (
	planUsage  = "directory that prepare wrote"
	indexUsage = "hospital indexes, separated by commas"
	dataUsage  = "new directory for keys, data and logs"
)

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "prepare SCENARIO", Short: "Found the consortium of a run on several machines", Args: cobra.ExactArgs(1),
	}
	addresses := command.Flags().StringSlice("addresses", nil,
		"HOST:PORT of each validator, separated by commas; members take the following ports of those hosts in turn")
	directory := command.Flags().String("output", "", "new directory for the plan, to be copied to every machine")
	logLevel := config.GetDefault().LogLevel
	command.Flags().TextVar(&logLevel, "log-level", logLevel, "log level of the validators")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		input, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		return runner.Prepare(input, *directory, *addresses, func(_ int, configuration *config.Config) {
			configuration.LogLevel = logLevel
		})
	}
	return requireFlags(command, "addresses", "output")
}

func newInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "install", Short: "Set up external validators from a plan and print their directories", Args: cobra.NoArgs,
	}
	indexes := command.Flags().IntSlice("index", nil, indexUsage)
	planDirectory := command.Flags().String("plan", "", planUsage)
	dataDirectory := command.Flags().String("data", "", dataUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		directories, err := runner.Install(*planDirectory, *dataDirectory, *indexes)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(directories, "\n"))
		}
		return err
	}
	return requireFlags(command, "index", "plan", "data")
}

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "wait", Short: "Wait for a phase of a running plan, to time an external fault", Args: cobra.NoArgs,
	}
	var fault scenario.ValidatorFault
	planDirectory := command.Flags().String("plan", "", planUsage)
	index := command.Flags().Int("index", 0, "index of the first validator to ask")
	command.Flags().IntVar(&fault.Round, "round", 0, "number of the round")
	command.Flags().StringVar(&fault.Phase, "phase", "", "check_in, submit or recovery")
	command.RunE = func(command *cobra.Command, _ []string) error {
		position := monitor.Position{Round: fault.Round, Phase: fault.GetPhase()}
		if position.Phase == 0 {
			return fmt.Errorf("--phase is %q, expected check_in, submit or recovery", fault.Phase)
		}
		return runner.WaitForPhase(command.Context(), *planDirectory, *index, position)
	}
	return requireFlags(command, "plan", "round", "phase")
}

func newHospitalCommand() *cobra.Command {
	var options runner.HospitalOptions
	command := &cobra.Command{
		Use: "hospital", Short: "Run some hospitals of a plan on this machine", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	startSeconds := flags.Float64("start-at", 0,
		"Unix time at which the workstations of all machines start (default: the merge starts them through --serve)")
	addSiteFlags(command, &options.Options, func([]string) error {
		if *startSeconds != 0 {
			options.StartAt = time.UnixMilli(int64(*startSeconds * 1000))
		}
		return runner.RunHospitals(command.Context(), options)
	})
	flags.IntSliceVar(&options.Indexes, "index", nil, indexUsage)
	flags.StringVar(&options.PlanDirectory, "plan", "", planUsage)
	flags.StringVar(&options.DataDirectory, "data", "", dataUsage)
	flags.StringVar(&options.OutputDirectory, "output", "", "directory for this machine's part file")
	flags.BoolVar(&options.IsExternal, "external-validator", false,
		"run only the workstations; someone else runs the validators and injects their faults")
	flags.BoolVar(&options.ExportsContents, "export-contents", false,
		"also write the log and the aggregates, which a merge of directories needs from one machine")
	flags.StringVar(&options.ServeAddress, "serve", "", "HOST:PORT on which a merge can download the part file")
	flags.DurationVar(&options.Linger, "linger", 2*time.Minute,
		"how long to stay up after the run, unless a merge ends first")
	command.MarkFlagsOneRequired("start-at", "serve")
	return requireFlags(command, "index", "plan", "data", "output")
}

func newMergeCommand() *cobra.Command {
	var options runner.MergeOptions
	command := &cobra.Command{
		Use: "merge [PART_DIRECTORY...]", Short: "Merge and check the parts of a run on several machines",
		RunE: func(command *cobra.Command, directories []string) error {
			options.PartDirectories, options.Summary = directories, command.OutOrStdout()
			return runner.Merge(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.PlanDirectory, "plan", "", planUsage)
	flags.StringVar(&options.OutputDirectory, "output", "", "directory for the results")
	flags.StringSliceVar(&options.Endpoints, "from", nil,
		"the --serve addresses of running machines, separated by commas")
	flags.IntVar(&options.EndpointPort, "from-port", 0, "the --serve port on the host of every validator")
	return requireFlags(command, "plan", "output")
}

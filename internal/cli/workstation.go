package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

func newWorkstationCommand() *cobra.Command {
	return newGroupCommand("workstation", "Train a model through the ledger",
		newWorkstationInitCommand(),
		newWorkstationJoinCommand(),
		newWorkstationRunCommand(),
		newWorkstationStandbyCommand(),
		newWorkstationStatusCommand(),
	)
}

func addWorkstationDirectoryFlag(command *cobra.Command, directory *agent.Directory) {
	command.Flags().StringVar((*string)(directory),
		"directory", ".", "workstation directory, with config.toml and identity.key")
}

func addWorkstationConfigFlags(command *cobra.Command, configuration *agent.Config) {
	flags := command.Flags()
	flags.Uint32Var(&configuration.SampleCount, "sample-count", 0,
		"the number of training samples, until the trainer reports one")
	flags.StringVar(&configuration.ValidatorAddress,
		"validator-address", "", "host:port of the hospital's validator, if not the address on the ledger")
}

func newWorkstationInitCommand() *cobra.Command {
	var directory agent.Directory
	var name string
	var maxSampleCount uint32
	configuration := agent.GetDefaultConfig()
	command := &cobra.Command{
		Use:   "init --name NAME --max-sample-count COUNT",
		Short: "Create a workstation's key and configuration, and print its line of the enrollment list",
		Long: "Create a workstation's key and configuration, and print name,public_key,max_sample_count for the\n" +
			"hospital's enrollment list. With --hospital, a fourth value proves that the key belongs to it.\n" +
			"An existing key or configuration is never changed.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := membership.ValidateName(name); err != nil {
				return fmt.Errorf("--name: %w", err)
			}
			if minCount := max(1, configuration.SampleCount); maxSampleCount < minCount ||
				maxSampleCount > membership.MaxSampleCount {
				return fmt.Errorf("--max-sample-count is %d, expected %d to %d",
					maxSampleCount, minCount, membership.MaxSampleCount)
			}
			_, keptPaths, err := directory.Initialize(configuration)
			if err != nil {
				return err
			}
			printKeptPaths(command, keptPaths...)
			return writeEnrollmentLine(command.OutOrStdout(), directory, name, configuration.Hospital, maxSampleCount)
		},
	}
	addWorkstationDirectoryFlag(command, &directory)
	flags := command.Flags()
	flags.StringVar(&name, "name", "", "the workstation's name on the ledger")
	flags.Uint32Var(&maxSampleCount, "max-sample-count", 0,
		"the most samples that the workstation may ever claim in a round")
	flags.StringVar(&configuration.Hospital,
		"hospital", "", "the workstation's hospital; required unless the genesis file enrolls the key")
	flags.StringVar(&configuration.GenesisPath, "genesis", configuration.GenesisPath,
		"the genesis file; a relative path starts at --directory")
	addWorkstationConfigFlags(command, &configuration)
	return command
}

// maxAgentThreadCount leaves the other cores to clinical work. Only encoding and sketching could use them, and waking
// them for that and for each garbage collection costs a seventh of a round's processor time (journal/update-cpu.md).
const maxAgentThreadCount = 2

func newWorkstationRunCommand() *cobra.Command {
	var options agent.Options
	command := &cobra.Command{
		Use:   "run [-- COMMAND...]",
		Short: "Take part in each round until SIGINT or SIGTERM",
		Long: "Take part in each round until SIGINT or SIGTERM.\n\n" +
			"COMMAND runs once a round. It reads the model from the safetensors file $FEDLEDGER_INPUT and writes the " +
			"trained\n" +
			"model to $FEDLEDGER_OUTPUT. Without COMMAND, a trainer connects to exchange/trainer.sock in the " +
			"directory.\n\n" +
			"Without COMMAND and --study, it serves each table [studies.NAME] of config.toml, if there are any. The\n" +
			"socket of a study is under studies/NAME. It exits with status 0 once all its studies have ended.",
		Example: "  fedledger workstation run --directory ct-scanner-1 -- python train.py",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return errors.New("the trainer's command must follow --")
			}
			if os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxAgentThreadCount))
			}
			options.Command, options.Stdout, options.Stderr = arguments, command.OutOrStdout(), command.ErrOrStderr()
			return explainPermissionError(agent.Run(command.Context(), options), string(options.Directory))
		},
	}
	addWorkstationDirectoryFlag(command, &options.Directory)
	flags := command.Flags()
	flags.Func("study", "serve only the study or query `NAME`", func(name string) error {
		if options.Study != "" {
			return errors.New("expected one study; to serve several, give config.toml a table [studies.NAME] for each")
		}
		options.Study = name
		return nil
	})
	flags.StringVar(&options.DataVersion, "data-version", "", "a public label of the data, which contributions sign")
	flags.StringVar(&options.AllowedTrainer, "allowed-trainer", "",
		"run COMMAND inside the study's delivered trainer archive, which must have this SHA-256 digest")
	flags.Uint64Var(&options.LastRound, "last-round", 0,
		"exit after this round, plus one for each repeated round; 0 for never")
	return command
}

// writeEnrollmentLine writes the CSV line of the workstation in directory. With an empty hospital it has no proof.
func writeEnrollmentLine(output io.Writer, directory agent.Directory, name, hospital string, maxCount uint32) error {
	key, err := keyfile.LoadIdentity(string(directory))
	if err != nil {
		return err
	}
	fields := []string{name, key.GetPublicKey().FormatWithChecksum(), fmt.Sprint(maxCount)}
	if hospital != "" {
		fields = append(fields, fmt.Sprintf("%x", governance.ProvePossession(key, hospital)))
	}
	return csv.NewWriter(output).WriteAll([][]string{fields})
}

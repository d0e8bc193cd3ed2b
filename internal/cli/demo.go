package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/demo"
	"tavora.example/fedledger/internal/membership"
)

const (
	demoValidatorCount          = 60
	demoWorkstationsPerHospital = 40
	// ownModelValidatorCount is small because every workstation runs the user's trainer on this machine.
	ownModelValidatorCount = 4
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	var own demo.OwnModel
	command := &cobra.Command{
		Use:   "demo [--model FILE [-- COMMAND...]]",
		Short: "Train a diagnosis model on a whole consortium that runs on this machine",
		Long: `Found a consortium, start one process for each hospital, and train a small diagnosis model on
generated scans, with 5% dropouts. Each round's model is checked against the mean of the same updates,
after clipping. The demo chooses privacy=exact unless --set names another policy. Everything stops on exit or Ctrl-C.

With --model, each workstation is an agent process that runs COMMAND, or without one waits for a trainer on its
socket. $FEDLEDGER_PARTITION_INDEX and $FEDLEDGER_PARTITION_COUNT tell COMMAND which data to use.`,
		Example: `  fedledger demo
  fedledger demo --validators 4 --workstations 20 --malicious
  fedledger demo --validators 7 --studies 3
  fedledger demo --model model.safetensors --output trained.safetensors -- python train.py`,
	}
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", demoValidatorCount,
		"number of hospitals, each with one validator")
	flags.IntVar(&options.MemberCount, "members", 0, "number of further hospitals, each with only a gateway")
	flags.IntVar(&options.WorkstationCount, "workstations", 0,
		"number of workstations in all (default 40 for each hospital)")
	flags.IntVar(&options.RoundCount, "rounds", 5, "number of training rounds")
	flags.IntVar(&options.StudyCount, "studies", 0, "train this many studies, each on about half of the hospitals")
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the dropouts and the order of the scans")
	flags.StringVar(&options.Directory,
		"directory", "", "create and keep the keys, data and logs in this empty directory (default: a temporary one)")
	flags.StringToStringVar(&options.Settings, "set", nil,
		"`NAME=VALUE` changes a setting of the ledger, such as norm_limit=4; repeatable")
	flags.BoolVar(&options.HasMaliciousWorkstation, "malicious", false,
		"one workstation sends garbage from round 2 on, until an investigation names its hospital")
	flags.BoolVar(&options.HasTakeover, "takeover", false,
		"one validator is killed in round 2, and its hospital's standby gateway takes over")
	modelPath := flags.String("model", "",
		"train this safetensors file with the command after --, by default on 4 validators with one workstation each")
	flags.StringVar(&own.OutputPath, "output", "", "with --model: write the trained model to this file")
	flags.DurationVar(&own.Timeout, "training-timeout", 30*time.Minute,
		"with --model: the time that a round allows for training")
	configuration := flags.StringArray("configuration", nil,
		"with --model: a value for all trainers, as `KEY=VALUE` (repeatable)")
	loadModel := addManifestFlags(command)
	for _, name := range []string{"model", "malicious", "takeover"} {
		command.MarkFlagsMutuallyExclusive("studies", name)
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		modelFlags := []string{"output", "tensor", "training-timeout", "configuration"}
		hasModelFlag := slices.ContainsFunc(modelFlags, flags.Changed)
		switch {
		case len(arguments) > 0 && command.ArgsLenAtDash() != 0:
			return fmt.Errorf("unexpected argument %q: the trainer's command must follow --", arguments[0])
		case *modelPath == "" && (len(arguments) > 0 || hasModelFlag):
			return errors.New("a command, --output, --tensor, --training-timeout and --configuration need --model")
		case *modelPath == "" && options.Settings["privacy"] == string(membership.PrivacyDifferential):
			return errors.New("privacy=differential needs --model, as in examples/private_patients")
		case *modelPath != "" && options.HasMaliciousWorkstation:
			return errors.New("--malicious does not apply to --model, in which every workstation is a real agent")
		case *modelPath != "" && flags.Changed("seed"):
			return errors.New("--seed does not apply to --model: each trainer gets a fresh seed in each round")
		}
		return nil
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		workstationsPerHospital := demoWorkstationsPerHospital
		if *modelPath != "" {
			workstationsPerHospital = 1
			if !flags.Changed("validators") {
				options.ValidatorCount = ownModelValidatorCount
			}
		}
		if !flags.Changed("workstations") {
			options.WorkstationCount = workstationsPerHospital * (options.ValidatorCount + options.MemberCount)
		}
		if options.ExecutablePath, err = os.Executable(); err != nil {
			return err
		}
		defaults := membership.GetDefaultSettings(membership.PrivacyExact)
		if options.Settings, err = defaults.ExpandBudget(options.Settings, 0); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		if *modelPath == "" {
			return demo.Run(command.Context(), options, command.OutOrStdout(), command.ErrOrStderr())
		}
		if own.Manifest, own.Model, err = loadModel(*modelPath, nil); err != nil {
			return err
		}
		if options.Configuration, err = parseAssignments(*configuration); err != nil {
			return fmt.Errorf("--configuration: %w", err)
		}
		own.Command = arguments
		return demo.RunOwnModel(command.Context(), options, own, command.OutOrStdout())
	}
	return command
}

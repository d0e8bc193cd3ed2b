package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/demo"
)

// ownModelValidatorCount is small because every workstation runs the user's trainer on this machine.
const ownModelValidatorCount = 4

// addOwnModelMode adds --model to the demo command, whose other flags set options.
func addOwnModelMode(command *cobra.Command, options *demo.Options) {
	var own demo.OwnModel
	flags := command.Flags()
	modelPath := flags.String("model", "",
		"train this safetensors file with the command after --, by default on 4 validators with one workstation each")
	flags.StringVar(&own.OutputPath, "output", "", "with --model: write the trained model to this file")
	flags.DurationVar(&own.Timeout, "training-timeout", 30*time.Minute,
		"with --model: the time that a round allows for training")
	loadModel := addManifestFlags(command)
	command.Use += " [--model FILE [-- COMMAND...]]"
	command.Long += "\n\nWith --model, each workstation is an agent process that runs COMMAND, or without one waits " +
		"for a trainer on its\n" +
		"socket. $FEDLEDGER_PARTITION_INDEX and $FEDLEDGER_PARTITION_COUNT tell COMMAND which data to use."
	command.Example += "\n  fedledger demo --model model.safetensors --output trained.safetensors -- python train.py"
	command.Args = func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) > 0 && command.ArgsLenAtDash() != 0:
			return fmt.Errorf("unexpected argument %q: the trainer's command must follow --", arguments[0])
		case *modelPath == "" && (len(arguments) > 0 || flags.Changed("output") || flags.Changed("tensor") ||
			flags.Changed("training-timeout")):
			return errors.New("a command, --output, --tensor and --training-timeout need --model")
		case *modelPath != "" && options.HasMaliciousWorkstation:
			return errors.New("--malicious does not apply to --model, in which every workstation is a real agent")
		case *modelPath != "" && flags.Changed("seed"):
			return errors.New("--seed does not apply to --model: each trainer gets a fresh seed in each round")
		}
		return nil
	}
	runSyntheticDemo := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if *modelPath == "" {
			return runSyntheticDemo(command, arguments)
		}
		if !flags.Changed("validators") {
			options.ValidatorCount = ownModelValidatorCount
		}
		if !flags.Changed("workstations") {
			options.WorkstationCount = options.ValidatorCount + options.MemberCount
		}
		if options.ExecutablePath, err = os.Executable(); err != nil {
			return err
		}
		if own.Manifest, own.Model, err = loadModel(*modelPath, nil); err != nil {
			return err
		}
		own.Command = arguments
		return demo.RunOwnModel(command.Context(), *options, own, command.OutOrStdout())
	}
}

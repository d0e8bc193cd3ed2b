package cli

import (
	"os"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/demo"
)

const (
	demoValidatorCount          = 60
	demoWorkstationsPerHospital = 40
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Train a diagnosis model on a whole consortium that runs on this machine",
		Long: `Found a consortium, start one process for each hospital, and train a small diagnosis model on
generated scans, with 5% dropouts. Each round's model is checked against the mean of the same updates,
after clipping and up to their noise. Everything stops on exit or Ctrl-C.`,
		Example: "  fedledger demo\n  fedledger demo --validators 4 --workstations 20 --malicious",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.ExecutablePath, err = os.Executable(); err != nil {
				return err
			}
			if !command.Flags().Changed("workstations") {
				options.WorkstationCount = demoWorkstationsPerHospital * (options.ValidatorCount + options.MemberCount)
			}
			return demo.Run(command.Context(), options, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", demoValidatorCount,
		"number of hospitals, each with one validator")
	flags.IntVar(&options.MemberCount, "members", 0, "number of further hospitals, each with only a gateway")
	flags.IntVar(&options.WorkstationCount, "workstations", 0,
		"number of workstations in all (default 40 for each hospital)")
	flags.IntVar(&options.RoundCount, "rounds", 5, "number of training rounds")
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the dropouts and the order of the scans")
	flags.StringVar(&options.Directory,
		"directory", "", "create and keep the keys, data and logs in this new directory (default: a temporary one)")
	flags.StringToStringVar(&options.Settings, "set", nil,
		"`NAME=VALUE` changes a setting of the ledger, such as noise_ratio=0; repeatable")
	flags.BoolVar(&options.HasMaliciousWorkstation, "malicious", false,
		"one workstation sends garbage from round 2 on, until an investigation names its hospital")
	flags.BoolVar(&options.HasTakeover, "takeover", false,
		"one validator is killed in round 2, and its hospital's standby gateway takes over")
	addOwnModelMode(command, &options)
	return command
}

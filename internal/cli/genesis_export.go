package cli

import (
	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
)

func newGenesisExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the genesis file with the checkpoint of each change of validators so far",
		Long: `Write the genesis file with the checkpoint of each change of validators that this validator has accepted.
Give it to new hospitals, workstations and auditors: they then refuse whatever earlier validators sign.
The fingerprint changes with the validators, and is the same at every hospital. The validator may be running.`,
		Args: cobra.ExactArgs(1),
	}
	directory := addValidatorDirectoryFlag(command)
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		genesis, err := founding.ExportGenesis(*directory)
		if err != nil {
			return nil, err
		}
		return replaceGenesis(arguments[0], genesis)
	})
}

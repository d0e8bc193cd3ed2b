package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func newGatewayCommand() *cobra.Command {
	return newGroupCommand("gateway", "Operate a hospital's standby gateway, which serves while its validator is down",
		newGatewayInitCommand(), newRunCommand("gateway"), newValidatorStatusCommand(),
		newGatewayEnrollCommand(), newGatewayInviteCommand(), newGatewayRevokeCommand())
}

func newGatewayInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --hospital NAME --address HOST:PORT --genesis FILE",
		Short: "Create a standby gateway's directory and the file that enrolls it",
		Long: "Create keys/ and config.toml unless they exist, and write standby.json, which holds nothing secret.\n" +
			"An existing key or configuration is never changed.",
		Args: cobra.NoArgs,
	}
	var application founding.StandbyApplication
	flags := command.Flags()
	directory := flags.String("directory", ".", "the standby gateway's own directory")
	flags.StringVar(&application.Hospital, "hospital", "", "the hospital's name on the ledger")
	flags.StringVar(&application.Address, "address", "",
		"host:port at which the hospital's workstations dial the standby")
	flags.StringVar(&application.LocalAddress, "local-address", "",
		"host:port at which the hospital's own machines dial the standby (default: --address)")
	flags.StringVar(&application.ListenAddress, "listen-address", "",
		"local host:port to listen on (default: the port of --address, on all interfaces)")
	genesisPath := flags.String("genesis", "", "a recent genesis `FILE`, from 'fedledger genesis export'")
	requireFlags(command, "hospital", "address", "genesis")
	return configureReportCommand(command, func([]string) (*report, error) {
		genesis, err := founding.LoadDraft(*genesisPath)
		if err != nil {
			return nil, err
		}
		standby := membership.Standby{Address: application.Address, LocalAddress: application.LocalAddress}
		if err := standby.CheckDialedAddresses(); err != nil {
			return nil, err
		}
		enrollment, err := founding.InitializeStandby(*directory, application)
		if err != nil {
			return nil, err
		}
		err = founding.PrepareValidator(*directory, genesis, nil, "")
		if err != nil {
			return nil, err
		}
		return newReport(enrollment,
			"the standby has key %v\nat the validator, run 'fedledger gateway enroll' with %s",
			enrollment.Standby.Key.FormatWithChecksum(), filepath.Join(*directory, founding.StandbyFileName)), nil
	})
}

func newGatewayEnrollCommand() *cobra.Command {
	return configureOwnActionCommand(&cobra.Command{
		Use:   "enroll FILE",
		Short: "At the validator, enroll the standby gateway of a standby.json in place of any earlier one",
		Args:  cobra.ExactArgs(1),
	}, "enrolled", func(_ context.Context, _ *operator.Client, paths []string) ([]governance.Action, int, error) {
		enrollment, err := founding.LoadStandby(paths[0])
		return []governance.Action{{EnrollStandby: enrollment}}, 0, err
	})
}

func newGatewayRevokeCommand() *cobra.Command {
	return configureOwnActionCommand(&cobra.Command{
		Use: "revoke", Short: "At the validator, revoke the hospital's standby gateway", Args: cobra.NoArgs,
	}, "revoked", func(context.Context, *operator.Client, []string) ([]governance.Action, int, error) {
		return []governance.Action{{RevokeStandby: true}}, 0, nil
	})
}

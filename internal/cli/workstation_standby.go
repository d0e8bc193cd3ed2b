package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/invitation"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

// The two commands of this file make a workstation its hospital's standby gateway (journal/workstation-standby.md).

func newGatewayInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite WORKSTATION HOST:PORT",
		Short: "At the validator, make an enrolled workstation the standby gateway, in place of any earlier one",
		Long: "Print a command for WORKSTATION to standard error, and enroll the standby gateway that it creates.\n" +
			"The hospital's other workstations will dial it at HOST:PORT.",
		Example: "  fedledger gateway invite ct-7 ct-7.north.example:7400 --directory north",
		Args:    cobra.ExactArgs(2),
	}
	listen := addInvitationFlags(command)
	return configureOwnActionCommand(command, "enrolled", func(
		ctx context.Context, client *operator.Client, arguments []string,
	) ([]governance.Action, int, error) {
		offer := &invitation.StandbyOffer{Workstation: operator.NormalizeName(arguments[0]), Address: arguments[1]}
		standby := membership.Standby{Address: offer.Address}
		if err := standby.CheckDialedAddresses(); err != nil {
			return nil, 0, err
		}
		hospital, overview, err := fetchOwnHospital(ctx, client)
		if err != nil {
			return nil, 0, err
		}
		var isEnrolled bool
		offer.WorkstationKey, isEnrolled = indexActiveKeys(overview)[offer.Workstation]
		if !isEnrolled {
			return nil, 0, fmt.Errorf("hospital %q has no enrolled workstation %q; see 'fedledger hospital invite'",
				hospital.Name, offer.Workstation)
		}
		server := &invitation.Server{Offer: invitation.Offer{Standby: offer}}
		if err := completeOffer(&server.Offer, hospital, client.Directory); err != nil {
			return nil, 0, err
		}
		listener, created, err := listen(server, hospital)
		if err != nil {
			return nil, 0, err
		}
		command.PrintErrf("Run this on %s, in its agent's directory and as its user:\n"+
			"  fedledger workstation standby %s\n", offer.Workstation, created.FormatText())
		enrollment, err := server.ReceiveStandby(ctx, listener)
		if err == nil {
			// The validator may have closed the idle connection.
			_, err = client.WaitUntilReady(ctx, 0)
		}
		return []governance.Action{{EnrollStandby: enrollment}}, 0, err
	})
}

func newWorkstationStandbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "standby [INVITATION]",
		Short: "Make this workstation its hospital's standby gateway, through 'fedledger gateway invite'",
		Long: "Create a standby gateway in the subdirectory standby/, which 'fedledger workstation run' then runs.\n" +
			"INVITATION is what 'fedledger gateway invite' prints. It defaults to $" + invitationVariable + ".",
		Args: cobra.MaximumNArgs(1),
	}
	var directory agent.Directory
	addWorkstationDirectoryFlag(command, &directory)
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		if runtime.GOOS != "linux" {
			return nil, fmt.Errorf("this workstation runs %s, but a standby gateway needs Linux", runtime.GOOS)
		}
		parsed, err := parseInvitation(arguments)
		if err != nil {
			return nil, err
		}
		key, err := keyfile.LoadIdentity(string(directory))
		if err != nil {
			return nil, explainPermissionError(fmt.Errorf("--directory: %w", err), string(directory))
		}
		offer, err := parsed.FetchOffer(command.Context())
		if err != nil {
			return nil, err
		}
		if offer.Standby == nil {
			return nil, errors.New("the invitation is from 'hospital invite', expected one from 'gateway invite'")
		}
		if err := offer.Standby.CheckKey(key.GetPublicKey()); err != nil {
			return nil, err
		}
		enrollment, err := installStandby(directory.GetStandbyDirectory(), offer)
		if err != nil {
			return nil, err
		}
		if err := parsed.SendStandby(command.Context(), key, enrollment); err != nil {
			return nil, err
		}
		return newReport(enrollment, "the standby has key %s, and 'fedledger gateway invite' now enrolls it\n"+
			"it runs whenever this workstation's agent does; let the other workstations reach %s",
			enrollment.Standby.Key.FormatWithChecksum(), enrollment.Standby.Address), nil
	})
}

func installStandby(directory string, offer *invitation.Offer) (*governance.StandbyEnrollment, error) {
	genesis, err := membership.ParseGenesis(offer.GenesisFile)
	if err != nil {
		return nil, err
	}
	// An existing standby may hold the port itself.
	if !founding.IsStandbyDirectory(directory) {
		if err := checkPortIsFree(offer.Standby.Address); err != nil {
			return nil, err
		}
	}
	enrollment, err := founding.InitializeStandby(directory, founding.StandbyApplication{
		Hospital: offer.Hospital, Address: offer.Standby.Address, OmitsDashboard: true,
	})
	if err != nil {
		return nil, err
	}
	return enrollment, founding.PrepareValidator(directory, genesis, nil, offer.BootstrapPeer)
}

// checkPortIsFree keeps a standby that could never start from replacing one that works.
func checkPortIsFree(address string) error {
	_, port, _ := net.SplitHostPort(address)
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return fmt.Errorf("the standby needs the port of %s; free it, or invite with another: %w", address, err)
	}
	return listener.Close()
}

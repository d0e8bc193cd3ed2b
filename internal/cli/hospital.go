package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

const workstationListHelp = "FILE is CSV with the columns name,public_key,max_sample_count and optionally\n" +
	"possession_proof, as 'fedledger workstation init' prints them. A header allows other columns and orders."

func newHospitalCommand() *cobra.Command {
	return newGroupCommand("hospital", "Make a hospital's keys and manage its workstations",
		newHospitalInitCommand(), newHospitalEnrollCommand(), newHospitalRevokeCommand(),
		newHospitalInviteCommand(), newHospitalWorkstationsCommand(), newAcceptPrivacyCommand())
}

func newHospitalInitCommand() *cobra.Command {
	var application founding.Application
	command := &cobra.Command{
		Use:   "init --name NAME --address HOST:PORT",
		Short: "Create a hospital's directory and the signed request to found or join a consortium",
		Long: "Create keys/ and config.toml unless they exist, and write request.json, which holds nothing secret.\n" +
			"An existing key or configuration is never changed.\n\n" + workstationListHelp,
		Args: cobra.NoArgs,
	}
	directory, flags := addValidatorDirectoryFlag(command), command.Flags()
	flags.StringVar(&application.Name, "name", "", "the hospital's name on the ledger")
	flags.StringVar(&application.Address, "address", "",
		"host:port at which other hospitals dial the validator, or with --member the own workstations the gateway")
	flags.BoolVar(&application.IsMember, "member", false,
		"run only a gateway, which needs no open port and has no vote")
	flags.IntVar(&application.Quota, "quota", 50, "the most workstations that the hospital may have enrolled at once")
	flags.Uint64Var(&application.SampleQuota, "sample-quota", 0, "the most that its workstations' max_sample_count "+
		"may add up to (default: the sum in --workstations, or else the median of the other hospitals)")
	flags.Func("link-rate", "the `MBIT_S` that the link to other hospitals sustains in both directions, for a quorum "+
		"to approve (default 100)", func(text string) (err error) {
		application.LinkMbitPerSecond, err = membership.ParseLinkRate(text)
		return err
	})
	listenAddress := flags.String("listen-address", "",
		"local host:port to listen on (default: the port of --address, on all interfaces)")
	listPath := flags.String("workstations", "", "a founder's first workstations, as a `FILE`")
	requireFlags(command, "name", "address")
	return configureReportCommand(command, func([]string) (*report, error) {
		if *listPath != "" {
			enrollments, err := operator.LoadWorkstationList(*listPath)
			if err != nil {
				return nil, err
			}
			for _, enrollment := range enrollments {
				application.Workstations = append(application.Workstations, enrollment.GetWorkstation(application.Name))
			}
		}
		if err := membership.CheckDialedAddress(application.Address); err != nil {
			return nil, err
		}
		request, keptPaths, err := founding.InitializeHospital(*directory, application, *listenAddress)
		if err != nil {
			return nil, err
		}
		printKeptPaths(command, keptPaths...)
		return newReport(request,
			"hospital %q has key %v\nsend %s to the other hospitals",
			application.Name, request.Hospital.Key.FormatWithChecksum(),
			filepath.Join(*directory, founding.RequestFileName)), nil
	})
}

// actionLister returns the actions of a command, which concern count workstations or the standby gateway.
type actionLister func(
	ctx context.Context, client *operator.Client, arguments []string,
) (actions []governance.Action, count int, err error)

// configureOwnActionCommand makes command submit the actions that listActions returns.
func configureOwnActionCommand(command *cobra.Command, verb string, listActions actionLister) *cobra.Command {
	waits := command.Flags().Bool("wait", false, "return only once the change has taken effect")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		actions, count, err := listActions(ctx, client, arguments)
		if err != nil {
			return nil, err
		}
		var outcome *governance.Outcome
		for index := range actions {
			if outcome, err = client.SubmitAction(ctx, &actions[index], nil); err != nil && index > 0 {
				return nil, fmt.Errorf("the first %d workstations are %s, but not the rest: %w",
					index*governance.MaxWorkstationsPerAction, verb, err)
			} else if err != nil {
				return nil, err
			}
		}
		firstRound := outcome.Round
		if outcome.IsChangeWaiting {
			firstRound++
			if *waits {
				err = client.WaitForRoundEnd(ctx, outcome.Round)
			}
		}
		if actions[0].EnrollStandby != nil || actions[0].RevokeStandby {
			return newReport(map[string]any{"from_round": firstRound},
				"the standby gateway is %s from round %d on", verb, firstRound), err
		}
		return newReport(map[string]any{"workstation_count": count, "from_round": firstRound},
			"%d workstations are %s from round %d on", count, verb, firstRound), err
	})
}

func addRestoreKeyFlag(command *cobra.Command) *[]identity.PublicKey {
	keys := new([]identity.PublicKey)
	command.Flags().Func("restore-key", "accept this revoked or replaced `PUBLIC_KEY` again; repeatable",
		func(text string) error {
			key, err := identity.ParsePublicKey(text)
			*keys = append(*keys, key)
			return err
		})
	return keys
}

func newHospitalEnrollCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enroll FILE",
		Short: "Enroll workstations, or replace the key or sample cap of enrolled or revoked ones",
		Long: workstationListHelp + "\nWorkstations that it does not list stay as they are.\n" +
			"A list with a revoked or replaced key is refused, unless --restore-key names that key.",
		Args: cobra.ExactArgs(1),
	}
	restoredKeys := addRestoreKeyFlag(command)
	return configureOwnActionCommand(command, "enrolled", func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (actions []governance.Action, count int, err error) {
		enrollments, err := operator.LoadWorkstationList(arguments[0])
		if err != nil {
			return nil, 0, err
		}
		actions, err = client.PrepareEnrollment(ctx, enrollments, *restoredKeys)
		if err == nil {
			err = acceptOnJoining(ctx, command, client)
		}
		return actions, len(enrollments), err
	})
}

func newHospitalRevokeCommand() *cobra.Command {
	return configureOwnActionCommand(&cobra.Command{
		Use:   "revoke NAME...",
		Short: "Revoke workstations, and a standby that runs on one; the credit that they have earned stays",
		Args:  cobra.MinimumNArgs(1),
	}, "revoked", func(_ context.Context, _ *operator.Client, names []string) ([]governance.Action, int, error) {
		var actions []governance.Action
		for index, name := range names {
			names[index] = operator.NormalizeName(name)
		}
		for part := range slices.Chunk(names, governance.MaxWorkstationsPerAction) {
			actions = append(actions, governance.Action{Revoke: part})
		}
		return actions, len(names), nil
	})
}

func newHospitalWorkstationsCommand() *cobra.Command {
	return configureOperatorCommand(&cobra.Command{
		Use: "workstations", Short: "List the hospital's workstations as of the next round", Args: cobra.NoArgs,
	}, func(ctx context.Context, client *operator.Client, _ []string) (*report, error) {
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return nil, err
		}
		return &report{map[string]any{"workstations": overview.Workstations}, func(table io.Writer) {
			fmt.Fprintln(table, "name\tpublic key\tmax sample count\trevoked")
			for _, workstation := range overview.Workstations {
				fmt.Fprintf(table, "%s\t%v\t%d\t%t\n",
					workstation.Name, workstation.Key.FormatWithChecksum(),
					workstation.MaxSampleCount, workstation.IsRevoked)
			}
		}}, nil
	})
}

func newAuditorCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Create an auditor's key unless it exists, and print the public key", Args: cobra.NoArgs,
	}
	directory := command.Flags().String("directory", ".", "directory for identity.key")
	return newGroupCommand("auditor", "Make an auditor's key",
		configureReportCommand(command, func([]string) (*report, error) {
			key, err := keyfile.CreateIdentity(*directory)
			if errors.Is(err, fs.ErrExist) {
				printKeptPaths(command, filepath.Join(*directory, keyfile.IdentityFileName))
				key, err = keyfile.LoadIdentity(*directory)
			}
			if err != nil {
				return nil, err
			}
			publicKey := key.GetPublicKey()
			return newReport(map[string]any{"key": publicKey}, "%s", publicKey.FormatWithChecksum()), nil
		}))
}

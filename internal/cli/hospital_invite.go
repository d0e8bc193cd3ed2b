package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/invitation"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func newHospitalInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite --max-sample-count COUNT NAME...",
		Short: "Enroll workstations over the network, as each runs 'fedledger workstation join'",
		Long: `Print a command with a secret invitation to standard error, and enroll each named workstation
that runs it. The invitation ends when all have joined, or after --timeout.
It never replaces the key of an enrolled workstation.`,
		Example: "  fedledger hospital invite --max-sample-count 5000 ct-{1..40}",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	maxSampleCount := flags.Uint32("max-sample-count", 0, "the most samples that each workstation may claim in a round")
	listen := addInvitationFlags(command)
	restoredKeys := addRestoreKeyFlag(command)
	requireFlags(command, "max-sample-count")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, names []string,
	) (*report, error) {
		server := &invitation.Server{Progress: command.ErrOrStderr()}
		server.Offer.MaxSampleCount = *maxSampleCount
		hospital, err := configureInvitationServer(ctx, server, client, names, *restoredKeys)
		if err != nil {
			return nil, err
		}
		listener, created, err := listen(server, hospital)
		if err != nil {
			return nil, err
		}
		defer func() { _ = listener.Close() }()
		if err := acceptOnJoining(ctx, command, client); err != nil {
			return nil, err
		}
		command.PrintErrf("Run this on each workstation:\n  fedledger workstation join %s\n", created.FormatText())
		if err := server.ServeInvitation(ctx, listener); err != nil {
			return nil, err
		}
		return summarizeInvitation(ctx, client, server.Names)
	})
}

// invitationListener opens the listener of server, and creates the invitation with which a workstation reaches it.
type invitationListener func(*invitation.Server, *membership.Hospital) (net.Listener, invitation.Invitation, error)

func addInvitationFlags(command *cobra.Command) invitationListener {
	flags := command.Flags()
	listenAddress := flags.String("listen-address", ":7401", "local host:port on which this command listens")
	address := flags.String("address", "",
		"host:port at which workstations dial this command (default: the hospital's host on the ledger)")
	return func(server *invitation.Server, hospital *membership.Hospital) (net.Listener, invitation.Invitation, error) {
		listener, err := net.Listen("tcp", *listenAddress)
		if err != nil {
			return nil, invitation.Invitation{}, fmt.Errorf("--listen-address: %w", err)
		}
		host, _, _ := net.SplitHostPort(hospital.Address)
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		dialedAddress := cmp.Or(*address, net.JoinHostPort(host, port))
		if err := membership.CheckDialedAddress(dialedAddress); err != nil {
			return nil, invitation.Invitation{}, errors.Join(fmt.Errorf("--address: %w", err), listener.Close())
		}
		created, err := server.CreateInvitation(dialedAddress)
		if err != nil {
			return nil, invitation.Invitation{}, errors.Join(err, listener.Close())
		}
		return listener, created, nil
	}
}

func fetchOwnHospital(
	ctx context.Context, client *operator.Client,
) (*membership.Hospital, *governance.Overview, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return nil, nil, err
	}
	index := membership.FindHospital(overview.Hospitals, status.Hospital)
	if index < 0 {
		return nil, nil, errors.New("the validator's key belongs to no member hospital")
	}
	return &overview.Hospitals[index], overview, nil
}

// summarizeInvitation asks the ledger, because the operator may have revoked some of names after they joined.
func summarizeInvitation(ctx context.Context, client *operator.Client, names []string) (*report, error) {
	activeKeys, err := fetchActiveKeys(ctx, client)
	if err != nil {
		return nil, fmt.Errorf("all workstations have joined; list their enrollments: %w", err)
	}
	revokedNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isActive := activeKeys[name]
		return isActive
	})
	count := len(names) - len(revokedNames)
	var note string
	if len(revokedNames) > 0 {
		note = fmt.Sprintf("; revoked after joining: %q", revokedNames)
	}
	return newReport(map[string]any{"workstation_count": count, "revoked": revokedNames},
		"%d workstations are enrolled from the next round on%s", count, note), nil
}

// configureInvitationServer completes server from the ledger, and returns the operator's hospital.
func configureInvitationServer(
	ctx context.Context, server *invitation.Server, client *operator.Client, names []string,
	restoredKeys []identity.PublicKey,
) (*membership.Hospital, error) {
	hospital, overview, err := fetchOwnHospital(ctx, client)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		name = operator.NormalizeName(name)
		if err := membership.ValidateName(name); err != nil {
			return nil, err
		}
		if !slices.Contains(server.Names, name) {
			server.Names = append(server.Names, name)
		}
	}
	server.EnrolledKeys = indexActiveKeys(overview)
	server.FetchEnrolledKeys = func(ctx context.Context) (map[string]identity.PublicKey, error) {
		return fetchActiveKeys(ctx, client)
	}
	server.SubmitEnrollment = func(ctx context.Context, enrollment governance.Enrollment) error {
		actions, err := client.PrepareEnrollment(ctx, []governance.Enrollment{enrollment}, restoredKeys)
		if err == nil {
			_, err = client.SubmitAction(ctx, &actions[0], nil)
		}
		return err
	}
	if err := checkInvitationLimits(server, hospital, overview); err != nil {
		return nil, err
	}
	if hospital.Standby.IsEnrolled() {
		server.Offer.Trust, err = client.FetchTrust(ctx)
		if err != nil {
			return nil, err
		}
	}
	return hospital, completeOffer(&server.Offer, hospital, client.Directory)
}

func fetchActiveKeys(ctx context.Context, client *operator.Client) (map[string]identity.PublicKey, error) {
	// The wait also replaces a connection that the validator has closed since the last workstation joined.
	if _, err := client.WaitUntilReady(ctx, 0); err != nil {
		return nil, err
	}
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	return indexActiveKeys(overview), nil
}

// indexActiveKeys returns the keys of the hospital's workstations that are not revoked, by name.
func indexActiveKeys(overview *governance.Overview) map[string]identity.PublicKey {
	keys := map[string]identity.PublicKey{}
	for _, workstation := range overview.Workstations {
		if !workstation.IsRevoked {
			keys[workstation.Name] = workstation.Key
		}
	}
	return keys
}

// checkInvitationLimits fails before anyone has visited a workstation. The ledger enforces the same limits.
func checkInvitationLimits(
	server *invitation.Server, hospital *membership.Hospital, overview *governance.Overview,
) error {
	newCount := len(server.ListMissingNames())
	maxSampleCount := server.Offer.MaxSampleCount
	sampleCount := uint64(newCount) * uint64(maxSampleCount)
	for _, workstation := range overview.Workstations {
		if !workstation.IsRevoked {
			sampleCount += uint64(workstation.MaxSampleCount)
		}
	}
	switch workstationCount := len(server.EnrolledKeys) + newCount; {
	case newCount == 0:
		return errors.New("all named workstations are enrolled; revoke one before it joins with a new key")
	case maxSampleCount < 1 || int(maxSampleCount) > overview.Settings.MaxSampleCount:
		return fmt.Errorf("--max-sample-count is %d, expected 1 to %d",
			maxSampleCount, overview.Settings.MaxSampleCount)
	case workstationCount > hospital.Quota || sampleCount > hospital.SampleQuota:
		return fmt.Errorf("the hospital would have %d workstations with %d samples, but its quotas are %d and %d; "+
			"see 'fedledger governance propose'", workstationCount, sampleCount, hospital.Quota, hospital.SampleQuota)
	}
	return nil
}

func completeOffer(offer *invitation.Offer, hospital *membership.Hospital, directory string) error {
	genesis, err := founding.ExportGenesis(directory)
	if err != nil {
		return err
	}
	offer.Hospital = hospital.Name
	isUnchangedFounder := slices.ContainsFunc(genesis.Membership.Hospitals, func(founder membership.Hospital) bool {
		return founder.Key == hospital.Key && founder.Address == hospital.Address
	})
	if !isUnchangedFounder {
		offer.BootstrapPeer = hospital.Key.FormatWithChecksum() + "@" + hospital.Address
	}
	offer.GenesisFile, err = genesis.Format()
	return err
}

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/cli/invitation"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

const invitationVariable = "FEDLEDGER_INVITATION"

func newWorkstationJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join [INVITATION]",
		Short: "Create a workstation's key, fetch the genesis file and enroll, through 'fedledger hospital invite'",
		Long: "Create a workstation's key and configuration unless they exist, fetch the genesis file, and enroll.\n" +
			"INVITATION is what 'fedledger hospital invite' prints. It defaults to $" + invitationVariable + ",\n" +
			"which other users of the machine cannot read.",
		Args: cobra.MaximumNArgs(1),
	}
	var directory agent.Directory
	configuration := agent.GetDefaultConfig()
	addWorkstationDirectoryFlag(command, &directory)
	addWorkstationConfigFlags(command, &configuration)
	nameFlag := command.Flags().String("name", "", "the workstation's name on the ledger (default: the host name)")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		parsed, err := parseInvitation(arguments)
		if err != nil {
			return nil, err
		}
		name := operator.NormalizeName(*nameFlag)
		if name == "" {
			name, _ = os.Hostname() // ValidateName refuses the empty result of a failure.
		}
		if err := membership.ValidateName(name); err != nil {
			return nil, fmt.Errorf("--name: %w", err)
		}
		offer, err := parsed.FetchOffer(command.Context())
		if err != nil {
			return nil, err
		}
		if offer.Standby != nil {
			return nil, errors.New("the invitation is from 'gateway invite'; use 'fedledger workstation standby'")
		}
		key, err := installOffer(command, directory, configuration, offer)
		if err != nil {
			return nil, err
		}
		// The directory is complete before the enrollment, so a lost response loses nothing.
		if err := parsed.EnrollKey(command.Context(), key, offer.Hospital, name); err != nil {
			return nil, err
		}
		result := map[string]any{"name": name, "hospital": offer.Hospital, "key": key.GetPublicKey()}
		return newReport(result,
			"hospital %q has enrolled %q with key %s",
			offer.Hospital, name, key.GetPublicKey().FormatWithChecksum()), nil
	})
}

func parseInvitation(arguments []string) (invitation.Invitation, error) {
	if len(arguments) > 0 {
		return invitation.ParseText(arguments[0])
	}
	return invitation.ParseText(os.Getenv(invitationVariable))
}

// installOffer prepares directory for the agent. It refuses a directory of another hospital or ledger.
func installOffer(
	command *cobra.Command, directory agent.Directory, configuration agent.Config, offer *invitation.Offer,
) (*identity.PrivateKey, error) {
	genesis, err := membership.ParseGenesis(offer.GenesisFile)
	if err != nil {
		return nil, err
	}
	configuration.Hospital = offer.Hospital
	configuration.BootstrapPeer = offer.BootstrapPeer
	configuration.HospitalKey, _, _ = strings.Cut(offer.BootstrapPeer, "@")
	if offer.BootstrapPeer != "" && configuration.ValidatorAddress != "" {
		configuration.BootstrapPeer = configuration.HospitalKey + "@" + configuration.ValidatorAddress
	}
	existing, err := directory.LoadConfig()
	if err == nil {
		err = requireSameFlags(configuration, existing)
		configuration = existing
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if configuration.Hospital != offer.Hospital {
		return nil, fmt.Errorf("hospital is %q in the existing config.toml of %s, expected %q",
			configuration.Hospital, directory, offer.Hospital)
	}
	if configuration.SampleCount > offer.MaxSampleCount {
		return nil, fmt.Errorf("the sample count is %d, expected at most the invitation's --max-sample-count of %d",
			configuration.SampleCount, offer.MaxSampleCount)
	}
	if _, _, err := directory.Initialize(configuration); err != nil {
		return nil, err
	}
	genesisPath := config.ResolvePath(string(directory), configuration.GenesisPath)
	if _, err := replaceGenesis(command, genesisPath, genesis); err != nil {
		return nil, err
	}
	if err := directory.InstallFirstTrust(offer.Trust); err != nil {
		return nil, err
	}
	return keyfile.LoadIdentity(string(directory))
}

// requireSameFlags refuses a flag that would have no effect, because an existing configuration is never changed.
func requireSameFlags(given, existing agent.Config) error {
	const advice = "in the existing config.toml; edit that file, or omit the flag"
	switch {
	case given.SampleCount != 0 && given.SampleCount != existing.SampleCount:
		return fmt.Errorf("--sample-count is %d, but sample_count is %d %s",
			given.SampleCount, existing.SampleCount, advice)
	case given.ValidatorAddress != "" && given.ValidatorAddress != existing.ValidatorAddress:
		return fmt.Errorf("--validator-address is %q, but validator_address is %q %s",
			given.ValidatorAddress, existing.ValidatorAddress, advice)
	}
	return nil
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transport"
)

// openingTimeout is how long a validator has to state its latest round.
const openingTimeout = 10 * time.Second

// modelSourceFlags selects the validators from which a command reads models, and the key that it proves to them.
type modelSourceFlags struct {
	directory                            *string
	keyDirectory, genesisPath, validator string
	timeout                              time.Duration
	// ownValidatorAddress, if not empty, replaces the listen_address in directory.
	ownValidatorAddress string
}

// modelSource is one validator with its latest certified opening.
type modelSource struct {
	*apiclient.Client
	name    string
	genesis *membership.Genesis
	opening *submission.Opening
}

// configureModelCommand makes command print the report of read, which it tries on one validator after another.
func configureModelCommand(
	command *cobra.Command, read func(ctx context.Context, source *modelSource, arguments []string) (*report, error),
) *cobra.Command {
	options := modelSourceFlags{directory: addValidatorDirectoryFlag(command)}
	flags := command.Flags()
	flags.StringVar(&options.keyDirectory, "key-directory", "",
		"instead of --directory: the directory with the identity.key of an auditor or a workstation")
	flags.StringVar(&options.genesisPath, "genesis", "genesis.json", "with --key-directory: the ledger's genesis file")
	flags.StringVar(&options.validator, "validator", "", "ask only the validator `KEY@HOST:PORT`")
	flags.DurationVar(&options.timeout, "timeout", 5*time.Minute, "give up on a validator after this time")
	command.MarkFlagsMutuallyExclusive("directory", "key-directory")
	command.MarkFlagsMutuallyExclusive("directory", "genesis")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		sources, err := options.listSources()
		if err != nil {
			return nil, err
		}
		failures := make([]error, len(sources))
		var requests sync.WaitGroup
		for index, source := range sources {
			defer source.Close()
			requests.Go(func() { failures[index] = source.fetchOpening(command.Context()) })
		}
		requests.Wait()
		sources, err = selectCurrentSources(sources)
		if err != nil {
			return nil, err
		}
		for _, source := range sources {
			cause := fmt.Errorf("--timeout of %v has passed", options.timeout)
			ctx, cancel := context.WithTimeoutCause(command.Context(), options.timeout, cause)
			result, err := read(ctx, source, arguments)
			cancel()
			if _, isLocal := errors.AsType[outputError](err); err == nil || isLocal {
				return result, err
			}
			failures = append(failures, fmt.Errorf("%s: %w", source.name, err))
		}
		return nil, errors.Join(failures...)
	})
}

// outputError is a failure that no other validator can remedy.
type outputError struct{ error }

func (source *modelSource) fetchOpening(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	source.opening, err = source.GetOpening(ctx, 0)
	if err != nil {
		return fmt.Errorf("%s: %w", source.name, err)
	}
	return nil
}

// selectCurrentSources returns the sources with an opening of the latest epoch that any has proven, latest round first.
// One honest answer thus suffices against an old model, and against one that the keys of an ended epoch have signed.
func selectCurrentSources(sources []*modelSource) (current []*modelSource, err error) {
	verifier := sources[0].GetTrust().GetVerifier()
	for _, source := range sources[1:] {
		verifier, err = verifier.Extend(source.GetTrust().ListEpochProofs())
		if err != nil {
			return nil, fmt.Errorf("hospital %q and another contradict each other; use a recent genesis file: %w",
				source.name, err)
		}
	}
	for _, source := range sources {
		if source.opening != nil && source.opening.Domain.Epoch == verifier.GetEpoch() {
			current = append(current, source)
		}
	}
	slices.SortStableFunc(current, func(left, right *modelSource) int {
		return cmp.Compare(right.opening.Domain.Round, left.opening.Domain.Round)
	})
	return current, nil
}

func (options modelSourceFlags) listSources() (sources []*modelSource, err error) {
	if options.keyDirectory == "" {
		if err := options.selectOwnValidator(); err != nil {
			return nil, err
		}
	}
	key, keyErr := keyfile.LoadIdentity(options.keyDirectory)
	selected, selectionErr := auditlog.ParseValidator(options.validator)
	genesis, genesisErr := founding.LoadGenesis(options.genesisPath)
	if err := errors.Join(keyErr, selectionErr, genesisErr); err != nil {
		return nil, err
	}
	verifier, err := auditlog.NewGenesisVerifier(genesis)
	if err != nil {
		return nil, err
	}
	trust := submission.NewTrustFromVerifier(verifier, genesis.Membership.Hospitals)
	validators := trust.GetValidators()
	if selected != nil {
		validators = []auditlog.EpochValidator{*selected}
	}
	for _, validator := range validators {
		client := apiclient.New(genesis, transport.Dialer{Key: key}, validator.Address, validator.Key)
		if err := client.GetTrust().FollowEpochs(trust.ListEpochProofs()); err != nil {
			return nil, err
		}
		sources = append(sources, &modelSource{Client: client, name: validator.Hospital, genesis: genesis})
	}
	return sources, nil
}

// selectOwnValidator takes the key, the genesis file and the address from the validator directory.
func (options *modelSourceFlags) selectOwnValidator() error {
	directory := *options.directory
	configuration, err := config.Load(directory)
	if err != nil {
		return err
	}
	client, err := operator.NewClient(directory, options.ownValidatorAddress)
	if err != nil {
		return err
	}
	options.keyDirectory = config.GetKeyDirectory(directory)
	options.genesisPath = config.ResolvePath(directory, configuration.GenesisPath)
	options.validator = cmp.Or(options.validator, client.FormatValidator())
	return nil
}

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
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// openingTimeout is how long a validator has to state its latest round.
const openingTimeout = 10 * time.Second

// modelSourceFlags selects the validators from which a command reads models, and the key that it proves to them.
type modelSourceFlags struct {
	directory, study                     *string
	keyDirectory, genesisPath, validator string
	timeout                              time.Duration
}

// modelSource is one validator with its latest certified opening.
type modelSource struct {
	*apiclient.Client
	name, studyName string
	study           membership.StudyID
	// opening is, except in study 0, the study's latest task with the domain of the latest round.
	opening *submission.Opening
	// taskIndex is the log index of that task, or 0.
	taskIndex int64
	// isLogOnly reports that opening has only the epoch, the round and, in a round of study 0, the model.
	isLogOnly bool
	// isOnlySource reports that the command has no other validator to try, so a wait outlasts this one's outage.
	isOnlySource bool
	// connectValidators returns a source for each of its argument. It is nil if only this validator may be asked.
	connectValidators func([]auditlog.EpochValidator) ([]*modelSource, error)
}

// configureModelCommand makes command print the report of read, which it tries on one validator after another.
func configureModelCommand(
	command *cobra.Command, read func(ctx context.Context, source *modelSource, arguments []string) (*report, error),
) *cobra.Command {
	options := modelSourceFlags{directory: addValidatorDirectoryFlag(command), study: addStudyFlag(command)}
	flags := command.Flags()
	flags.StringVar(&options.keyDirectory, "key-directory", "",
		"instead of --directory: the directory with the identity.key of an auditor or a workstation")
	flags.StringVar(&options.genesisPath, "genesis", "genesis.json", "with --key-directory: the ledger's genesis file")
	flags.StringVar(&options.validator, "validator", "", "ask only the validator `KEY@HOST:PORT`")
	flags.DurationVar(&options.timeout, "timeout", 5*time.Minute, "give up on a validator after this time")
	command.MarkFlagsMutuallyExclusive("directory", "key-directory")
	command.MarkFlagsMutuallyExclusive("directory", "genesis")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		waits, _ := flags.GetBool("wait") // It is false for a command without that flag.
		return options.readAfterJoin(command.Context(), waits, func(timeout time.Duration) (*report, error) {
			return options.readFromSources(command.Context(), timeout,
				func(ctx context.Context, source *modelSource) (*report, error) { return read(ctx, source, arguments) })
		})
	})
}

func (options modelSourceFlags) newTimeoutError() error {
	return fmt.Errorf("--timeout of %v has passed", options.timeout)
}

// readFromSources gives each validator timeout.
func (options modelSourceFlags) readFromSources(
	ctx context.Context, timeout time.Duration, read func(context.Context, *modelSource) (*report, error),
) (*report, error) {
	sources, err := options.listSources()
	if err != nil {
		return nil, err
	}
	failures := make([]error, len(sources))
	var requests sync.WaitGroup
	for index, source := range sources {
		defer source.Close()
		source.studyName, source.isOnlySource = *options.study, len(sources) == 1
		if options.validator == "" {
			source.connectValidators = options.connectValidators
		}
		requests.Go(func() { failures[index] = source.fetchOpening(ctx) })
	}
	requests.Wait()
	sources, err = selectCurrentSources(sources)
	if err != nil {
		return nil, err
	}
	if len(sources) > 0 {
		// A validator has admitted the reader, so another one's refusal is no reason to wait for a join.
		failures = slices.DeleteFunc(failures, isNotJoined)
	}
	for _, source := range sources {
		ctx, cancel := context.WithTimeoutCause(ctx, timeout, options.newTimeoutError())
		result, err := read(ctx, source)
		cancel()
		if _, isLocal := errors.AsType[outputError](err); err == nil || isLocal {
			return result, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", source.name, err))
	}
	return nil, errors.Join(failures...)
}

// outputError is a failure that no other validator can remedy.
type outputError struct{ error }

func (source *modelSource) fetchOpening(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	source.opening, err = source.GetOpening(ctx, 0)
	source.isLogOnly = errors.Is(err, apiclient.ErrLogOnly)
	if source.studyName != membership.FoundingStudyName && err == nil {
		err = source.fetchTask(ctx)
	} else if source.studyName == membership.FoundingStudyName && source.isLogOnly {
		err = source.fetchOpeningEntry(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", source.name, err)
	}
	return nil
}

// fetchTask replaces opening by the study's task or, after an error, by nil.
func (source *modelSource) fetchTask(ctx context.Context) (err error) {
	latest := source.opening
	source.opening = nil
	if source.study, err = source.SelectStudy(ctx, source.studyName); err != nil {
		return err
	}
	task, err := source.GetTask(ctx, source.studyName, latest)
	if err != nil {
		return err
	}
	task.Domain = latest.Domain
	task.Opening.PreviousRound = task.PreviousRound
	source.opening = task.Opening
	source.taskIndex = task.EntryIndex
	return nil
}

func (source *modelSource) fetchOpeningEntry(ctx context.Context) error {
	entry, err := source.GetOpeningEntry(ctx, protocol.Request{Operation: protocol.GetOpening})
	if err == nil {
		domain := wire.Domain{Epoch: entry.Epoch, Round: entry.Round}
		source.opening = &submission.Opening{Opening: protocol.Opening{Domain: domain}}
		if entry.Study == 0 {
			source.opening.Model = entry.ModelDigest
		}
	}
	return err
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
		return cmp.Or(cmp.Compare(right.taskIndex, left.taskIndex),
			cmp.Compare(right.opening.Domain.Round, left.opening.Domain.Round))
	})
	return current, nil
}

func newOwnModelSource(client *operator.Client) (*modelSource, error) {
	reader, err := client.NewReader()
	return &modelSource{Client: reader, name: "the hospital's validator", studyName: client.GetStudyName()}, err
}

func (options modelSourceFlags) listSources() (sources []*modelSource, err error) {
	if options.keyDirectory == "" && options.validator == "" {
		client, err := operator.NewClient(*options.directory, "")
		if err != nil {
			return nil, err
		}
		source, err := newOwnModelSource(client)
		return []*modelSource{source}, err
	}
	selected, err := auditlog.ParseValidator(options.validator)
	if err != nil {
		return nil, err
	}
	if selected != nil {
		return options.connectValidators([]auditlog.EpochValidator{*selected})
	}
	return options.connectValidators(nil)
}

// connectValidators returns a source for each of validators or, if that is nil, for each known one.
func (options modelSourceFlags) connectValidators(
	validators []auditlog.EpochValidator,
) (sources []*modelSource, err error) {
	key, keyErr := keyfile.LoadIdentity(cmp.Or(options.keyDirectory, config.GetKeyDirectory(*options.directory)))
	genesis, verifier, genesisErr := options.loadTrust()
	if err := errors.Join(keyErr, genesisErr); err != nil {
		return nil, err
	}
	if validators == nil {
		validators = submission.NewTrustFromVerifier(verifier, genesis.Membership.Hospitals).GetValidators()
	}
	for _, validator := range validators {
		endpoint := apiclient.NewEndpoint(transport.Dialer{Key: key}, validator.Address, validator.Key)
		client := apiclient.NewFromVerifier(genesis, verifier, endpoint)
		sources = append(sources, &modelSource{Client: client, name: validator.Hospital})
	}
	return sources, nil
}

func (options modelSourceFlags) loadTrust() (*membership.Genesis, *auditlog.Verifier, error) {
	if options.keyDirectory == "" {
		return founding.LoadTrust(*options.directory)
	}
	genesis, err := founding.LoadGenesis(options.genesisPath)
	if err != nil {
		return nil, nil, err
	}
	verifier, err := auditlog.NewGenesisVerifier(genesis)
	return genesis, verifier, err
}

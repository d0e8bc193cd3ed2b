// Package agent runs a workstation: in each round it checks in, has a trainer train the verified model, submits the
// masked result and records the outcome on disk.
//
// The trainer is a command that runs once a round, or a client of a Unix socket; docs/training.md specifies both.
// A failure of the trainer or the network costs the round in progress. Only a failure of the workstation's own
// directory ends the agent. A round is recorded before its check-in is sent, so a restarted agent finds every
// receipt that it missed.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/workstation"
)

// refusalRetryDelay separates requests that validators refuse, as they do until the key is enrolled.
const refusalRetryDelay = 10 * time.Second

// Options configures Run.
type Options struct {
	Directory Directory
	// Command is the trainer's program and arguments. If it is empty, the agent serves a trainer on its socket.
	Command []string
	// LastRound is the round after which Run returns. With 0 there is none. Each repeated round adds 1.
	LastRound uint64
	// Stdout receives the command's output. Stderr receives its errors and the agent's log, concurrently.
	Stdout, Stderr io.Writer
	// WrapRoundTripper is that of workstation.Config.
	WrapRoundTripper func(http.RoundTripper) http.RoundTripper

	// isDirectoryOwner is set by Run, which locks Directory.
	isDirectoryOwner bool
	// listener, if not nil, replaces the trainer's Unix socket.
	listener net.Listener
}

type agent struct {
	Options
	logger   *slog.Logger
	client   *workstation.Client
	trainer  trainer
	ledgerID string
	backlog  backlog
	missed   missedRounds
	tasks    taskFile
	// hasRunRound is false until the first round of this process.
	hasRunRound bool
	// lastRecordedRound is that of the latest record, or 0.
	lastRecordedRound uint64
	// configuredSampleCount applies until reportedSampleCount is not 0.
	configuredSampleCount, reportedSampleCount uint32
	// overrunCount counts the rounds that have ended during training since the trainer last returned a model.
	overrunCount int
	// reportedTensorNames lists the tensors that warnOnce has logged.
	reportedTensorNames []string
	// held is nil unless an update of a repeated round has not been applied yet.
	held *heldUpdate
	// reporters holds the failure reports in progress.
	reporters sync.WaitGroup
}

// Run takes part in rounds until ctx ends or options.LastRound has ended, and then returns nil.
func Run(ctx context.Context, options Options) error {
	options.isDirectoryOwner = true
	agent, err := newAgent(options)
	if err != nil {
		return err
	}
	defer agent.client.Close()
	release, err := options.Directory.acquire()
	if err != nil {
		return err
	}
	defer release()
	if len(options.Command) > 0 {
		agent.trainer, err = newCommandTrainer(options)
	} else {
		agent.trainer, err = newSocketTrainer(options.Directory, options.listener)
		agent.logger.Info("serving a trainer", "socket", options.Directory.GetSocketPath())
	}
	if err != nil {
		return err
	}
	defer agent.trainer.close()
	defer startStandbySupervisor(ctx, options, agent.logger)()
	agent.loadHeldUpdate()
	defer agent.saveHeldUpdate()
	if err := agent.runRounds(ctx); ctx.Err() == nil {
		return options.Directory.saveConflict(err)
	}
	return nil
}

// FetchModel returns the verified global model of the latest round, which is at least minRound.
func FetchModel(ctx context.Context, directory Directory, minRound uint64) ([]byte, error) {
	agent, err := newAgent(Options{Directory: directory, Stderr: io.Discard})
	if err != nil {
		return nil, err
	}
	defer agent.client.Close()
	round, err := agent.client.WaitForRound(ctx, minRound)
	if err != nil {
		return nil, err
	}
	return round.GetModel(ctx)
}

func newAgent(options Options) (*agent, error) {
	directory := options.Directory
	configuration, err := directory.LoadConfig()
	if err != nil {
		return nil, err
	}
	genesisFile, err := textfile.ReadFile(config.ResolvePath(string(directory), configuration.GenesisPath))
	if err != nil {
		return nil, fmt.Errorf("read genesis_path: %w", err)
	}
	genesis, err := workstation.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	key, err := workstation.LoadKey(string(directory))
	if err != nil {
		return nil, err
	}
	logger := slog.New(slog.NewTextHandler(options.Stderr, &slog.HandlerOptions{Level: configuration.LogLevel}))
	accounting, err := options.loadAccounting(configuration)
	if err != nil {
		return nil, err
	}
	client, err := directory.newClient(workstation.Config{
		WrapRoundTripper: options.WrapRoundTripper,

		Genesis:        genesis,
		Key:            key,
		Hospital:       configuration.Hospital,
		Address:        configuration.ValidatorAddress,
		BootstrapPeer:  configuration.BootstrapPeer,
		AllowedPrivacy: configuration.AllowedPrivacy,
		Accounting:     accounting,
		HospitalKey:    configuration.HospitalKey,
		Logger:         logger,
		SaveTrust:      options.saveTrust,
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory.joinPath(config.FileName), err)
	}
	return &agent{
		Options:               options,
		logger:                logger,
		client:                client,
		ledgerID:              genesis.GetLedgerID(),
		configuredSampleCount: configuration.SampleCount,
	}, nil
}

// runRounds takes part in rounds, and beside that completes the records of earlier ones.
func (agent *agent) runRounds(ctx context.Context) error {
	agent.backlog.added = make(chan struct{}, 1)
	lastRecord, err := agent.loadLastRecord()
	if err != nil {
		return err
	}
	if receiptRound := agent.client.GetLastReceiptRound(); receiptRound > lastRecord.Round {
		lastRecord, err = agent.replaceLostRecord(receiptRound)
		if err != nil {
			return err
		}
	}
	if err := agent.Directory.restoreCredit(agent.client); err != nil {
		agent.logger.Debug("no stored receipt certifies the workstation's name", "error", err)
	}
	agent.recordHistoryCheck()
	agent.lastRecordedRound = lastRecord.Round
	if agent.canResume(lastRecord) {
		// The backlog must not write a record that a participation may replace.
		agent.backlog.removeRound(lastRecord.Round)
	}
	group, groupContext := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error { return agent.runBacklog(groupContext, finished) })
	group.Go(func() error {
		if err := agent.runRoundsAfter(groupContext, lastRecord); err != nil {
			return err
		}
		close(finished)
		return nil
	})
	err = group.Wait()
	agent.reporters.Wait()
	return err
}

func (agent *agent) getLastRound() uint64 { return cmp.Or(agent.LastRound, ^uint64(0)) }

func (agent *agent) canResume(record *Record) bool {
	return record.Round > 0 && record.Round <= agent.getLastRound() && record.Result == nil && record.Receipt == nil
}

func (agent *agent) runRoundsAfter(ctx context.Context, lastRecord *Record) error {
	if agent.canResume(lastRecord) {
		if err := agent.resumeRound(ctx, lastRecord); err != nil {
			return err
		}
	}
	previousRound := lastRecord.Round
	if previousRound == agent.getLastRound() && slices.Contains(agent.backlog.listRounds(), previousRound) {
		_, err := agent.waitForResult(ctx, previousRound)
		return err
	}
	for previousRound < agent.getLastRound() {
		round, err := agent.waitForRound(ctx, previousRound+1)
		if err != nil {
			return err
		}
		if previousRound = round.GetNumber(); previousRound <= agent.getLastRound() {
			if err := agent.runRound(ctx, round, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadLastRecord returns the last record of an earlier process, or one of round 0, and adds the incomplete records to
// the backlog.
func (agent *agent) loadLastRecord() (*Record, error) {
	rounds, err := agent.Directory.listRecordRounds()
	if len(rounds) == 0 {
		return &Record{}, err
	}
	var lastRecord *Record
	for index, round := range slices.Backward(rounds) {
		record, err := agent.Directory.loadRecord(round, nil)
		if err != nil {
			return nil, err
		}
		if record.epochsError != nil {
			agent.logger.Warn("cannot read the receipt's epoch proofs", "round", round, "error", record.epochsError)
		}
		lastRecord = cmp.Or(lastRecord, record)
		if !record.isDamaged {
			err = agent.resumeFromRecord(record)
			agent.missed.addGaps(rounds[index:])
			return lastRecord, err
		}
		agent.logger.Warn("the record is damaged; fetching it from the ledger", "round", round)
		err = agent.Directory.copyDamagedRecord(round)
		if err != nil {
			return nil, err
		}
		agent.backlog.addRounds(round)
	}
	agent.missed.addGaps(rounds)
	return lastRecord, nil
}

func (agent *agent) resumeFromRecord(record *Record) error {
	if record.LedgerID != agent.ledgerID {
		return fmt.Errorf("%s holds records of ledger %s, but the genesis file is that of ledger %s",
			agent.Directory.getRoundsPath(), record.LedgerID, agent.ledgerID)
	}
	agent.reportedSampleCount = record.ReportedSampleCount
	agent.missed.addIntervals(record.UncheckedRounds)
	agent.backlog.addRounds(record.PendingRounds...)
	if record.Result == nil {
		agent.logger.Info("continuing the round that the restart interrupted", "round", record.Round)
		agent.backlog.addRounds(record.Round)
	}
	return nil
}

func (agent *agent) waitForRound(ctx context.Context, minRound uint64) (*workstation.Round, error) {
	return retryRefused(ctx, agent.logger, func() (*workstation.Round, error) {
		defer agent.recordHistoryCheck()
		return agent.client.WaitForRound(ctx, minRound)
	})
}

func (agent *agent) waitForResult(ctx context.Context, round uint64) (*workstation.Result, error) {
	return retryRefused(ctx, agent.logger, func() (*workstation.Result, error) {
		return agent.client.WaitForResult(ctx, round)
	})
}

// retryRefused repeats call until it succeeds or ctx ends. The client itself retries everything but refusals
// and failures to save its trust.
func retryRefused[T any](ctx context.Context, logger *slog.Logger, call func() (T, error)) (T, error) {
	for {
		value, err := call()
		_, isConflict := errors.AsType[*workstation.ConflictError](err)
		if err == nil || isConflict || ctx.Err() != nil {
			return value, err
		}
		message := "the agent cannot continue"
		if _, isRefusal := errors.AsType[*workstation.OutcomeError](err); isRefusal {
			message = "validators refuse this workstation"
		}
		logger.Error(message, "error", err, "retry_delay", refusalRetryDelay)
		select {
		case <-time.After(refusalRetryDelay):
		case <-ctx.Done():
		}
	}
}

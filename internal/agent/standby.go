package agent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tavora.example/fedledger/internal/agent/processtree"
)

const (
	// standbyPollInterval separates the checks for the standby's directory. It is also the first delay of a restart,
	// which doubles up to maxStandbyRestartDelay while the process ends sooner than that.
	standbyPollInterval, maxStandbyRestartDelay = 2 * time.Second, time.Minute
	// standbyEnvironment turns off the gateway's heap reserve, which would hold up to 1 GB beside the trainer only to
	// speed up a rare takeover (journal/workstation-standby.md). The agent's own environment overrides it.
	standbyEnvironment = "GOGC=25"
)

// GetStandbyDirectory returns the directory of the standby gateway that the agent runs if it exists.
func (directory Directory) GetStandbyDirectory() string {
	return filepath.Join(string(directory), "standby")
}

func (directory Directory) hasStandby() bool {
	_, err := os.Stat(filepath.Join(directory.GetStandbyDirectory(), "genesis.json"))
	return !errors.Is(err, fs.ErrNotExist)
}

// waitWhileStandbyRuns follows the end of all studies. The standby also serves the hospital's other workstations, so
// only Options.LastRound ends it.
func waitWhileStandbyRuns(ctx context.Context, options Options, logger *slog.Logger) {
	if options.LastRound == 0 && ctx.Err() == nil && options.Directory.hasStandby() {
		logger.Info("all studies have ended; the agent keeps running for the standby gateway")
		waitForCondition(ctx, func() bool { return !options.Directory.hasStandby() })
	}
}

// startStandbySupervisor returns a function that ends the standby gateway and waits for that.
func startStandbySupervisor(ctx context.Context, options Options, logger *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var supervising sync.WaitGroup
	supervising.Go(func() { superviseStandby(ctx, options, logger) })
	return func() {
		cancel()
		supervising.Wait()
	}
}

// superviseStandby keeps the standby gateway running while it has a genesis file, which its setup writes after the key
// and the configuration. It is a process of its own, so that neither its failure nor its heap affects a round.
func superviseStandby(ctx context.Context, options Options, logger *slog.Logger) {
	directory := options.Directory.GetStandbyDirectory()
	isSetUp := options.Directory.hasStandby
	for delay := standbyPollInterval; waitForCondition(ctx, isSetUp); delay = min(2*delay, maxStandbyRestartDelay) {
		startedAt := time.Now()
		logger.Info("starting the standby gateway", "directory", directory)
		processCtx, cancel := context.WithCancelCause(ctx)
		go func() {
			waitForCondition(processCtx, func() bool { return !isSetUp() })
			cancel(errors.New("its directory has been removed"))
		}()
		err := runStandby(processCtx, directory, options)
		cancel(nil)
		if ctx.Err() == nil {
			logger.Warn("the standby gateway has ended", "directory", directory, "cause", err)
		}
		if time.Since(startedAt) > maxStandbyRestartDelay {
			delay = standbyPollInterval
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// waitForCondition polls isMet until it holds, and returns false if ctx ends first.
func waitForCondition(ctx context.Context, isMet func() bool) bool {
	for ctx.Err() == nil && !isMet() {
		select {
		case <-ctx.Done():
		case <-time.After(standbyPollInterval):
		}
	}
	return ctx.Err() == nil
}

func runStandby(ctx context.Context, directory string, options Options) error {
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	tree, err := processtree.Start(processtree.Command{
		Arguments:   []string{executablePath, "gateway", "run", "--directory", directory},
		Environment: append([]string{standbyEnvironment}, os.Environ()...),
		Stdout:      options.Stdout, Stderr: options.Stderr,
	})
	if err != nil {
		return err
	}
	defer func() { <-tree.GetEnded() }()
	return tree.WaitForCommand(ctx)
}

package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/fleet"
	"tavora.example/fedledger/internal/testing/bench/injector"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const watchdogInterval = 250 * time.Millisecond

// Options applies to every way of running a scenario.
type Options struct {
	// ProductPath and BenchPath are the binaries fedledger and fedledger-bench.
	ProductPath, BenchPath string
	// MemoryLimitBytes is what the runner and its validators may use together. With 0 it follows the machine.
	MemoryLimitBytes int64
	// StallTimeout is the longest time that one phase may take. With 0 it follows the scenario.
	StallTimeout time.Duration
	Logger       *slog.Logger
}

// site runs the validators and workstations of some hospitals.
type site struct {
	Options
	plan      *plan
	hospitals []int
	// getStartTime returns when the workstations start. With nil they start once the validators are ready.
	getStartTime func(context.Context) (time.Time, error)
	// isExternal leaves the validators and their faults to someone else.
	isExternal bool
	// store receives the exported logs and aggregates. With nil only their digests are recorded.
	store *record.ContentStore
	// workstationLogPath receives the workstations' failed attempts.
	workstationLogPath string

	injector *injector.Injector
}

// execute runs the scenario, and calls finish while the validators still serve.
func (site *site) execute(ctx context.Context, finish func(*record.Part) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// The processes of one machine share the file, and write nothing before all have started.
	logFile, err := os.OpenFile(site.workstationLogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	fleetOptions := fleet.Options{
		Scenario: site.plan.scenario, Genesis: site.plan.genesis, Layout: site.plan.layout,
		Workstations: site.plan.listWorkstations(site.hospitals), MemoryLimitBytes: site.MemoryLimitBytes,
		Logger: slog.New(slog.NewTextHandler(logFile, nil)),
	}
	if site.isExternal {
		err = site.waitForExternalValidators(ctx)
	} else if site.injector, err = injector.Start(ctx, injector.Options{
		Scenario: site.plan.scenario, Genesis: site.plan.genesis, Layout: site.plan.layout, Hospitals: site.hospitals,
		ProductPath: site.ProductPath, BenchPath: site.BenchPath, Logger: site.Logger,
	}, fail); err == nil {
		defer site.injector.Stop()
		ctx, fleetOptions.GetGate = site.injector.Cluster.GetContext(), site.injector.GetGate
	}
	if err != nil {
		return err
	}
	if site.plan.scenario.HasStudies() {
		part, err := site.recordStudies(ctx, fleetOptions.Logger)
		if err != nil {
			return err
		}
		return finish(part)
	}
	workstations, err := fleet.New(fleetOptions)
	if err != nil {
		return err
	}
	defer workstations.Close()
	site.Logger.Info("validators are ready", "count", len(site.hospitals))
	if err := site.waitForStart(ctx); err != nil {
		return err
	}
	return finish(site.recordRounds(ctx, workstations))
}

func (site *site) waitForStart(ctx context.Context) error {
	if site.getStartTime == nil {
		return nil
	}
	startAt, err := site.getStartTime(ctx)
	if err != nil {
		return err
	}
	if delay := time.Since(startAt); delay > 0 {
		site.Logger.Warn("this machine has missed the start time, and the delay counts toward check_in_s of round 1",
			"delay", delay)
	}
	return monitor.Sleep(ctx, time.Until(startAt))
}

func (site *site) waitForExternalValidators(ctx context.Context) error {
	var hospitals []membership.Hospital
	for _, index := range site.listProcesses() {
		hospitals = append(hospitals, localcluster.GetServer(site.plan.genesis, index))
	}
	ctx, cancel := context.WithTimeout(ctx, localcluster.ReadyTimeout)
	defer cancel()
	return localcluster.WaitUntilReady(ctx, site.plan.auditorKey, hospitals)
}

// recordRounds returns what the machine observed, also if the run failed or stalled.
func (site *site) recordRounds(ctx context.Context, workstations *fleet.Fleet) *record.Part {
	part := &record.Part{
		Ledger: site.plan.genesis.ComputeLedgerID(), Machine: record.DescribeMachine(), StartedAt: time.Now(),
		Hospitals: site.hospitals,
	}
	loadContext, stopSampling := context.WithCancel(ctx)
	loads := make(chan []record.LoadSample, 1)
	go func() { loads <- monitor.SampleLoad(loadContext, site.injector.GetLinkTimes) }()
	progress := monitor.New(site.listTargets(), part.StartedAt)
	monitorContext, stopMonitor := context.WithCancel(ctx)
	var monitoring sync.WaitGroup
	monitoring.Go(func() { progress.Run(monitorContext) })
	exporters := startExporters(ctx, site.plan, site.hospitals, site.store)
	downloads := site.startDownloads(ctx, workstations, progress)
	runError := site.runRounds(ctx, workstations, progress, part)
	stopMonitor()
	monitoring.Wait()
	progress.FillPart(part, site.plan.scenario.RoundCount)
	faultError := site.addFaults(part)
	site.plan.separateLightGateways(part)
	if runError == nil {
		downloads.waitForHealthyHospitals(ctx, part)
	}
	downloads.stop()
	stopSampling()
	part.Loads = <-loads
	workstations.AddModelTimes(part.Events)
	ctx, cancel := context.WithTimeout(ctx, site.plan.computeStallTimeout())
	defer cancel()
	var exportError error
	part.Exports, exportError = exporters.finish(ctx, part.Validators)
	if err := cmp.Or(runError, faultError, exportError); err != nil {
		part.Failure = fmt.Sprintf("the machine of hospital %d: %v", site.hospitals[0], err)
	}
	return part
}

// runRounds sets part.Events, and returns once the validators serve the last result.
func (site *site) runRounds(
	ctx context.Context, workstations *fleet.Fleet, progress *monitor.Monitor, part *record.Part,
) error {
	ctx, fail := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer func() { fail(nil); watching.Wait() }()
	watching.Go(func() { fail(site.watchProgress(ctx, progress)) })
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		part.Events, err = workstations.Run(groupContext, progress)
		return err
	})
	if !site.isExternal {
		group.Go(func() error { return site.injector.Run(groupContext, progress) })
	}
	if err := group.Wait(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return site.waitForResult(ctx, progress, site.plan.scenario.RoundCount)
}

func (site *site) waitForResult(ctx context.Context, progress *monitor.Monitor, lastRound int) error {
	if err := progress.WaitForPhase(ctx,
		monitor.Position{Round: lastRound + 1, Phase: protocol.PhaseCheckIn}); err != nil {
		return err
	}
	return progress.WaitUntilServed(ctx, lastRound, func(index int, isDown bool) bool {
		if !site.isExternal {
			process := record.Validator{Faults: site.injector.GetFaults(index)}
			return !process.MustExport() || site.isStandbyWithoutSource(index)
		}
		return isDown && !site.plan.isRestartExpected(index)
	})
}

// isStandbyWithoutSource reports whether index is a standby that shares its hospital's partition to the end.
func (site *site) isStandbyWithoutSource(index int) bool {
	hospital, isStandby := localcluster.SplitIndex(index)
	return isStandby && slices.ContainsFunc(site.injector.GetFaults(hospital), func(fault record.Fault) bool {
		return fault.Kind == scenario.Partition && fault.EndedAt.IsZero()
	})
}

func (site *site) addFaults(part *record.Part) error {
	if site.isExternal {
		site.plan.separateOutages(part)
		return nil
	}
	var problems []error
	for _, validator := range part.Validators {
		actions, err := site.injector.ReadActions(validator.Index)
		validator.Faults = site.injector.GetFaults(validator.Index)
		validator.Actions = actions
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

// listTargets puts the references first, so that all machines ask the same validator for the leader.
func (site *site) listTargets() (targets []monitor.Target) {
	for _, index := range slices.Concat(site.listReferences(), site.listProcesses()) {
		if slices.ContainsFunc(targets, func(target monitor.Target) bool { return target.Index == index }) {
			continue
		}
		target := site.plan.newTarget(index)
		target.IsReference = !slices.Contains(site.listProcesses(), index)
		if !site.isExternal && !target.IsReference {
			target.GetPID = func() int { return site.injector.Cluster.GetProcess(index).GetPID() }
			target.DataDirectory = site.plan.layout.GetDataDirectory(index)
		}
		targets = append(targets, target)
	}
	return targets
}

// watchProgress logs each phase, and returns an error with the validators' status if one lasts too long.
func (site *site) watchProgress(ctx context.Context, progress *monitor.Monitor) error {
	timeout := cmp.Or(site.StallTimeout, site.plan.computeStallTimeout())
	for logged := (monitor.Position{}); monitor.Sleep(ctx, watchdogInterval) == nil; {
		position, advancedAt := progress.GetProgress()
		if position != logged && position.Round <= site.plan.scenario.RoundCount {
			site.Logger.Info("progress", "round", position.Round, "phase", position.Phase)
			logged = position
		}
		if time.Since(advancedAt) > timeout {
			return fmt.Errorf("stalled for %v after round %d reached phase %s (the scenario has %d rounds):\n%s",
				timeout, position.Round, position.Phase, site.plan.scenario.RoundCount,
				progress.DescribeValidators(ctx))
		}
	}
	return context.Cause(ctx)
}

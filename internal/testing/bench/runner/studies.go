package runner

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/bench/studies"
)

// studyRun is a site's run of a scenario with studies, all of whose hospitals it holds.
type studyRun struct {
	*site
	consortium *studies.Consortium
	part       *record.Part
	progress   *monitor.Monitor
	// results holds the last published round of each study.
	results map[membership.StudyID]*auditlog.RoundResult
}

// recordStudies is recordRounds for a scenario with studies.
func (site *site) recordStudies(ctx context.Context, workstationLogger *slog.Logger) (*record.Part, error) {
	part := &record.Part{
		Ledger: site.plan.genesis.ComputeLedgerID(), Machine: record.DescribeMachine(), StartedAt: time.Now(),
		Hospitals: site.hospitals, Studies: &record.StudyRun{MemberFiles: map[int][]string{}},
	}
	run := &studyRun{
		site: site, part: part, progress: monitor.New(site.listTargets(), part.StartedAt),
		consortium: &studies.Consortium{
			Scenario: site.plan.scenario, Genesis: site.plan.genesis, Layout: site.plan.layout,
			Logger: workstationLogger,
		},
		results: map[membership.StudyID]*auditlog.RoundResult{},
	}
	monitorContext, stopMonitor := context.WithCancelCause(ctx)
	var monitoring sync.WaitGroup
	monitoring.Go(func() { run.progress.Run(monitorContext) })
	monitoring.Go(func() { stopMonitor(site.watchProgress(monitorContext, run.progress)) })
	runError := run.runStudies(monitorContext)
	if runError != nil {
		runError = cmp.Or(context.Cause(monitorContext), runError)
	}
	stopMonitor(nil)
	monitoring.Wait()
	if part.Studies.LastRound == 0 {
		return nil, runError
	}
	run.progress.FillPart(part, part.Studies.LastRound)
	faultError := site.addFaults(part)
	site.plan.separateLightGateways(part)
	if err := cmp.Or(runError, faultError, run.collectOutput(ctx)); err != nil {
		part.Failure = err.Error()
	}
	return part, nil
}

func (run *studyRun) runStudies(ctx context.Context) error {
	setupRoundCount, err := run.consortium.Create(ctx)
	if err != nil {
		return fmt.Errorf("create the studies: %w", err)
	}
	fleet, err := run.consortium.StartFleet(ctx, setupRoundCount+1)
	if err != nil {
		return err
	}
	defer func() { run.part.Events = fleet.Stop() }()
	if err := run.consortium.Resume(ctx); err != nil {
		return fmt.Errorf("resume the studies: %w", err)
	}
	// The round after the last of Create only ends the pauses.
	run.part.Studies.FirstRound = setupRoundCount + 2
	run.injector.RoundOffset = setupRoundCount + 1
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return run.injector.Run(groupContext, run.progress) })
	group.Go(func() error { return run.followResults(groupContext) })
	if err := group.Wait(); err != nil {
		return err
	}
	return run.waitForResult(ctx, run.progress, run.part.Studies.LastRound)
}

// followResults returns once each study has its published rounds, or more aborted ones than it may have.
func (run *studyRun) followResults(ctx context.Context) error {
	input := run.plan.scenario
	source := &exporter{client: run.plan.newClient(append(run.listReferences(), 0)[0])}
	defer source.client.Close()
	publishedCounts, abortedCounts := map[*scenario.Study]int{}, map[*scenario.Study]int{}
	isUnfinished := func(study *scenario.Study) bool {
		return publishedCounts[study] < study.Expect.PublishedCount &&
			abortedCounts[study] <= study.Expect.MaxAbortedCount
	}
	for number := run.part.Studies.FirstRound; slices.ContainsFunc(input.Studies, isUnfinished); number++ {
		result, err := source.readResult(ctx, number)
		if err != nil {
			return fmt.Errorf("result of round %d: %w", number, err)
		}
		run.Logger.Info("result", "round", number, "study", result.Study, "outcome", result.Outcome,
			"credited", result.ContributionCount, "reason", result.AbortReason)
		run.part.Studies.LastRound = number
		if err := run.consortium.AddMemberFiles(run.part.Studies.MemberFiles); err != nil {
			return err
		}
		if study := input.FindStudy(result.Study); result.Outcome == auditlog.OutcomePublished {
			publishedCounts[study]++
			run.results[result.Study] = result
		} else if !round.HasEndedForChange(result.AbortReason) {
			abortedCounts[study]++
		}
	}
	return nil
}

func (run *studyRun) collectOutput(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*run.plan.computeStallTimeout())
	defer cancel()
	part := run.part
	exporters := &exporterSet{exporters: map[int]*exporter{}, stopFollowing: func() {}}
	for _, index := range run.plan.scenario.ListValidators() {
		exporters.exporters[index] = newExporter(run.plan, index, run.store)
		exporters.exporters[index].nextRound = part.Studies.FirstRound
		exporters.exporters[index].lastRound = part.Studies.LastRound
	}
	var healthy []int
	for _, process := range slices.Concat(part.Validators, part.Members) {
		if process.MustExport() {
			healthy = append(healthy, process.Index)
		}
	}
	var exportError, probeError error
	part.Exports, exportError = exporters.finish(ctx, part.Validators)
	part.Studies.Probes, probeError = run.consortium.ProbeAccess(ctx, run.results, healthy)
	fileError := run.consortium.AddMemberFiles(part.Studies.MemberFiles)
	return cmp.Or(exportError, probeError, fileError, run.collectStatements(ctx))
}

// collectStatements has an auditor copy the log, and print the statements of each study with the product's commands.
func (run *studyRun) collectStatements(ctx context.Context) error {
	layout := run.plan.layout
	runAudit := func(subcommand string, flags ...string) (string, error) {
		command := exec.CommandContext(ctx, run.ProductPath, "audit", subcommand,
			filepath.Join(layout.Directory, "audit-log"), "--genesis", layout.GetGenesisPath())
		command.Args = append(command.Args, flags...)
		var diagnostics bytes.Buffer
		command.Stderr = &diagnostics
		command.Env = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Join(layout.Directory, "audit-cache"))
		output, err := command.Output()
		if err != nil {
			return "", fmt.Errorf("%v: %w: %s", command.Args, err, &diagnostics)
		}
		return string(output), nil
	}
	if _, err := runAudit("sync", "--key-directory", layout.GetAuditorDirectory()); err != nil {
		return err
	}
	statements := map[string]string{}
	run.part.Studies.Statements = statements
	for _, study := range run.plan.scenario.Studies {
		for suffix, isByWorkstation := range map[string]bool{".hospitals.csv": false, ".workstations.csv": true} {
			var err error
			statements[study.Name+suffix], err = runAudit("statement", "--study", study.Name,
				"--rounds", fmt.Sprint("1-", run.part.Studies.LastRound),
				fmt.Sprint("--by-workstation=", isByWorkstation))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

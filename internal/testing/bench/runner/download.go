package runner

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/fleet"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
)

// modelDownloads follows the downloads of the model that the last round publishes.
type modelDownloads struct {
	site         *site
	workstations *fleet.Fleet
	progress     *monitor.Monitor
	// skipClose starts the downloads if they have not started, and stop ends them and waits for that.
	skipClose, stop func()
}

// startDownloads starts the downloads once the machine's healthy validators serve the last result, so that they take
// no CPU time from close_s. It waits for no member, standby, verdict or timed fault.
func (site *site) startDownloads(
	ctx context.Context, workstations *fleet.Fleet, progress *monitor.Monitor,
) *modelDownloads {
	ctx, cancel := context.WithCancel(ctx)
	closeContext, skipClose := context.WithCancel(ctx)
	var group sync.WaitGroup
	downloads := &modelDownloads{site, workstations, progress, skipClose, func() { cancel(); group.Wait() }}
	group.Go(func() {
		downloads.waitForClose(closeContext)
		workstations.DownloadModels(ctx)
	})
	return downloads
}

func (downloads *modelDownloads) getOpeningTime(round int) time.Time {
	return downloads.progress.GetPhaseStart(monitor.Position{Round: round, Phase: protocol.PhaseCheckIn})
}

func (downloads *modelDownloads) waitForClose(ctx context.Context) {
	site, progress := downloads.site, downloads.progress
	lastRound := site.plan.scenario.RoundCount
	if progress.WaitForPhase(ctx, monitor.Position{Round: lastRound + 1, Phase: protocol.PhaseCheckIn}) != nil {
		return
	}
	openedAt := downloads.getOpeningTime(lastRound)
	progress.WaitForClose(ctx, lastRound, func(index int, faults []record.Fault) bool {
		if !site.isExternal {
			faults = site.injector.GetFaults(index)
		}
		return site.plan.scenario.IsLightGateway(index) ||
			(&record.Validator{Faults: faults}).HasFaultBetween(openedAt, time.Now())
	})
}

// waitForHealthyHospitals waits for the hospitals of part that had no fault in the last round.
func (downloads *modelDownloads) waitForHealthyHospitals(ctx context.Context, part *record.Part) {
	downloads.skipClose()
	site := downloads.site
	input := site.plan.scenario
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(site.StallTimeout, site.plan.computeStallTimeout()))
	defer cancel()
	openedAt, endedAt := downloads.getOpeningTime(input.RoundCount), downloads.getOpeningTime(input.RoundCount+1)
	for _, process := range slices.Concat(part.Validators, part.Members) {
		if !process.HasFaultBetween(openedAt, endedAt) {
			downloads.workstations.WaitForModel(ctx, process.Index)
		}
	}
}

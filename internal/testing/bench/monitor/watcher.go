package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// watcher follows one validator. The monitor's mutex guards outages, lastStatus and servedRound.
type watcher struct {
	Target
	monitor *Monitor
	meter   *meter

	rounds      map[int][]protocol.RoundStatistics
	outages     []record.Fault
	lastStatus  *protocol.Status
	servedRound int
}

func newWatcher(monitor *Monitor, target Target) *watcher {
	return &watcher{
		Target:  target,
		monitor: monitor,
		meter:   newMeter(target.GetPID, target.DataDirectory),
		rounds:  map[int][]protocol.RoundStatistics{},
	}
}

func (watcher *watcher) run(ctx context.Context) {
	var awaited Position
	for ctx.Err() == nil {
		status, err := watcher.FetchStatus(ctx, awaited)
		isServing := err == nil && (status.IsReady || status.IsIsolated)
		if watcher.GetPID == nil && ctx.Err() == nil {
			watcher.recordOutage(!isServing)
		}
		awaited = Position{}
		if isServing {
			awaited = watcher.recordStatus(status)
		}
		if awaited == (Position{}) {
			_ = Sleep(ctx, pollInterval) // The loop condition checks ctx.
		}
	}
}

// recordStatus returns the position to wait for next, which is zero while the previous round is not yet served.
func (watcher *watcher) recordStatus(status *protocol.Status) Position {
	position := Position{int(status.Round), status.Phase}
	servedRound := position.Round - 1
	for _, statistics := range status.Rounds {
		watcher.recordStatistics(statistics)
		awaitsVerdicts := statistics.IsInvestigated && statistics.InvestigatedAt.IsZero()
		// A light gateway never serves a round of a study that its hospital has not joined.
		mustServe := statistics.Study == 0 || !status.IsLightGateway
		if int(statistics.Round) == position.Round-1 && mustServe && (statistics.ServedAt.IsZero() || awaitsVerdicts) {
			servedRound--
		}
	}
	accountingRound := watcher.getAccountingRound()
	egressRound := accountingRound
	// From the roster on, a validator sends a round's shards even if it does not yet serve the previous result.
	if previous := watcher.lastStatus; previous != nil && previous.Phase > protocol.PhaseCheckIn {
		egressRound = max(egressRound, int(previous.Round))
	}
	watcher.meter.addEgress(egressRound, status.EgressBytes)
	watcher.publishProgress(status, position, servedRound)
	if servedRound >= accountingRound {
		watcher.meter.finishRound(accountingRound)
	}
	if servedRound < position.Round-1 {
		return Position{}
	}
	return position.getNext()
}

// recordStatistics keeps one element for each process, told apart by OpenedAt, and ignores replays of a served round.
func (watcher *watcher) recordStatistics(statistics protocol.RoundStatistics) {
	round := int(statistics.Round)
	recorded := watcher.rounds[round]
	switch last := len(recorded) - 1; {
	case last >= 0 && recorded[last].OpenedAt.Equal(statistics.OpenedAt):
		recorded[last] = statistics
	case last < 0 || recorded[last].ServedAt.IsZero():
		watcher.rounds[round] = append(recorded, statistics)
	}
}

func (watcher *watcher) publishProgress(status *protocol.Status, position Position, servedRound int) {
	monitor := watcher.monitor
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	for _, statistics := range status.Rounds {
		round := int(statistics.Round)
		if round > 1 {
			monitor.recordPhaseStart(Position{round, protocol.PhaseCheckIn}, statistics.OpenedAt)
		}
		monitor.recordPhaseStart(Position{round, protocol.PhaseSubmit}, statistics.RosterAt)
		monitor.recordPhaseStart(Position{round, protocol.PhaseRecovery}, statistics.ClosedAt)
	}
	if monitor.position.isBefore(position) {
		monitor.position, monitor.advancedAt = position, time.Now()
	}
	watcher.lastStatus, watcher.servedRound = status, max(watcher.servedRound, servedRound)
	monitor.notifyWaiters()
}

func (monitor *Monitor) recordPhaseStart(position Position, startedAt time.Time) {
	if earliest, isKnown := monitor.phaseStarts[position]; !startedAt.IsZero() &&
		(!isKnown || startedAt.Before(earliest)) {
		monitor.phaseStarts[position] = startedAt
	}
}

// getAccountingRound charges a validator's work to a round until it serves that round's result.
func (watcher *watcher) getAccountingRound() int {
	watcher.monitor.mutex.Lock()
	defer watcher.monitor.mutex.Unlock()
	return max(watcher.servedRound+1, watcher.monitor.position.Round-1)
}

// isServing reports whether the validator serves the result of round. It needs the monitor's mutex.
func (watcher *watcher) isServing(round int) bool {
	return watcher.servedRound >= round || watcher.lastStatus != nil &&
		slices.ContainsFunc(watcher.lastStatus.Rounds, func(statistics protocol.RoundStatistics) bool {
			return int(statistics.Round) == round && !statistics.ServedAt.IsZero()
		})
}

func (watcher *watcher) isDown() bool {
	return len(watcher.outages) > 0 && watcher.outages[len(watcher.outages)-1].EndedAt.IsZero()
}

func (watcher *watcher) recordOutage(isDown bool) {
	watcher.monitor.mutex.Lock()
	defer watcher.monitor.mutex.Unlock()
	if isDown && !watcher.isDown() {
		watcher.outages = append(watcher.outages, record.Fault{
			ScenarioIndex: record.ExternalOutage, Kind: scenario.Kill, StartedAt: time.Now(),
		})
		watcher.monitor.notifyWaiters()
	} else if !isDown && watcher.isDown() {
		watcher.outages[len(watcher.outages)-1].EndedAt = time.Now()
	}
}

func (watcher *watcher) fetchCurrentStatus(ctx context.Context) (*protocol.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return watcher.FetchStatus(ctx, Position{})
}

func (watcher *watcher) describe(ctx context.Context) string {
	status, err := watcher.fetchCurrentStatus(ctx)
	if err == nil {
		return describeStatus(status)
	}
	watcher.monitor.mutex.Lock()
	defer watcher.monitor.mutex.Unlock()
	if watcher.lastStatus == nil {
		return "no answer"
	}
	return "no answer; last status: " + describeStatus(watcher.lastStatus)
}

func describeStatus(status *protocol.Status) string {
	connectedCount := 0
	for _, peer := range status.Peers {
		if peer.IsConnected {
			connectedCount++
		}
	}
	text := fmt.Sprintf("ready=%t round=%d phase=%s view=%d height=%d leader=%d log_size=%d checkpoint_size=%d "+
		"connected=%d",
		status.IsReady, status.Round, status.Phase, status.View, status.Height, status.Leader, status.LogSize,
		status.CheckpointSize, connectedCount)
	for _, round := range status.Rounds[max(0, len(status.Rounds)-2):] {
		if round.ServedAt.IsZero() {
			text += fmt.Sprintf(" [round %d: roster=%d credited=%d batches=%d recovery_messages=%d events=%v]",
				round.Round, round.RosterCount, round.CreditedCount, round.BatchCount, round.RecoveryMessageCount,
				listEvents(round))
		}
	}
	return text
}

func listEvents(round protocol.RoundStatistics) (names []string) {
	for _, event := range record.RoundEvents {
		if !event.GetTime(round).IsZero() {
			names = append(names, event.Name)
		}
	}
	return names
}

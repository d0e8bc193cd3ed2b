package studies

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/workstation"
)

const (
	// finalOutcomeTimeout ends the calls of workstations that never learn the outcome of their last round.
	finalOutcomeTimeout = 30 * time.Second
	retryInterval       = time.Second
)

// Fleet holds one client for each study and each workstation that has joined it.
type Fleet struct {
	*Consortium
	participants []*participant
	// loops wait for rounds, and turns take part in one.
	loops, turns        sync.WaitGroup
	stopLoops, endTurns context.CancelFunc

	mutex  sync.Mutex
	events []record.Event
}

// activeStudy is what the participants of one study share.
type activeStudy struct {
	*scenario.Study
	workload *scenario.Scenario
	// leave makes the hospital of Departure leave on its first call, and hasLeft is closed once that has returned.
	leave   func() error
	hasLeft chan struct{}
}

// participant is one workstation in one study.
type participant struct {
	scenario.Workstation
	fleet  *Fleet
	study  *activeStudy
	client *workstation.Client
}

// StartFleet makes the workstations take part in each round from firstRound on. The caller must call Stop.
func (consortium *Consortium) StartFleet(ctx context.Context, firstRound int) (*Fleet, error) {
	genesisFile, err := consortium.Genesis.Format()
	if err != nil {
		return nil, err
	}
	genesis, err := workstation.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	fleet := &Fleet{Consortium: consortium}
	accountants := map[int]*workstation.Accountant{}
	for _, study := range consortium.Scenario.Studies {
		if study.IsOffline {
			continue
		}
		active := consortium.newActiveStudy(ctx, study)
		for _, identity := range consortium.Scenario.ListJoinedWorkstations(study) {
			client, err := consortium.newClient(genesis, study, identity.Index, accountants)
			if err != nil {
				return nil, err
			}
			fleet.participants = append(fleet.participants, &participant{identity, fleet, active, client})
		}
	}
	turnContext, endTurns := context.WithCancel(ctx)
	loopContext, stopLoops := context.WithCancel(ctx)
	fleet.endTurns = endTurns
	fleet.stopLoops = stopLoops
	for _, each := range fleet.participants {
		fleet.loops.Go(func() { each.followRounds(loopContext, turnContext, uint64(firstRound)) })
	}
	return fleet, nil
}

func (consortium *Consortium) newActiveStudy(ctx context.Context, study *scenario.Study) *activeStudy {
	active := &activeStudy{Study: study, workload: consortium.Scenario.GetWorkload(study), hasLeft: make(chan struct{})}
	active.leave = sync.OnceValue(func() error {
		defer close(active.hasLeft)
		return consortium.runAsOperator(study.Departure.Hospital, func(client *operator.Client) error {
			_, err := submitConsent(ctx, client, study, membership.Consent{HasLeft: true})
			return err
		})
	})
	return active
}

// newClient gives all clients of the workstation at index the same accountant, which it adds to accountants.
func (consortium *Consortium) newClient(
	genesis *workstation.Genesis, study *scenario.Study, index int, accountants map[int]*workstation.Accountant,
) (*workstation.Client, error) {
	key, err := workstation.LoadKey(consortium.Layout.GetWorkstationDirectory(index))
	if err == nil && accountants[index] == nil {
		// A simulated workstation never restarts.
		accountants[index], err = workstation.NewAccountant(workstation.Accounting{
			Save: func([]byte) error { return nil },
		})
	}
	if err != nil {
		return nil, err
	}
	return workstation.NewClient(workstation.Config{
		Genesis: genesis, Key: key, Study: study.Name, Accountant: accountants[index],
		Logger: consortium.Logger.With("workstation", index, "study", study.Name),
	})
}

// Stop lets the turns in progress end, and returns one event for each round that a participant has entered.
func (fleet *Fleet) Stop() []record.Event {
	fleet.stopLoops()
	fleet.loops.Wait()
	defer time.AfterFunc(finalOutcomeTimeout, fleet.endTurns).Stop()
	fleet.turns.Wait()
	fleet.endTurns()
	for _, each := range fleet.participants {
		each.client.Close()
	}
	slices.SortFunc(fleet.events, func(first, second record.Event) int {
		return cmp.Or(first.Round-second.Round, first.Workstation-second.Workstation)
	})
	return fleet.events
}

// followRounds starts each round as soon as it opens, even while the previous turn still awaits its outcome.
func (each *participant) followRounds(ctx, turnContext context.Context, minRound uint64) {
	for {
		round, err := each.client.WaitForRound(ctx, minRound)
		if ctx.Err() != nil || errors.Is(err, workstation.ErrStudyEnded) {
			return
		}
		if err != nil {
			// Like an agent, the workstation keeps asking after its hospital has left.
			each.fleet.Logger.Warn("no round", "workstation", each.Index, "study", each.study.Name, "error", err)
			_ = monitor.Sleep(ctx, retryInterval) // WaitForRound reports the end of ctx.
			continue
		}
		// Study 0 has no round limit on the ledger.
		if each.study.IsFounding() && round.GetAppliedRoundCount() >= uint64(each.study.RoundLimit) {
			return
		}
		minRound = round.GetNumber() + 1
		if !round.IsPaused() {
			each.fleet.turns.Go(func() {
				event := each.runTurn(turnContext, round)
				each.fleet.mutex.Lock()
				defer each.fleet.mutex.Unlock()
				each.fleet.events = append(each.fleet.events, event)
			})
		}
	}
}

package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/workstation"
)

var errRoundMissed = errors.New("missed: the round ended before the workstation saw it open")

// member is one simulated workstation.
type member struct {
	scenario.Workstation
	fleet       *Fleet
	client      *workstation.Client
	interceptor interceptor
}

func newMember(fleet *Fleet, genesis *workstation.Genesis, identity scenario.Workstation) (*member, error) {
	key, err := workstation.LoadKey(fleet.Layout.GetWorkstationDirectory(identity.Index))
	if err != nil {
		return nil, err
	}
	simulated := &member{Workstation: identity, fleet: fleet}
	config := workstation.Config{
		Genesis:          genesis,
		Key:              key,
		WrapRoundTripper: simulated.wrapLink,
		Logger:           fleet.Logger.With("workstation", identity.Index),
	}
	for round := 1; round <= fleet.Scenario.RoundCount; round++ {
		if fault := fleet.Scenario.GetWorkstationFault(round, identity); isUploader(fault) &&
			fault != scenario.NoFault {
			config.WrapRoundTripper = func(inner http.RoundTripper) http.RoundTripper {
				return simulated.interceptor.wrap(simulated.wrapLink(inner))
			}
		}
	}
	simulated.client, err = workstation.NewClient(config)
	return simulated, err
}

// turn is one workstation's part in one round.
type turn struct {
	*member
	number int
	fault  scenario.WorkstationFaultKind
	round  *workstation.Round
	// releaseMemory returns the turn's share of the memory limit. It may be called repeatedly.
	releaseMemory func()
	// checkedInAt and maskedAt are in Unix seconds, and set only without a fault.
	checkedInAt, maskedAt float64
}

// runRounds starts each round as soon as it opens, even while a call of the previous one still awaits its outcome.
// It returns an error only if ctx ends.
func (simulated *member) runRounds(ctx context.Context) error {
	fleet := simulated.fleet
	for number := 1; number <= fleet.Scenario.RoundCount && ctx.Err() == nil; number++ {
		current := &turn{
			member:        simulated,
			number:        number,
			fault:         fleet.Scenario.GetWorkstationFault(number, simulated.Workstation),
			releaseMemory: func() {},
		}
		if isUploader(current.fault) {
			current.releaseMemory = sync.OnceFunc(func() {
				fleet.admission.release(waveKey{number, simulated.Hospital})
			})
		}
		finished := make(chan struct{})
		fleet.group.Go(func() error {
			defer close(finished)
			current.run(fleet.callContext)
			return nil
		})
		select {
		case <-finished:
		case <-fleet.roundContexts[number].Done():
		}
	}
	return context.Cause(ctx)
}

func (current *turn) run(ctx context.Context) {
	switch err := current.checkIn(ctx); {
	case err != nil || current.fault == scenario.Offline || current.fault == scenario.DropAfterMasking:
		current.finish(nil, err)
	case current.fault.MustBeCredited():
		current.finish(current.submit(ctx))
	default:
		current.runInBackground(ctx, current.submitFaultily)
	}
}

func (current *turn) checkIn(ctx context.Context) (err error) {
	roundContext := current.fleet.roundContexts[current.number]
	current.round, err = current.client.WaitForRound(roundContext, uint64(current.number))
	if current.fault == scenario.Offline {
		return nil
	}
	if err != nil {
		return err
	}
	if current.round.GetNumber() != uint64(current.number) {
		return errRoundMissed
	}
	if current.fault == scenario.Replay {
		current.runInBackground(ctx, current.replayMessages)
	}
	err = current.round.CheckIn(roundContext, scenario.SampleCount)
	if current.fault == scenario.NoFault {
		current.checkedInAt = record.GetUnixSeconds(time.Now())
	}
	return err
}

// prepareUpdate waits for the roster, the update's arrival time and the memory limit. The caller releases the update.
func (current *turn) prepareUpdate(ctx context.Context) (*workstation.Update, error) {
	fleet := current.fleet
	if _, err := current.round.WaitForRoster(ctx); err != nil {
		return nil, err
	}
	var err error
	if current.fault == scenario.Late {
		err = fleet.progress.WaitForPhase(ctx, monitor.Position{Round: current.number, Phase: protocol.PhaseRecovery})
	} else {
		rosterAt := fleet.progress.GetPhaseStart(monitor.Position{Round: current.number, Phase: protocol.PhaseSubmit})
		if err = monitor.Sleep(ctx,
			time.Until(rosterAt.Add(fleet.Scenario.GetArrivalDelay(current.number, current.Index)))); err == nil {
			err = fleet.admission.waitForAdmission(ctx, waveKey{current.number, current.Hospital})
		}
	}
	if err != nil {
		return nil, err
	}
	if current.fault == scenario.GarbageUpdate {
		return current.maskGarbage()
	}
	return current.round.MaskEncoded(func(encoded []int32) {
		fleet.Scenario.FillUpdate(encoded, current.number, current.Index, 0)
	})
}

// submit is the behavior of a workstation that must be credited.
func (current *turn) submit(ctx context.Context) (*workstation.Receipt, error) {
	update, err := current.prepareUpdate(ctx)
	if err != nil {
		return nil, err
	}
	if current.fault == scenario.NoFault {
		current.maskedAt = record.GetUnixSeconds(time.Now())
	}
	if current.fault == scenario.NoFault || current.fault == scenario.GarbageUpdate {
		defer update.Release()
		return update.Submit(ctx)
	}
	submitted := make(chan struct{})
	defer close(submitted)
	current.runInBackground(ctx, func(ctx context.Context) error {
		defer update.Release()
		if current.fault == scenario.Replay {
			<-submitted
		}
		_, _ = update.SubmitTo(ctx, current.getOtherHospital().Name) // The log shows whether it is credited twice.
		if <-submitted; current.fault == scenario.Replay {
			return current.replayMessages(ctx)
		}
		return nil
	})
	return update.Submit(ctx)
}

// finish records the end of the turn. Without a receipt and an error, the fault is the outcome.
func (current *turn) finish(receipt *workstation.Receipt, err error) {
	event := record.Event{Round: current.number, Workstation: current.Index, Outcome: string(current.fault)}
	switch {
	case receipt != nil:
		event.Outcome, event.Entry, event.Proof = record.OutcomeFinalized, receipt.Entry, receipt.Proof
		event.CheckedInAt, event.MaskedAt = current.checkedInAt, current.maskedAt
		event.VerifiedAt = record.GetUnixSeconds(time.Now())
		if current.number == current.fleet.Scenario.RoundCount {
			current.fleet.downloaders[current.Hospital].offer(current.member)
		}
	case err != nil && current.fault == scenario.NoFault:
		event.Outcome = err.Error()
	case err != nil:
		event.Outcome = fmt.Sprintf("%s: %v", current.fault, err)
	}
	current.releaseMemory()
	if receipt == nil && current.fleet.Scenario.Firewall != "" {
		current.settleEvent(event)
		return
	}
	current.fleet.addEvent(event)
}

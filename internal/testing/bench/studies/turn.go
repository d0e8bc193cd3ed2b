package studies

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/workstation"
)

// relativeStepNorm is the norm of an update under differential privacy as a part of clip_norm, so none is clipped.
const relativeStepNorm = 0.99

var errDropout = errors.New(string(scenario.DropAfterMasking))

// runTurn takes part in round, and returns what the workstation saw.
func (each *participant) runTurn(ctx context.Context, round *workstation.Round) record.Event {
	event := record.Event{Round: int(round.GetNumber()), Workstation: each.Index, Study: each.study.Name}
	receipt, err := each.submitUpdate(ctx, round, &event)
	if err != nil {
		event.Outcome = err.Error()
		return event
	}
	event.Outcome = record.OutcomeFinalized
	event.Entry = receipt.Entry
	event.Proof = receipt.Proof
	event.VerifiedAt = record.GetUnixSeconds(time.Now())
	return event
}

func (each *participant) submitUpdate(
	ctx context.Context, round *workstation.Round, event *record.Event,
) (*workstation.Receipt, error) {
	if err := each.checkIn(ctx, round); err != nil {
		return nil, err
	}
	event.CheckedInAt = record.GetUnixSeconds(time.Now())
	global, err := round.GetModel(ctx)
	if err != nil {
		return nil, err
	}
	event.ModelDigest = wire.HashBytes(global)
	if _, err := round.WaitForRoster(ctx); err != nil {
		return nil, err
	}
	if each.study.isDepartureDue(round, protocol.PhaseSubmit) {
		if err := each.study.leave(); err != nil {
			return nil, err
		}
	}
	if each.fleet.Scenario.IsDropout(each.study.Study, event.Round, each.Index) {
		return nil, errDropout
	}
	update, err := each.maskUpdate(round, global)
	if err != nil {
		return nil, err
	}
	defer update.Release()
	event.MaskedAt = record.GetUnixSeconds(time.Now())
	return update.Submit(ctx)
}

func (study *activeStudy) isDepartureDue(round *workstation.Round, phase protocol.Phase) bool {
	departure := study.Departure
	return departure != nil && departure.Phase == phase.String() &&
		round.GetAppliedRoundCount()+1 == uint64(departure.Release)
}

// checkIn puts a departure between the check-in of its hospital and those of the others, and so before the roster.
func (each *participant) checkIn(ctx context.Context, round *workstation.Round) error {
	study := each.study
	if !study.isDepartureDue(round, protocol.PhaseCheckIn) {
		return round.CheckIn(ctx, scenario.SampleCount)
	}
	if each.Hospital == study.Departure.Hospital {
		return errors.Join(round.CheckIn(ctx, scenario.SampleCount), study.leave())
	}
	select {
	case <-study.hasLeft:
	case <-ctx.Done():
	}
	return round.CheckIn(ctx, scenario.SampleCount)
}

// maskUpdate uses the real encoder under differential privacy. Each parameter then moves by the same distance, with
// the sign of the workload's value.
func (each *participant) maskUpdate(round *workstation.Round, global []byte) (*workstation.Update, error) {
	fillUpdate := func(values []int32) { each.study.workload.FillUpdate(values, int(round.GetNumber()), each.Index, 0) }
	if round.GetPrivacy() != string(membership.PrivacyDifferential) {
		return round.MaskEncoded(fillUpdate)
	}
	values := make([]int32, each.study.workload.ParameterCount)
	fillUpdate(values)
	step := relativeStepNorm * round.GetPrivacyBudget().ClipNorm / math.Sqrt(float64(len(values)))
	trained := slices.Clone(global)
	data := trained[len(trained)-4*len(values):]
	for index, value := range values {
		parameter := float64(math.Float32frombits(binary.LittleEndian.Uint32(data[4*index:])))
		parameter += math.Copysign(step, float64(value))
		binary.LittleEndian.PutUint32(data[4*index:], math.Float32bits(float32(parameter)))
	}
	return round.Mask(trained)
}

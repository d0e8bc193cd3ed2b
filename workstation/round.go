package workstation

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Round is the workstation's view of one round, with its secrets.
type Round struct {
	*Task
	participation *submission.Participation
	enrollment    protocol.Enrollment
	phase         protocol.Phase
	cutoffLead    time.Duration
	periodEnd     time.Time
	// isPhaseTrusted reports that the own hospital has stated phase.
	isPhaseTrusted bool
	provenance     atomic.Pointer[protocol.Provenance]
	// uploadEnd is Roster.Deadline, or nil.
	uploadEnd atomic.Pointer[time.Time]
	// roster is the latest verified one, or nil.
	roster atomic.Pointer[Roster]
	// wasCredited reports the credit of an earlier process.
	wasCredited atomic.Bool
	// binding is nil unless the check-in is stored.
	binding atomic.Pointer[checkInBinding]
}

// Roster describes the workstations that checked in for a round.
type Roster struct {
	WorkstationCount int
	TotalSampleCount uint64
	// Deadline is the local time at which uploads end, as one validator stated it.
	Deadline time.Time
	// NormLimit is as in Result.
	NormLimit float64
	// NoiseRatio is always 0.
	//
	// Deprecated: The setting noise_ratio no longer exists.
	NoiseRatio float64
	// NormBudget is the largest L2 norm that Round.MaskEncoded accepts.
	NormBudget uint64
	// EncodedLimit is an absolute value that all coordinates may have within NormBudget.
	EncodedLimit int32
	// Weight is the workstation's sample count, at most WeightCap, unless the roster has raised it to cover far heavier
	// updates. Its share of the aggregate is Weight/TotalWeight.
	Weight, WeightCap, TotalWeight uint64
	// HasFrozenWeights reports that Weight is that of the cohort's first released round. Under privacy=cohort without
	// it, a release of this round fixes the weights for good.
	HasFrozenWeights bool
}

// GetNumber returns the number of the round.
func (round *Round) GetNumber() uint64 { return round.opening.Domain.Round }

// GetPreviousRound returns the number of the study's previous round, or 0. Those in between are of other studies.
func (round *Round) GetPreviousRound() uint64 { return round.opening.PreviousRound }

// GetModelDigest returns the hexadecimal SHA-256 hash of the global model that the round trains.
func (task *Task) GetModelDigest() string { return task.opening.Model.String() }

// GetParameterCount returns the length of an encoded update.
func (task *Task) GetParameterCount() int { return task.opening.GetUpdateLength() }

// GetWorkstationName returns the enrolled name of the workstation, as one validator stated it.
func (round *Round) GetWorkstationName() string { return round.enrollment.Name }

// GetMaxSampleCount returns the largest sample count that CheckIn accepts.
func (round *Round) GetMaxSampleCount() uint32 { return round.enrollment.MaxSampleCount }

// GetSchedule returns the round's submit timeout and round period, as a quorum has signed them. Uploads end the
// timeout after the roster, and not before the next multiple of a period that is not 0.
func (round *Round) GetSchedule() (submitTimeout, roundPeriod time.Duration) {
	return time.Duration(round.opening.Settings.SubmitTimeout), time.Duration(round.opening.Settings.RoundPeriod)
}

// GetPeriodEnd returns the local time at which the gateway's clock reaches a multiple of the round period, as it stated
// with the opening. It has no meaning if the period is 0.
func (round *Round) GetPeriodEnd() time.Time { return round.periodEnd }

// GetCheckInTimeout returns how long check-in stays open after the round's first finalized check-in.
func (task *Task) GetCheckInTimeout() time.Duration {
	return time.Duration(task.opening.Settings.CheckInTimeout)
}

// GetCutoffLead returns how long before the end of uploads an update should be submitted, so that it can cross the
// hospital's link in time. The gateway states it, and still accepts later updates.
func (round *Round) GetCutoffLead() time.Duration {
	// A faulty gateway must leave time for training.
	return min(max(0, round.cutoffLead), max(round.GetSchedule())/2)
}

func (round *Round) getUploadEnd() time.Time { return *cmp.Or(round.uploadEnd.Load(), new(time.Time)) }

// IsPaused reports that the consortium has paused training, so validators refuse check-ins.
func (task *Task) IsPaused() bool { return task.opening.IsPaused }

// IsHalted reports that a quorum has halted the ledger for an upgrade. The task stays valid, but no round trains.
func (task *Task) IsHalted() bool { return task.opening.IsHalted }

// WasCheckInOpen reports whether the roster was still open when the client first saw the round, as its own
// hospital stated it. Another hospital's statement is not believed, so it is then true, and CheckIn decides.
func (round *Round) WasCheckInOpen() bool {
	return round.phase <= protocol.PhaseCheckIn || !round.isPhaseTrusted
}

// CheckIn makes the secrets of the round, shares them among the validators and waits until that is finalized.
// sampleCount weights the update and is public. Call it before training; a second call resends the same check-in.
// After a restart, the error may be ErrAlreadyCredited.
func (round *Round) CheckIn(ctx context.Context, sampleCount uint32) error {
	if err := round.checkEligibility(); err != nil {
		return newOutcomeError(OutcomeRefused, round.GetNumber(), err)
	}
	return round.submitCheckIn(ctx, sampleCount)
}

func (round *Round) submitCheckIn(ctx context.Context, sampleCount uint32) error {
	request, err := round.participation.MakeCheckIn(rand.Reader, sampleCount)
	if round.hasMaskedUpdate() || round.hasStoredRoster() {
		return err // The roster holds the check-in.
	}
	if err != nil {
		return newOutcomeError(OutcomeRefused, round.GetNumber(), err)
	}
	timeout := time.Duration(round.opening.Settings.CheckInTimeout)
	options := operation{
		name: "check in", round: round.GetNumber(), proveRefusal: round.proveCheckIn, checkInRound: round,
		stallTimeout: round.client.pool.silenceTimeout, phaseEnd: time.Now().Add(timeout),
	}
	_, err = runWithFailover(ctx, round.client, options,
		func(ctx context.Context, attempt *attempt) (*protocol.Response, error) {
			return attempt.call(ctx, request)
		})
	if round.hasMaskedUpdate() {
		return nil // A concurrent call has succeeded.
	}
	return round.confirmFailure(ctx, err)
}

// checkEligibility returns the reason, if the certified opening states one, for which validators refuse a check-in.
func (round *Round) checkEligibility() error {
	// NewParticipation has found the hospital.
	hospital := round.opening.Hospitals[membership.FindHospital(round.opening.Hospitals, round.enrollment.Hospital)]
	switch {
	case round.privacyRefusal != nil:
		return round.privacyRefusal
	case round.opening.IsHalted:
		return errors.New("the ledger is halted for an upgrade")
	case round.opening.IsPaused:
		return errors.New("training is paused")
	case hospital.IsSuspended:
		return fmt.Errorf("hospital %q is suspended", hospital.Name)
	}
	return nil
}

// GetModel returns the global model as a safetensors file, which the caller must not modify. It downloads the
// model unless the client already holds it, and gets only what has changed if it holds that of an earlier round. The
// next call continues a download that ctx has ended, also in a later round.
func (task *Task) GetModel(ctx context.Context) ([]byte, error) {
	if model := task.getCachedModel(); model != nil {
		return model, nil
	}
	options := task.newDownloadOperation("get the model")
	download := failover.NewDownload(time.Now(), &task.opening.Opening, task.client.hospital)
	remote := task.newRemoteDownload(options.name)
	model, err := runWithFailover(ctx, task.client, options,
		func(ctx context.Context, attempt *attempt) ([]byte, error) {
			ctx = attempt.watchDownload(ctx, download)
			if attempt.isAtOwnGateway() {
				return task.downloadModel(ctx, attempt, remote, task.findBaseModel())
			}
			return task.downloadRemoteModel(ctx, attempt, remote)
		})
	if err != nil {
		task.client.interruptedDownloads.Store(options.name, remote)
	}
	failure, isFinal := errors.AsType[*OutcomeError](err)
	if isFinal && task.round != nil && task.round.hasMaskedUpdate() {
		return nil, fmt.Errorf("round %d: validators refuse the model: %s", failure.Round, failure.Reason)
	}
	return model, err
}

// SetModel replaces the download of GetModel with a copy from elsewhere, which must have the round's model digest.
// The caller must not modify model afterwards.
func (task *Task) SetModel(model []byte) error {
	if err := submission.VerifyContent("model", model, task.opening.Model); err != nil {
		return err
	}
	task.setVerifiedModel(model)
	return nil
}

func (task *Task) setVerifiedModel(model []byte) {
	client := task.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if latestDigest := client.latestModelDigest; latestDigest != task.opening.Model {
		client.retainedModel, client.retainedDigest = client.findModel(latestDigest), latestDigest
	} else {
		client.retainedModel = nil
	}
	client.model, client.modelDigest = model, task.opening.Model
}

func (task *Task) getCachedModel() []byte {
	task.client.mutex.Lock()
	defer task.client.mutex.Unlock()
	return task.client.findModel(task.opening.Model)
}

// findModel needs the mutex. It returns nil unless the client holds the model with digest.
func (client *Client) findModel(digest wire.Digest) []byte {
	switch digest {
	case client.modelDigest:
		return client.model
	case client.retainedDigest:
		return client.retainedModel
	}
	return nil
}

// WaitForRoster waits for the end of the check-in phase and verifies that the roster holds this check-in. It costs
// one checkpoint verification; all work on the update is left to Mask, which may be called any time later.
func (round *Round) WaitForRoster(ctx context.Context) (*Roster, error) {
	if !round.participation.HasCheckIn() {
		return nil, submission.ErrNoCheckIn
	}
	options := operation{
		name: "get the roster", round: round.GetNumber(), proveRefusal: round.proveEnd,
		stallTimeout: minStallTimeout + round.GetCheckInTimeout() + round.GetTrainingTime(), watchesForRollback: true,
	}
	var attemptCount atomic.Int64
	roster, err := runWithFailover(ctx, round.client, options,
		func(ctx context.Context, attempt *attempt) (*Roster, error) {
			if attemptCount.Add(1) > 1 && round.roster.Load() == nil {
				if err := round.repeatCheckIn(ctx, attempt); err != nil {
					return nil, err
				}
			}
			return round.fetchRoster(ctx, attempt)
		})
	switch verified := round.roster.Load(); {
	case isFinalFailure(err) && verified != nil && round.hasMaskedUpdate():
		return new(*verified), nil // Validators keep no roster of an ended round.
	case isFinalFailure(err) && round.wasCredited.Load():
		return nil, fmt.Errorf("round %d: %w", round.GetNumber(), ErrAlreadyCredited)
	}
	return roster, err
}

// repeatCheckIn serves validators that have returned to backups from before the check-in, and would wait for the
// round's first one without end. It ignores a refusal, because the roster decides.
func (round *Round) repeatCheckIn(ctx context.Context, attempt *attempt) error {
	_, err := attempt.call(ctx, round.participation.GetCheckIn())
	if _, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return nil
	}
	return err
}

func (round *Round) fetchRoster(ctx context.Context, attempt *attempt) (*Roster, error) {
	response, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetRoster, Round: round.GetNumber()})
	if err != nil {
		return nil, err
	}
	// A false time must not disable the deadline of the upload at a faulty gateway.
	deadline := time.Now().Add(min(response.Remaining, max(round.GetSchedule())))
	round.uploadEnd.Store(&deadline)
	entry, weight, err := round.participation.VerifyRoster(response)
	switch {
	case errors.Is(err, submission.ErrHospitalGuilty), errors.Is(err, submission.ErrHospitalLeft):
		return nil, newOutcomeError(OutcomeRefused, round.GetNumber(), err)
	case errors.Is(err, submission.ErrNotOnRoster):
		return nil, newOutcomeError(OutcomeLate, round.GetNumber(), err)
	case err != nil:
		return nil, err
	}
	encoding := round.participation.GetEncoding()
	roster := Roster{
		WorkstationCount: entry.WorkstationCount, TotalSampleCount: entry.SampleCount, Deadline: deadline,
		NormLimit:  round.opening.Manifest.GetMaxNormLimit(encoding),
		NormBudget: round.participation.GetBudget(), EncodedLimit: round.participation.GetCoordinateLimit(),
		Weight: weight.SampleCount, WeightCap: uint64(entry.WeightCap), TotalWeight: weight.TotalSampleCount,
		HasFrozenWeights: round.participation.HasFrozenWeights(),
	}
	if previous := round.roster.Swap(new(roster)); previous == nil {
		round.startEarlyProbes()
	}
	return &roster, nil
}

// Submit masks trained, a safetensors file, and submits it. It first gets the model and waits for the roster if the
// caller has not. It is Mask, Update.Submit and Update.Release, so after OutcomeUnknown only Client.GetReceipt remains.
func (round *Round) Submit(ctx context.Context, trained []byte) (*Receipt, error) {
	if round.hasMaskedUpdate() {
		return nil, ErrAlreadyMasked
	}
	if _, err := round.GetModel(ctx); err != nil {
		return nil, err
	}
	if _, err := round.participation.GetWeight(); errors.Is(err, submission.ErrNoRoster) {
		if _, err := round.WaitForRoster(ctx); err != nil {
			return nil, err
		}
	}
	update, err := round.Mask(trained)
	if err != nil {
		return nil, err
	}
	defer update.Release()
	return update.Submit(ctx)
}

// WaitForResult waits until the round has ended. An aborted round is a Result, not an error.
func (round *Round) WaitForResult(ctx context.Context) (*Result, error) {
	return round.client.WaitForResult(ctx, round.GetNumber())
}

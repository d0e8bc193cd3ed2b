package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// environment is what all parts of one Gateway share.
type environment struct {
	Config
	bounds   membership.DrainBounds
	view     *runClockView
	isClosed bool
	// batchEstimates caches the results of countRequiredBatches.
	batchEstimates map[identity.HospitalIndex]batchEstimate
}

func (environment *environment) isDue() bool { return !environment.Timer.GetDueTime().IsZero() }

// getGraceStart returns the due time plus the pauses of the validators' grace period so far. The phase must be due.
func (environment *environment) getGraceStart() time.Time {
	context := environment.Round
	start, isFound := environment.Peers.FindDueTime(context.Committee, context.Domain.Round, environment.Phase)
	if !isFound {
		return environment.Host.Now() // The grace period has just begun, or lacks a quorum.
	}
	return getLater(start, environment.Timer.GetDueTime())
}

func (environment *environment) isUploadLate() bool {
	return environment.Phase == protocol.PhaseSubmit && environment.isDue() &&
		!environment.Timer.AwaitsRepeatedUploads() && !environment.isDeadlineExtended()
}

func (environment *environment) getGracePeriod() time.Duration {
	return time.Duration(environment.Round.Membership.Settings.GracePeriod)
}

func (environment *environment) isRemote(hospital identity.HospitalIndex) bool {
	return hospital != environment.Hospital
}

// runWork is Host.Go for work whose completion is void after Close.
func (environment *environment) runWork(work func() (completion func())) {
	environment.Host.Go(func() func() {
		completion := work()
		return func() {
			if !environment.isClosed {
				completion()
				environment.RequestUpdate(0)
			}
		}
	})
}

func (environment *environment) getAccount(hospital identity.HospitalIndex) Account {
	return Account{
		Phase: environment.Phase, Gateway: environment.Index, IsRemote: environment.isRemote(hospital),
	}
}

func (environment *environment) isFinalized(submission *Submission) bool {
	return environment.Progress.HasCompleted(environment.Phase, submission.workstation)
}

func (environment *environment) refuseAsLate() *protocol.Response {
	return protocol.Refuse(protocol.RefusalLate, "the %s deadline of round %d has passed",
		environment.Phase, environment.Round.Domain.Round)
}

func (environment *environment) refuseAsExhausted() *protocol.Response {
	return refuseAsUnavailable("the gateway has reached its %s limit for round %d",
		environment.Phase, environment.Round.Domain.Round)
}

func (environment *environment) refuseAsBlocked() *protocol.Response {
	return refuseAsUnavailable("fewer than %d connected validators accept the gateway's delivery",
		environment.Round.Committee.GetQuorum())
}

// hasPendingSubmission is false once the submissions of sealed are finalized, through this gateway or another.
func (environment *environment) hasPendingSubmission(sealed *bundle) bool {
	return slices.ContainsFunc(sealed.submissions, func(submission *Submission) bool {
		return !environment.isFinalized(submission)
	})
}

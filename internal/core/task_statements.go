package core

// This file exchanges the validators' statements of due times, and estimates a time from them.

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const (
	// Statements agree if they differ by at most dueTimeTolerance, which faulty validators can therefore take from a
	// training time. Otherwise the missing ones get disagreementTimeout.
	dueTimeTolerance    = 500 * time.Millisecond
	disagreementTimeout = 2 * time.Second
)

// TaskTimeRequest is the header of wire.KindTaskTimeRequest.
type TaskTimeRequest struct {
	_ struct{} `cbor:",toarray"`
	// SentAt has a meaning only for the sender.
	SentAt int64
	Tasks  []TaskID
}

// TaskTimeReport is the header of wire.KindTaskTimeReport.
type TaskTimeReport struct {
	_ struct{} `cbor:",toarray"`
	// SentAt is that of the request.
	SentAt int64
	// Times covers the requested tasks that the sender has.
	Times []ReportedTime
}

// ReportedTime is the result of TaskClock.GetOwnTime at the sender.
type ReportedTime struct {
	_    struct{} `cbor:",toarray"`
	Task TaskID
	// Remaining is negative once the time has passed.
	Remaining   time.Duration
	IsConfirmed bool
}

// statement is a validator's due time on the local clock. The validator has measured remaining between askedAt and
// receivedAt, which are far apart if a queue or a paused process has held a message.
type statement struct {
	askedAt, receivedAt time.Time
	remaining           time.Duration
	isConfirmed         bool
}

// HandleRequest answers the peer from, at a validator that has caught up.
func (clock *TaskClock) HandleRequest(from identity.PublicKey, request *TaskTimeRequest) {
	clock.resetUnpublishedTimes(clock.config.Host.Now()) // A request can precede the first update after a suspension.
	report := TaskTimeReport{SentAt: request.SentAt}
	for _, id := range request.Tasks {
		if task := clock.tasks[id.Study]; task != nil && task.id == id {
			own := clock.getOwnStatement(task)
			report.Times = append(report.Times,
				ReportedTime{Task: id, Remaining: own.remaining, IsConfirmed: own.isConfirmed})
		}
	}
	if len(report.Times) > 0 {
		clock.config.Host.Send(from, wire.NewMessage(wire.KindTaskTimeReport, report))
	}
}

func (clock *TaskClock) getOwnStatement(task *taskTime) statement {
	dueAt, isConfirmed := clock.GetOwnTime(task.id.Study)
	now := clock.config.Host.Now()
	return statement{askedAt: now, receivedAt: now, remaining: dueAt.Sub(now), isConfirmed: isConfirmed}
}

// HandleReport records the statements of the validator from. It ignores the answer to an earlier process.
func (clock *TaskClock) HandleReport(from identity.PublicKey, report *TaskTimeReport) {
	now := clock.config.Host.Now()
	askedAt := clock.createdAt.Add(time.Duration(report.SentAt - clock.createdAt.UnixNano()))
	if askedAt.Before(clock.createdAt) || askedAt.After(now) || clock.committee == nil ||
		clock.committee.FindIndex(from) < 0 {
		return
	}
	for _, reported := range report.Times {
		task := clock.tasks[reported.Task.Study]
		if task != nil && task.id == reported.Task && askedAt.After(task.statements[from].askedAt) {
			task.statements[from] = statement{askedAt, now, reported.Remaining, reported.IsConfirmed}
			clock.requestUpdate(reportUpdateDelay)
		}
	}
}

// listStatements returns the recent statements of the committee, with this validator's.
func (clock *TaskClock) listStatements(task *taskTime, needsConfirmation bool) (statements []statement) {
	now := clock.config.Host.Now()
	for _, key := range clock.committee.Keys {
		stated := task.statements[key]
		if key == clock.self {
			stated = clock.getOwnStatement(task)
		}
		if now.Sub(stated.askedAt) < clock.peers.GetContactTimeout() && (stated.isConfirmed || !needsConfirmation) {
			statements = append(statements, stated)
		}
	}
	return statements
}

// estimator waits until the statements of a quorum agree, or until the other validators have had time to add theirs.
type estimator struct {
	// quorumSince is zero unless the last call had the statements of a quorum.
	quorumSince time.Time
}

// estimate returns quorumBound, the latest time that q of the stated ones certainly reach, and honestBound, the
// earliest one that is certainly not before that of all honest validators.
func (estimator *estimator) estimate(
	clock *TaskClock, statements []statement,
) (quorumBound, honestBound time.Time, isFound bool) {
	committee := clock.committee
	if len(statements) < committee.GetQuorum() {
		estimator.quorumSince = time.Time{}
		return time.Time{}, time.Time{}, false
	}
	now := clock.config.Host.Now()
	if estimator.quorumSince.IsZero() {
		estimator.quorumSince = now
	}
	var lowerBounds, upperBounds []time.Time
	for _, stated := range statements {
		lowerBounds = append(lowerBounds, stated.askedAt.Add(stated.remaining))
		upperBounds = append(upperBounds, stated.receivedAt.Add(stated.remaining))
	}
	slices.SortFunc(lowerBounds, time.Time.Compare)
	slices.SortFunc(upperBounds, time.Time.Compare)
	quorumBound = lowerBounds[len(statements)-committee.GetQuorum()]
	honestBound = upperBounds[committee.GetThreshold()-1]
	return quorumBound, honestBound, honestBound.Sub(quorumBound) <= dueTimeTolerance ||
		now.Sub(estimator.quorumSince) >= clock.peers.ScaleTimeout(disagreementTimeout)
}

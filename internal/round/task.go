package round

import (
	"maps"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Task is what a study's workstations train next. Its result is submitted in at most one round that has a roster.
type Task struct {
	// Number is protocol.Opening.Task.
	Number uint64 `cbor:",omitempty"`
	// Configuration was the study's when the task, or the one that it repeats, was issued.
	Configuration membership.Configuration `cbor:",omitempty"`
	// Due is the end of the training time.
	Due DueTime `cbor:",omitzero"`
	// Digest is that of the result of Snapshot.EncodeTask, and EntryIndex is the log index of the entry that states it.
	// Both also change when a hospital joins or leaves.
	Digest     wire.Digest
	EntryIndex int64
	// ContentDigest covers what a workstation trains. If that changes, the task is withdrawn.
	ContentDigest wire.Digest
	// IsHalted tells the workstations of a task that its round waits for the end of a halt.
	IsHalted bool `cbor:",omitempty"`
}

// EncodeTask returns the protocol.Opening that the latest task entry of study id certifies, or nil if it has none.
func (snapshot *Snapshot) EncodeTask(id membership.StudyID) []byte {
	view, isFound := snapshot.GetStudy(id)
	if !isFound || view.Task.Digest == (wire.Digest{}) {
		return nil
	}
	return wire.Encode(view.newTaskOpening(snapshot.Domain.Ledger))
}

func (view StudyView) newTaskOpening(ledger wire.Digest) protocol.Opening {
	opening := view.newOpening(wire.Domain{Ledger: ledger})
	// The stored settings change only with the study, so a change of the consortium's withdraws no task.
	opening.Settings = view.Membership.GetStudy(view.Membership.GetID()).Settings
	opening.IsHalted = view.Task.IsHalted
	return opening
}

func (view StudyView) computeContentDigest(ledger wire.Digest) wire.Digest {
	opening := view.newTaskOpening(ledger)
	opening.IsHalted = false
	opening.Consents = nil
	opening.Acceptances = nil
	opening.FormerPolicies = nil
	if opening.Settings.TrainingTime == 0 {
		opening.Configuration = view.Membership.Configuration // Nobody trains before the round opens.
	}
	return wire.HashBytes(wire.Encode(opening))
}

// computeUnsignedDigest covers the task without what a hospital changes by signing the same statement again.
func (view StudyView) computeUnsignedDigest(ledger wire.Digest) wire.Digest {
	opening := view.newTaskOpening(ledger)
	opening.Consents = maps.Clone(opening.Consents)
	for hospital, consent := range opening.Consents {
		consent.Sequence = 0
		consent.Signature = identity.Signature{}
		opening.Consents[hospital] = consent
	}
	opening.Acceptances = maps.Clone(opening.Acceptances)
	for hospital, acceptance := range opening.Acceptances {
		opening.Acceptances[hospital] = membership.Acceptance{Policy: acceptance.Policy, Key: acceptance.Key}
	}
	return wire.HashBytes(wire.Encode(opening))
}

// updateTask keeps the task of view unless it is used up or withdrawn.
func (state *State) updateTask(view StudyView, isUsedUp, isHalted bool) {
	ledger := state.Domain.Ledger
	task := view.Task
	members := view.Membership
	canTrain := state.Snapshot.newDirectory(members).HasEnoughWorkstations() &&
		(view.JoinDue == DueTime{} || len(members.ListUndecidedParticipants()) == 0)
	if !canTrain {
		view.Task = Task{}
	} else if isUsedUp || task.Number == 0 || view.computeContentDigest(ledger) != task.ContentDigest {
		view.Task = Task{
			Number: state.Domain.Round + 1, Configuration: members.Configuration,
			Due: DueTime{state.UnixMillis, members.Settings.TrainingTime},
		}
		if task.Number != 0 && state.isRepeatedBy(view) {
			view.Task.Configuration = task.Configuration
			view.Task.Due.Delay = min(view.Task.Due.Delay, repetitionDelay)
		}
		view.Task.ContentDigest = view.computeContentDigest(ledger)
	}
	view.Task.IsHalted = isHalted && canTrain
	view.Task.Digest = wire.HashBytes(wire.Encode(view.newTaskOpening(ledger)))
	view.Task.EntryIndex = task.EntryIndex
}

func (state *State) logTask(view StudyView) {
	view.Task.EntryIndex = state.appendEntry(auditlog.Task{
		Header: state.newHeader(auditlog.TypeTask), Study: view.Membership.GetID(), Task: view.Task.Number,
		TaskDigest: view.Task.Digest, PreviousRound: view.Schedule.PreviousRound,
		KeepsConfiguration: view.Task.Number == state.Domain.Round+1 &&
			!maps.Equal(view.Task.Configuration, view.Membership.Configuration),
	})
}

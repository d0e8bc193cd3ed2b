package investigation

import (
	"encoding/binary"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// Policy decides whether a round is investigated. It is fixed at the close, so that all validators vote alike.
type Policy struct {
	// Budget is the sum of the credited members' norm budgets.
	Budget         uint64
	IsAfterFailure bool
	// Interval is the inverse of the probability of a sample.
	Interval uint64
}

// GetPolicy returns the policy for a round that closes now with budget.
func (tracker *Tracker) GetPolicy(budget uint64) Policy {
	// No state may suspend sampling: a hospital could bring that state about, and then exceed its budget unseen.
	interval := uint64(tracker.members.Settings.GetInvestigationInterval())
	return Policy{Budget: budget, IsAfterFailure: tracker.state.IsAfterFailure, Interval: interval}
}

// FindTrigger returns the auditlog.Investigation.Trigger of result, or "" if the round is not investigated.
func (policy Policy) FindTrigger(result *protocol.Result) string {
	sample := wire.Domain{}.Hash("investigation-sample", result.Seed)
	switch {
	case !result.IsModelApplied:
		return auditlog.TriggerSkipped
	case result.AggregateNorm > policy.Budget:
		return auditlog.TriggerOverBudget
	case policy.IsAfterFailure:
		// Validators learn the seed before the result, so a coalition could otherwise fail just the sampled rounds.
		return auditlog.TriggerAfterFailure
	case binary.LittleEndian.Uint64(sample[:])%policy.Interval == 0:
		return auditlog.TriggerSampled
	}
	return ""
}

// StartInvestigation opens the investigation of the round that has just been published. members and graph are those
// of the roster of scope, and sketches is by hospital index.
func (tracker *Tracker) StartInvestigation(
	trigger string, scope *Scope, members protocol.MemberList, graph *mask.Graph, sketches []sketch.Sketch,
) {
	state := &tracker.state
	state.StartedCount++
	state.IsAfterFailure = false
	masks := scope.Subject.Masks
	investigation := &Investigation{
		Round: masks.Domain.Round, Trigger: trigger, Ordinal: state.StartedCount, Scope: scope,
		Cases: make([]Case, len(sketches)),
	}
	investigation.EntryIndex = tracker.appendEntry(auditlog.Investigation{
		Header:  investigation.newHeader(auditlog.TypeInvestigation),
		Trigger: trigger, Seed: scope.Subject.Seed, RosterDigest: masks.Roster, Credited: scope.Credited,
	})
	for position, member := range members {
		if scope.Credited.IsSet(position) {
			hospital := &investigation.Cases[member.Hospital]
			if len(hospital.Items) == 0 {
				hospital.MaxNeighborCount = graph.ComputeDegreeBound(position)
			}
			hospital.Items = append(hospital.Items, Item{Workstation: member.Workstation})
		}
	}
	for index := range investigation.Cases {
		hospital := &investigation.Cases[index]
		hospital.Hospital = tracker.members.Hospitals[index].Name
		if len(hospital.Items) == 0 {
			continue
		}
		hospital.Status = StatusPending
		hospital.Remainder = &sketches[index]
		tracker.appendEntry(auditlog.HospitalSketch{
			Header:   investigation.newHeader(auditlog.TypeHospitalSketch),
			Hospital: hospital.Hospital, Sketch: field.AsBytes(sketches[index][:]),
		})
	}
	state.Open = append(state.Open, investigation)
}

// RecordFailure makes the next published round investigated.
func (tracker *Tracker) RecordFailure() { tracker.state.IsAfterFailure = true }

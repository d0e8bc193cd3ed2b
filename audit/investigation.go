package audit

import (
	"fmt"
	"math/bits"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// investigation is what the log has stated about one open investigation.
type investigation struct {
	*auditlog.Investigation
	domain wire.Domain
	// evidence holds the parts that precede the next verdict.
	evidence []byte
	// cases is by hospital name, and items by workstation ID. Only format 2 has those.
	cases map[string]*hospitalCase
	items map[uint32]*item
}

type hospitalCase struct {
	items []*item
	// remainder is the hospital's sketch minus the masked sketches of its answers.
	remainder                                 sketch.Sketch
	hasSketch, isCleared, isOverdue, isGuilty bool
	// hasFalseEdge is set by a refutation whose evidence gives another commitment than the hospital's.
	hasFalseEdge bool
}

// item is one credited workstation.
type item struct {
	hospital   *hospitalCase
	isAnswered bool
	// disputes is empty after their dispute_end entry.
	disputes []auditlog.Dispute
}

// recordTrigger derives from result the trigger of the investigation that must follow it, if any.
func (state *ledgerState) recordTrigger(result *auditlog.RoundResult) error {
	state.Result = result
	isAfterFailure := state.getFailureFlag(state.RoundStudy)
	// No hospital is at fault for the failure of a round that an upgrade interrupts, so no investigation follows it.
	if result.Outcome == auditlog.OutcomeFailed && state.RoundProtocol == state.Protocol {
		*isAfterFailure = true
	}
	switch {
	case result.NormBudget == 0: // The round is not published, or is of format version 1.
		return nil
	case state.MaskLayerCount == 1:
		if result.IsInvestigated || result.IsModelApplied && result.AggregateNorm > result.NormBudget {
			return fmt.Errorf("round %d has one mask layer, but is investigated or applied above its budget",
				result.Round)
		}
	case !result.IsModelApplied:
		state.DueTrigger = auditlog.TriggerSkipped
	case result.AggregateNorm > result.NormBudget:
		state.DueTrigger = auditlog.TriggerOverBudget
	case *isAfterFailure:
		state.DueTrigger = auditlog.TriggerAfterFailure
	case result.IsInvestigated:
		state.DueTrigger = auditlog.TriggerSampled
	}
	*isAfterFailure = false
	if !result.IsModelApplied && result.AggregateNorm <= result.NormBudget {
		return fmt.Errorf("round %d is skipped with aggregate_norm %d, expected more than norm_budget %d",
			result.Round, result.AggregateNorm, result.NormBudget)
	}
	return nil
}

func (state *ledgerState) openInvestigation(entry *auditlog.Investigation) error {
	creditedCount := 0
	for _, positions := range entry.Credited {
		creditedCount += bits.OnesCount8(positions)
	}
	switch {
	case state.DueTrigger == "" || entry.Trigger != state.DueTrigger:
		return fmt.Errorf("the trigger of round %d is %q, expected %q", entry.Round, entry.Trigger, state.DueTrigger)
	case (entry.Layer == nil) != (state.MaskLayerCount == 0),
		entry.Layer != nil && *entry.Layer != auditlog.SelectLayer(state.Result.Seed):
		return fmt.Errorf("the investigation of round %d does not open the layer that its seed selects", entry.Round)
	case entry.Seed != state.Result.Seed || entry.RosterDigest != state.RosterDigest ||
		creditedCount != state.CreditCount:
		return fmt.Errorf("the investigation has another seed, roster or number of credits than round %d", entry.Round)
	}
	opened := &investigation{
		Investigation: entry, domain: state.Domain, cases: map[string]*hospitalCase{}, items: map[uint32]*item{},
	}
	for _, workstation := range state.Workstations {
		if workstation.LastCreditedRound != entry.Round || entry.Layer != nil {
			continue
		}
		if opened.cases[workstation.Hospital] == nil {
			opened.cases[workstation.Hospital] = &hospitalCase{}
		}
		credited := &item{hospital: opened.cases[workstation.Hospital]}
		credited.hospital.items = append(credited.hospital.items, credited)
		opened.items[workstation.ID] = credited
	}
	state.DueTrigger = ""
	state.investigations[entry.Round] = opened
	return nil
}

func (state *ledgerState) recordSketch(entry *auditlog.HospitalSketch) (err error) {
	opened := state.investigations[entry.Round]
	if opened == nil || opened.cases[entry.Hospital] == nil || opened.cases[entry.Hospital].hasSketch {
		return fmt.Errorf("unexpected sketch of hospital %q in round %d", entry.Hospital, entry.Round)
	}
	hospital := opened.cases[entry.Hospital]
	hospital.hasSketch = true
	hospital.remainder, err = parseSketch(entry.Sketch)
	return err
}

// checkInvestigations requires, before a round opens, the entries that earlier ones have made due.
func (state *ledgerState) checkInvestigations() error {
	if state.DueTrigger != "" {
		return fmt.Errorf("round %d has no investigation, expected trigger %q", state.Domain.Round, state.DueTrigger)
	}
	for round, opened := range state.investigations {
		for name, hospital := range opened.cases {
			if !hospital.hasSketch || hospital.hasFalseEdge && !hospital.isGuilty {
				return fmt.Errorf("the investigation of round %d lacks the sketch or verdict of %q", round, name)
			}
		}
	}
	return nil
}

func parseSketch(data []byte) (parsed sketch.Sketch, err error) {
	err = parsed.UnmarshalCBOR(wire.Encode(data))
	return parsed, err
}

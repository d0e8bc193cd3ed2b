package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// Input is everything that a run has recorded.
type Input struct {
	Scenario *scenario.Scenario
	Genesis  *membership.Genesis
	Parts    []*record.Part
	// Contents together hold the longest log and every distinct aggregate that the parts name.
	Contents []*record.ContentStore
}

// credit identifies one workstation in one round.
type credit struct{ round, workstation int }

type mergedRun struct {
	scenario     *scenario.Scenario
	genesis      *membership.Genesis
	parts        []*record.Part
	contents     []*record.ContentStore
	workstations []scenario.Workstation
	validators   []*record.Validator
	members      []*record.Validator
	standbys     []*record.Validator
	exports      []record.Export
	history      map[credit]*HistoryLine
	startedAt    time.Time
	log          *mergedLog
	// studies is zero unless the scenario has studies.
	studies record.StudyRun
}

// Merge writes the output of a run into directory. If it returns a report and an error, the output is written
// and the error lists the machines and the checks that failed.
func Merge(input Input, directory string) (*Report, error) {
	report, err := writeReport(input, directory)
	return report, errors.Join(record.JoinFailures(input.Parts), err)
}

func writeReport(input Input, directory string) (*Report, error) {
	run, err := combineParts(input)
	if err != nil {
		return nil, err
	}
	if run.log, err = run.loadLog(); err != nil {
		return nil, err
	}
	report := &Report{Scenario: run.scenario.Name, Machine: run.parts[0].Machine, Commit: run.parts[0].Machine.Commit}
	report.ValueBits = run.scenario.GetValueBits()
	for _, part := range run.parts {
		report.Machines = append(report.Machines, part.Machine)
	}
	report.Faults = listFaults(slices.Concat(run.validators, run.members))
	report.StandbyFaults = listFaults(run.standbys)
	for number := 1; number <= run.scenario.RoundCount; number++ {
		if number < run.studies.FirstRound {
			report.Rounds = append(report.Rounds, Round{Round: number, Outcome: run.log.results[number].Outcome})
			continue
		}
		round, err := run.buildRound(number)
		if err != nil {
			return nil, err
		}
		report.Rounds = append(report.Rounds, round)
	}
	report.FirstRound = run.studies.FirstRound
	report.Studies = run.buildStudies(report.Rounds)
	if err := run.writeOutput(directory, report); err != nil {
		return nil, err
	}
	return report, run.checkRun(report)
}

// addMissingRecords marks the validators and events that no machine has reported as unfinished. With studies, a
// workstation has no event in the rounds that it did not enter.
func (run *mergedRun) addMissingRecords() {
	for _, index := range run.scenario.ListValidators() {
		if !slices.ContainsFunc(run.validators, func(validator *record.Validator) bool {
			return validator.Index == index
		}) {
			run.validators = append(run.validators, &record.Validator{Index: index, IsUnfinished: true})
		}
	}
	for round := 1; round <= run.scenario.RoundCount; round++ {
		for _, workstation := range run.workstations {
			if key := (credit{round, workstation.Index}); run.history[key] == nil {
				run.history[key] = &HistoryLine{Event: record.Event{
					Round: round, Workstation: workstation.Index, Outcome: "unknown: its machine did not finish",
				}}
			}
		}
	}
}

// combineParts requires one record of each validator, and one event for each workstation and round.
func combineParts(input Input) (*mergedRun, error) {
	run := &mergedRun{
		scenario: input.Scenario, genesis: input.Genesis, parts: input.Parts, contents: input.Contents,
		workstations: input.Scenario.ListWorkstations(), history: map[credit]*HistoryLine{},
	}
	if input.Scenario.HasStudies() {
		run.studies = *input.Parts[0].Studies
		run.scenario = new(*input.Scenario)
		run.scenario.RoundCount = run.studies.LastRound
	}
	ledger, exports := input.Genesis.ComputeLedgerID(), map[int]record.Export{}
	for _, part := range input.Parts {
		if part.Ledger != ledger {
			return nil, fmt.Errorf("a part is of ledger %s, expected %s", part.Ledger, ledger)
		}
		if run.startedAt.IsZero() || !part.StartedAt.IsZero() && part.StartedAt.Before(run.startedAt) {
			run.startedAt = part.StartedAt
		}
		run.validators = append(run.validators, part.Validators...)
		run.members = append(run.members, part.Members...)
		run.standbys = append(run.standbys, part.Standbys...)
		for _, export := range part.Exports {
			exports[export.Validator] = export
		}
		for _, event := range part.Events {
			run.history[credit{event.Round, event.Workstation}] = &HistoryLine{Event: event}
		}
	}
	if record.JoinFailures(input.Parts) != nil || run.scenario.HasStudies() {
		run.addMissingRecords()
	}
	for _, processes := range [][]*record.Validator{run.validators, run.members} {
		slices.SortFunc(processes, func(first, second *record.Validator) int { return first.Index - second.Index })
	}
	var indexes []int
	for _, validator := range run.validators {
		indexes = append(indexes, validator.Index)
		if _, isExported := exports[validator.Index]; !validator.MustExport() {
			delete(exports, validator.Index)
		} else if !isExported {
			return nil, fmt.Errorf("validator %d is healthy at the end but has no export", validator.Index)
		}
	}
	if !slices.Equal(indexes, run.scenario.ListValidators()) {
		return nil, fmt.Errorf("the parts cover hospitals %v, expected each of 0 to %d once",
			indexes, run.scenario.CountValidators()-1)
	}
	for round := 1; round <= run.scenario.RoundCount; round++ {
		for _, workstation := range run.workstations {
			if run.history[credit{round, workstation.Index}] == nil {
				return nil, fmt.Errorf("no part has an event of workstation %d in round %d", workstation.Index, round)
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(exports)) {
		run.exports = append(run.exports, exports[index])
	}
	if len(run.exports) == 0 {
		return nil, errors.New("no validator is healthy at the end, so there is no log to check")
	}
	return run, nil
}

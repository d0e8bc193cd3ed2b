package report

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

const maxListedProblems = 20

// checker collects the violated expectations of a run.
type checker struct {
	*mergedRun
	problems []error
	// uncredited lists the correct workstations behind faulty validators that got no receipt.
	uncredited []string
}

func (check *checker) addProblem(format string, arguments ...any) {
	check.problems = append(check.problems, fmt.Errorf(format, arguments...))
}

func (run *mergedRun) checkRun(report *Report) error {
	check := &checker{mergedRun: run}
	check.checkCheckpoints()
	check.checkFaults()
	check.checkVerdicts()
	check.checkMemory()
	check.checkSlowdown(report.Rounds)
	for _, round := range report.Rounds {
		if len(round.UnfinishedValidators) > 0 {
			check.addProblem("healthy validators %v never served round %d", round.UnfinishedValidators, round.Round)
		}
		if !run.scenario.HasStudies() {
			check.checkModels(round)
			check.checkResult(round, check.checkCredits(round))
		}
	}
	check.checkStudies(report)
	if limit := run.scenario.Expect.MaxUncredited; limit != nil && len(check.uncredited) > *limit {
		check.addProblem("%d workstations behind faulty validators have no receipt, expected at most %d; the first: %s",
			len(check.uncredited), *limit, check.uncredited[0])
	}
	if excess := len(check.problems) - maxListedProblems; excess > 0 {
		check.problems = append(check.problems[:maxListedProblems], fmt.Errorf("%d more checks failed", excess))
	}
	return errors.Join(check.problems...)
}

func (check *checker) checkCheckpoints() {
	for _, export := range check.exports {
		size, err := check.log.verifyCheckpoint(export.Checkpoint)
		entryCount := int64(bytes.Count(check.log.text[:export.LogBytes], []byte("\n")))
		if err != nil {
			check.addProblem("checkpoint of validator %d: %w", export.Validator, err)
		} else if size != entryCount || size < check.log.finalSize {
			check.addProblem("validator %d served %d entries under a checkpoint of size %d, expected the same number "+
				"and at least %d",
				export.Validator, entryCount, size, check.log.finalSize)
		}
	}
}

// checkCredits compares the receipts and credits of round with the workstations' faults, and returns the credited.
func (check *checker) checkCredits(round Round) (credited []int) {
	for _, workstation := range check.workstations {
		key := credit{round.Round, workstation.Index}
		fault := check.scenario.GetWorkstationFault(round.Round, workstation)
		event, entry := check.history[key], check.log.contributions[key]
		describe := func() string {
			return fmt.Sprintf("round %d: workstation %d (hospital %d, fault %q, outcome %q)",
				round.Round, workstation.Index, workstation.Hospital, fault, event.Outcome)
		}
		if entry != "" {
			credited = append(credited, workstation.Index)
		}
		isExcluded := check.isExcluded(round.Round, workstation)
		switch {
		case entry != "" && (!fault.MayBeCredited() || isExcluded):
			check.addProblem("%s is credited", describe())
		case event.Outcome == record.OutcomeFinalized:
			if err := check.verifyReceipt(event.Event, entry); err != nil {
				check.addProblem("%s: %w", describe(), err)
			}
		case !fault.MustBeCredited() || isExcluded || round.Outcome != auditlog.OutcomePublished:
		case slices.Contains(round.FaultyValidators, workstation.Hospital):
			check.uncredited = append(check.uncredited, describe())
		default:
			check.addProblem("%s has no receipt, though its validator is healthy", describe())
		}
	}
	return credited
}

func (check *checker) verifyReceipt(event record.Event, entry string) error {
	if entry == "" || event.Entry != entry {
		return errors.New("the receipt is not the workstation's entry in the final log")
	}
	_, checkpoint, err := auditlog.Proof{Entry: event.Entry, Text: event.Proof}.VerifyInclusion()
	if err == nil {
		_, err = check.log.verifyCheckpoint(checkpoint)
	}
	return err
}

// checkResult requires the expected outcome, and the plaintext sum of credited on the ledger and on every validator.
func (check *checker) checkResult(round Round, credited []int) {
	result := check.log.results[round.Round]
	if expected := check.scenario.Expect.Outcomes[round.Round-1]; expected != scenario.OutcomeAny &&
		expected != result.Outcome {
		check.addProblem("round %d: outcome is %q (%s), expected %q",
			round.Round, result.Outcome, result.AbortReason, expected)
	}
	if result.ContributionCount != len(credited) {
		check.addProblem("round %d: contribution_count is %d, but the log has %d",
			round.Round, result.ContributionCount, len(credited))
	}
	var expected wire.Digest
	isPublished := result.Outcome == auditlog.OutcomePublished
	if isPublished {
		check.checkGarbage(round.Round)
		expected = wire.HashBytes(field.AsBytes(check.scenario.ComputeSum(round.Round, credited)))
	}
	maxMessageCount := len(check.validators)
	if result.IsInvestigated {
		maxMessageCount *= 2
	}
	if isPublished != (round.RecoveryMessageCount > 0) || round.RecoveryMessageCount > maxMessageCount {
		check.addProblem("round %d: %d recovery messages were ordered with outcome %q",
			round.Round, round.RecoveryMessageCount, result.Outcome)
	}
	if result.AggregateDigest != expected {
		check.addProblem("round %d: aggregate_digest is %s, expected %s", round.Round, result.AggregateDigest, expected)
	}
	check.checkServedAggregates(round.Round, expected)
}

func (check *checker) checkServedAggregates(round int, expected wire.Digest) {
	for _, export := range check.exports {
		if actual := export.Aggregates[round]; actual != expected {
			check.addProblem("round %d: validator %d served an aggregate with digest %s, expected %s",
				round, export.Validator, actual, expected)
		}
	}
}

// checkFaults requires that each fault was injected and acted, and that the log accuses only real equivocators.
func (check *checker) checkFaults() {
	targetCounts, equivocators := map[int]int{}, []int{}
	for _, validator := range slices.Concat(check.validators, check.members, check.standbys) {
		for _, fault := range validator.Faults {
			targetCounts[fault.ScenarioIndex]++
			if fault.Kind == scenario.Equivocate && slices.Contains(check.validators, validator) {
				equivocators = append(equivocators, validator.Index)
			}
		}
		for kind, counts := range validator.Actions {
			if counts[record.OpportunityCounter] > 0 && len(counts) == 1 {
				check.addProblem("validator %d never acted on fault %s in %d opportunities",
					validator.Index, kind, counts[record.OpportunityCounter])
			}
		}
	}
	hasOutage := targetCounts[record.ExternalOutage] > 0
	for index, fault := range check.scenario.ValidatorFaults {
		// A fault of an external validator is injected by its operator and shows only as an outage.
		expected := max(1, len(fault.Validators.Indexes)+len(fault.Standbys))
		if targetCounts[index] != expected && !hasOutage {
			check.addProblem("validator_faults[%d] (%s) was injected into %d validators, expected %d",
				index, fault.Kind, targetCounts[index], expected)
		}
	}
	if len(equivocators) > 0 && len(check.log.equivocators) == 0 {
		check.addProblem("validators %v equivocated, but the log has no equivocation entry", equivocators)
	}
	for _, name := range check.log.equivocators {
		if !slices.Contains(equivocators, membership.FindHospital(check.genesis.Membership.Hospitals, name)) {
			check.addProblem("the log accuses %s of equivocation, expected only validators %v", name, equivocators)
		}
	}
}

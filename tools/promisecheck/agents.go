package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
)

const (
	promiseStatement = "the statement has each hospital's credits of the log"
	promiseModel     = "each applied round moves the model by the mean of the credited updates"

	// trainerStep is the mean that tools/trainer adds to a parameter.
	trainerStep = 1e-4
	// maxModelDeviation counts standard deviations.
	maxModelDeviation = 8
)

// hospitalSummary is the file summary.json of one machine of tools/agent-run.sh.
type hospitalSummary struct {
	Hospital string
	// HealthyRounds lists the rounds in which each of its workstations must have a receipt.
	HealthyRounds []int `json:"healthy_rounds"`
	// Model describes what its validator exported as the model after ModelRound.
	ModelRound int `json:"model_round"`
	Model      struct {
		Mean           float64
		ParameterCount int `json:"parameter_count"`
	}
}

// agentStatus is the output of "fedledger workstation status --json".
type agentStatus struct {
	Rounds []struct {
		Round           int
		Outcome, Reason string
		Receipt         provenEntry
	}
}

// checkAgentRun checks what real agents and their validators hold against an auditor's later copy of the log.
func (check *checker) checkAgentRun(auditDirectory string, hospitalDirectories []string) error {
	text, err := os.ReadFile(filepath.Join(auditDirectory, "entries.jsonl"))
	check.record = &record{entries: bytes.Split(bytes.TrimSuffix(text, []byte("\n")), []byte("\n"))}
	err = errors.Join(err, readJSON(filepath.Join(auditDirectory, "genesis.json"), &check.genesis))
	if err != nil {
		return err
	}
	check.genesis.validators = check.genesis.Membership.Hospitals
	log := check.replayLog()
	for index, round := range log.rounds {
		if round.result != nil {
			fmt.Fprintf(check.output, "round %d: %s at %v with %d credits\n",
				index+1, round.result.Outcome, round.result.Time, len(round.credits))
			if round.isInterrupted {
				check.checkInterruption(index+1, round.result)
			}
		}
	}
	unchecked := indexByName(check.genesis.validators)
	for _, directory := range hospitalDirectories {
		var summary hospitalSummary
		checkpoint, err := os.ReadFile(filepath.Join(directory, "checkpoint"))
		err = errors.Join(err, readJSON(filepath.Join(directory, "summary.json"), &summary))
		if err != nil {
			return err
		}
		delete(unchecked, summary.Hospital)
		check.checkHospital(log, summary, string(checkpoint))
		if err := check.checkAgents(log, summary, directory); err != nil {
			return err
		}
	}
	check.require(promiseOneLog, len(unchecked) == 0, "%d hospitals have no record", len(unchecked))
	return check.checkStatement(log, filepath.Join(auditDirectory, "statement.csv"))
}

func (check *checker) checkHospital(log *replayedLog, summary hospitalSummary, checkpoint string) {
	last := summary.ModelRound
	hasResult := last > 0 && last <= len(log.rounds) && log.rounds[last-1].result != nil
	if !check.require(promiseOutcome, hasResult, "round %d has no result", last) {
		return
	}
	size, err := log.verifyCheckpoint(checkpoint, len(check.entries))
	check.require(promiseOneLog, err == nil && size > int64(log.rounds[last-1].resultIndex),
		"the checkpoint of %s does not cover round %d (%v)", summary.Hospital, last, err)
	var expected, variance float64
	for _, round := range log.rounds[:last] {
		if result := round.result; result != nil && result.Outcome == "published" {
			check.require(promiseModel, result.IsModelApplied, "round %d is skipped", result.Round)
			expected += trainerStep
			variance += round.computeUpdateVariance() / float64(max(1, summary.Model.ParameterCount*len(round.credits)))
		}
	}
	tolerance := maxModelDeviation * math.Sqrt(variance)
	check.require(promiseModel, math.Abs(summary.Model.Mean-expected) <= tolerance,
		"the model of %s has mean %g, expected %g ± %g", summary.Hospital, summary.Model.Mean, expected, tolerance)
}

// computeUpdateVariance returns the variance of a parameter in one update of a published round with equal weights.
// The trainer's spread has a deviation of at most trainerStep. The rounding to integers (docs/models.md)
// is far coarser for a small model under the first limit.
func (round *roundLog) computeUpdateVariance() float64 {
	const firstLimit, defaultScale = 2, 1 << 26
	roster := cmp.Or(round.roster, &entry{})
	unit := cmp.Or(round.result.NormLimit, firstLimit) * float64(roster.WorkstationCount) /
		cmp.Or(roster.ScaleLimit, defaultScale)
	return trainerStep*trainerStep + min(unit*unit/4, unit*trainerStep)
}

func (check *checker) checkAgents(log *replayedLog, summary hospitalSummary, directory string) error {
	for _, workstation := range check.genesis.Membership.Workstations {
		if workstation.Hospital != summary.Hospital {
			continue
		}
		var status agentStatus
		if err := readJSON(filepath.Join(directory, workstation.Name+".json"), &status); err != nil {
			return err
		}
		check.checkAgent(log, workstation.Name, status, summary.HealthyRounds)
	}
	return nil
}

func (check *checker) checkAgent(log *replayedLog, name string, status agentStatus, healthyRounds []int) {
	outcomes := map[int]string{}
	for _, turn := range status.Rounds {
		index, isCredited := 0, false
		if turn.Round > 0 && turn.Round <= len(log.rounds) {
			index, isCredited = log.rounds[turn.Round-1].credits[name]
		}
		outcomes[turn.Round] = turn.Outcome
		subject := fmt.Sprintf("round %d, %s (outcome %q)", turn.Round, name, turn.Outcome)
		switch turn.Outcome {
		case "unknown":
		case "finalized":
			if check.require(promiseReceipt, isCredited, "%s has no entry in the final log", subject) {
				err := check.verifyReceipt(log, turn.Receipt, index)
				check.require(promiseReceipt, err == nil, "%s: %v", subject, err)
			}
		default:
			outcomes[turn.Round] += ": " + turn.Reason
			check.require(promiseRefusal, !isCredited, "%s is credited", subject)
		}
	}
	for _, number := range healthyRounds {
		if check.require(promiseCredit, outcomes[number] == "finalized",
			"round %d, %s has outcome %q", number, name, outcomes[number]) && number > 0 && number <= len(log.rounds) {
			result := log.rounds[number-1].result
			check.require(promiseOutcome, result != nil && result.Outcome == "published",
				"round %d is not published", number)
		}
	}
}

func (check *checker) checkStatement(log *replayedLog, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(rows) == 0 || len(rows[0]) < 2 || rows[0][1] != "published_contributions" {
		return errors.Join(err, fmt.Errorf("%s lacks published_contributions as its second column", path))
	}
	stated := map[string]string{}
	for _, row := range rows[1:] {
		stated[row[0]] = row[1]
	}
	counts := map[string]int{}
	for _, round := range log.rounds {
		if round.result != nil && round.result.Outcome == "published" {
			for name := range round.credits {
				counts[round.workstations[name].Hospital]++
			}
		}
	}
	for name := range log.hospitals {
		check.require(promiseStatement, stated[name] == strconv.Itoa(counts[name]),
			"published_contributions of %s is %q, expected %d", name, stated[name], counts[name])
	}
	return nil
}

package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// Study holds the figures of one study, from Report.FirstRound on.
type Study struct {
	Name      string `json:"name"`
	ValueBits int    `json:"value_bits"`
	// AbortedCount leaves out the rounds that ended for a governance change, and includes failed ones.
	PublishedCount int `json:"published_count"`
	AbortedCount   int `json:"aborted_count"`
	// RoundSeconds lists the round_s of each published round.
	RoundSeconds []float64 `json:"round_s"`
}

func (run *mergedRun) buildStudies(rounds []Round) (studies []Study) {
	for _, study := range run.scenario.Studies {
		figures := Study{Name: study.Name, ValueBits: run.scenario.GetWorkload(study).GetValueBits()}
		for _, each := range rounds[run.studies.FirstRound-1:] {
			switch {
			case each.Study != study.Name:
			case each.Outcome == auditlog.OutcomePublished:
				figures.PublishedCount++
				figures.RoundSeconds = append(figures.RoundSeconds, each.RoundSeconds)
			case !round.HasEndedForChange(run.log.results[each.Round].AbortReason):
				figures.AbortedCount++
			}
		}
		studies = append(studies, figures)
	}
	return studies
}

// checkStudies requires the expected outcomes and, without differential privacy, the plaintext sums.
func (check *checker) checkStudies(report *Report) {
	for index, study := range check.scenario.Studies {
		figures := report.Studies[index]
		// A study without workstations, or one that has finished without ending, aborts as often as it is due.
		mayAbort := study.IsOffline || study.IsFounding() && figures.PublishedCount == study.RoundLimit
		if figures.PublishedCount != study.Expect.PublishedCount ||
			!mayAbort && figures.AbortedCount > study.Expect.MaxAbortedCount {
			check.addProblem("study %s has %d published and %d aborted rounds, expected %d and at most %d", study.Name,
				figures.PublishedCount, figures.AbortedCount, study.Expect.PublishedCount, study.Expect.MaxAbortedCount)
		}
	}
	for _, each := range report.Rounds {
		result := check.log.results[each.Round]
		if study := check.scenario.FindStudy(result.Study); study != nil && each.Outcome == auditlog.OutcomePublished {
			check.checkStudyRound(study, each, result)
		}
	}
}

func (check *checker) checkStudyRound(study *scenario.Study, figures Round, result auditlog.RoundResult) {
	var credited []int
	for _, workstation := range check.scenario.ListJoinedWorkstations(study) {
		key := credit{figures.Round, workstation.Index}
		entry := check.log.contributions[key]
		if entry != "" {
			credited = append(credited, workstation.Index)
		}
		if line := check.history[key]; line.Outcome == record.OutcomeFinalized {
			if err := check.verifyReceipt(line.Event, entry); err != nil {
				check.addProblem("round %d: workstation %d: %w", figures.Round, workstation.Index, err)
			}
		}
	}
	expected := result.AggregateDigest
	if result.Budget == nil {
		expected = wire.HashBytes(field.AsBytes(check.scenario.GetWorkload(study).ComputeSum(figures.Round, credited)))
	}
	if result.ContributionCount != len(credited) || result.AggregateDigest != expected {
		check.addProblem("round %d has %d credits and aggregate %s, expected %d of study %s and %s", figures.Round,
			result.ContributionCount, result.AggregateDigest, len(credited), study.Name, expected)
	}
	check.checkServedAggregates(figures.Round, expected)
}

func (run *mergedRun) writeStudyOutput(directory string) error {
	var probes bytes.Buffer
	problems := []error{os.Mkdir(filepath.Join(directory, statementsDirectoryName), 0o755)}
	for _, probe := range run.studies.Probes {
		problems = append(problems, json.NewEncoder(&probes).Encode(probe))
	}
	memberFiles, err := json.Marshal(run.studies.MemberFiles)
	problems = append(problems, err,
		os.WriteFile(filepath.Join(directory, probesFileName), probes.Bytes(), 0o644),
		os.WriteFile(filepath.Join(directory, memberFilesFileName), memberFiles, 0o644))
	for name, text := range run.studies.Statements {
		problems = append(problems,
			os.WriteFile(filepath.Join(directory, statementsDirectoryName, name), []byte(text), 0o644))
	}
	return errors.Join(problems...)
}

func (report *Report) printStudies(output io.Writer) {
	for _, study := range report.Studies {
		_, _ = fmt.Fprintf(output, "study %s: published=%d aborted=%d median_round_s=%.3f round_s=%.3f\n", study.Name,
			study.PublishedCount, study.AbortedCount, getPercentile(study.RoundSeconds, 50), study.RoundSeconds)
	}
}

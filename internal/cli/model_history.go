package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// historyBarWidth is the number of characters in the bar of the largest value.
const historyBarWidth = 40

// modelHistory is the output of "model history".
type modelHistory struct {
	LedgerID wire.Digest `json:"ledger_id"`
	// LastRound is the latest round that has ended. A follower passes it to --after-round.
	LastRound      uint64                     `json:"last_round"`
	Evaluations    []evaluationRow            `json:"evaluations"`
	Summary        protocol.EvaluationSummary `json:"summary,omitzero"`
	HasLastingDrop bool                       `json:"lasting_drop"`
	// Adjustments lists the rounds that were repeated, or whose mean differs from plain federated averaging.
	Adjustments []adjustmentRow `json:"adjustments,omitempty"`
	// PrivacyBudget is nil without differential privacy, and BudgetSummary states it as epsilon.
	PrivacyBudget *differential.Budget   `json:"privacy_budget,omitempty"`
	Uncharged     differential.Uncharged `json:"uncharged,omitzero"`
	BudgetSummary string                 `json:"privacy_budget_summary,omitempty"`
	// metricNames starts with those of the current settings.
	metricNames []string
	// studyFlag selects the study in a command, and is empty for study 0.
	studyFlag string
}

// evaluationRow holds the metrics of the model that became the global one at the end of ModelRound.
type evaluationRow struct {
	ModelRound      uint64             `json:"model_round"`
	ModelDigest     wire.Digest        `json:"model_digest"`
	EvaluationRound uint64             `json:"evaluation_round"`
	Values          map[string]float64 `json:"metrics"`
	Noises          map[string]float64 `json:"noise"`
	Coverages       map[string]float64 `json:"coverage"`
	DropRoundCount  uint64             `json:"drop_round_count"`
	// HasAdjustedWeights is set if the means are not weighted by the sample counts.
	HasAdjustedWeights bool `json:"adjusted_weights"`
}

func newModelHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "history", Short: "Plot the aggregated metrics of the global models", Args: cobra.NoArgs,
		Long: "Plot the aggregated metrics of the global models. A quorum of validators has signed each value.\n" +
			"The figure after ± is two standard deviations of the value's error. If a workstation may not have\n" +
			"reported, it includes a bound on the change of the other reports' weights.",
	}
	roundCount := command.Flags().Uint64("last", 144, "the number of the study's ended rounds to read; 0 for all")
	afterRound := command.Flags().Uint64("after-round", 0, "instead of --last: read all rounds after this one")
	command.MarkFlagsMutuallyExclusive("last", "after-round")
	return configureModelCommand(command, func(ctx context.Context, source *modelSource, _ []string) (*report, error) {
		if command.Flags().Changed("after-round") {
			*roundCount = 0
		}
		history, err := source.loadHistory(ctx, *roundCount, *afterRound)
		if err != nil {
			return nil, err
		}
		return &report{history, history.writeTable}, nil
	})
}

func (source *modelSource) loadHistory(ctx context.Context, roundCount, afterRound uint64) (*modelHistory, error) {
	if source.isLogOnly {
		return nil, apiclient.ErrLogOnly
	}
	summary := source.opening.Evaluation
	history := &modelHistory{Evaluations: []evaluationRow{}, Summary: summary, HasLastingDrop: summary.HasLastingDrop()}
	history.studyFlag = source.opening.GetMembership().FormatStudyFlag()
	for _, metric := range source.opening.Settings.ListMetrics() {
		history.metricNames = append(history.metricNames, metric.Name)
	}
	if budget := source.opening.Settings.GetBudget(source.opening.SpentRho); budget != nil {
		history.PrivacyBudget = budget
		history.Uncharged = source.opening.Uncharged
		history.BudgetSummary = history.Uncharged.DescribeBudget(*budget, source.opening.Settings.GetDelta())
		if source.opening.IsBudgetPrepaid {
			history.BudgetSummary += ". Training is paused, because the workstations' own budgets leave no round"
		}
	}
	openRound := source.opening.Domain.Round
	history.LedgerID = source.opening.Domain.Ledger
	history.LastRound = openRound - 1
	results, err := source.listLatestResults(ctx, cmp.Or(roundCount, openRound), afterRound)
	for _, result := range slices.Backward(results) {
		history.addAdjustments(result)
		if result.Evaluation != nil {
			history.addEvaluation(result)
		}
	}
	return history, err
}

// listLatestResults returns up to maxCount results of the study's rounds after afterRound, latest first.
func (source *modelSource) listLatestResults(
	ctx context.Context, maxCount, afterRound uint64,
) (results []*auditlog.RoundResult, err error) {
	for round := source.opening.Domain.Round - 1; round > afterRound && uint64(len(results)) < maxCount; {
		result, err := source.GetResult(ctx, round)
		if err != nil {
			return nil, fmt.Errorf("get the result of round %d: %w", round, err)
		}
		previousRound := result.PreviousRound
		if result.Study == source.study {
			results = append(results, result)
		} else {
			task, err := source.GetTask(ctx, source.studyName, source.opening)
			if err != nil {
				return nil, err
			}
			previousRound = task.PreviousRound
		}
		round--
		// Study 0 states no previous round until the ledger has a second study. A task may be later than the opening.
		if previousRound != 0 || source.study != 0 {
			round = min(round, previousRound)
		}
	}
	return results, nil
}

func (history *modelHistory) addEvaluation(result *auditlog.RoundResult) {
	evaluation := result.Evaluation
	row := evaluationRow{
		ModelRound: evaluation.ModelRound, ModelDigest: evaluation.ModelDigest, EvaluationRound: result.Round,
		Values: map[string]float64{}, Noises: map[string]float64{}, Coverages: map[string]float64{},
		DropRoundCount: evaluation.DropRoundCount, HasAdjustedWeights: result.HasAdjustedWeights(),
	}
	for _, metric := range evaluation.Metrics {
		row.Values[metric.Name] = metric.Value.GetValue()
		row.Coverages[metric.Name] = metric.Coverage.GetValue()
		if metric.Noise != "" {
			row.Noises[metric.Name] = metric.Noise.GetValue()
		}
		if !slices.Contains(history.metricNames, metric.Name) {
			history.metricNames = append(history.metricNames, metric.Name)
		}
	}
	history.Evaluations = append(history.Evaluations, row)
}

func (history *modelHistory) writeTable(table io.Writer) {
	if history.PrivacyBudget != nil {
		fmt.Fprintf(table, "Privacy budget: %s.\n", history.BudgetSummary)
	}
	if history.PrivacyBudget == nil || len(history.Evaluations) > 0 {
		history.writeEvaluations(table)
	}
	history.writeAdjustments(table)
}

func (history *modelHistory) writeEvaluations(table io.Writer) {
	if len(history.metricNames) == 0 {
		fmt.Fprintf(table, "No metric is declared. Run 'fedledger governance propose settings "+
			"metrics=accuracy:0:1%s'.\n", history.studyFlag)
		return
	}
	if len(history.Evaluations) == 0 {
		fmt.Fprintf(table, "None of these rounds has enough reports of %s.\n", strings.Join(history.metricNames, ", "))
		return
	}
	plottedName := history.metricNames[0]
	fmt.Fprintf(table, "model of round\tdigest\t%s\tnotes\t%s\n", strings.Join(history.metricNames, "\t"), plottedName)
	bars := history.formatBars(plottedName)
	for index, row := range history.Evaluations {
		fmt.Fprintf(table, "%d\t%.12s\t", row.ModelRound, row.ModelDigest)
		for _, name := range history.metricNames {
			if value, isPublished := row.Values[name]; isPublished {
				fmt.Fprintf(table, "%.4g", value)
			}
			if noise, isStated := row.Noises[name]; isStated {
				fmt.Fprintf(table, " ±%.2g", noise)
			}
			if _, isPublished := row.Values[name]; isPublished && row.HasAdjustedWeights {
				fmt.Fprint(table, " *")
			}
			fmt.Fprint(table, "\t")
		}
		fmt.Fprintf(table, "%s\t%s\n", history.describeRow(row), bars[index])
	}
	if slices.ContainsFunc(history.Evaluations, func(row evaluationRow) bool { return row.HasAdjustedWeights }) {
		fmt.Fprintln(table, "\n* Not the mean by samples: the round has capped or raised a workstation's weight.")
	}
	if history.HasLastingDrop {
		fmt.Fprintf(table, "\nALERT: for %d evaluations, %s has been well short of that of round %d. Run 'fedledger "+
			"governance propose rollback best%s' to restore that model.\n",
			history.Summary.DropRoundCount, plottedName, history.Summary.BestRound, history.studyFlag)
	}
}

// formatBars returns one bar for each evaluation, on an axis that covers 0 and all values of the metric name.
func (history *modelHistory) formatBars(name string) []string {
	var lowest, highest float64
	for _, row := range history.Evaluations {
		lowest = min(lowest, row.Values[name])
		highest = max(highest, row.Values[name])
	}
	bars := make([]string, len(history.Evaluations))
	for index, row := range history.Evaluations {
		if value, isPublished := row.Values[name]; isPublished && highest > lowest {
			bars[index] = strings.Repeat("#", int(math.Round(historyBarWidth*(value-lowest)/(highest-lowest))))
		}
	}
	return bars
}

func (history *modelHistory) describeRow(row evaluationRow) string {
	switch {
	case row.ModelDigest == history.Summary.BestModel && row.ModelRound == history.Summary.BestRound:
		return "best"
	case row.DropRoundCount >= auditlog.LastingDropRoundCount:
		return "lasting drop"
	case row.DropRoundCount > 0:
		return "drop"
	}
	return ""
}

// findBestDigest returns the certified digest of the best model.
func (source *modelSource) findBestDigest() (wire.Digest, error) {
	if source.isLogOnly {
		return wire.Digest{}, apiclient.ErrLogOnly
	}
	digest := source.opening.Evaluation.BestModel
	if digest == (wire.Digest{}) {
		return digest, errors.New("the first metric has no value since the model or the metrics last changed by " +
			"proposal; 'fedledger model list' marks earlier best models")
	}
	return digest, nil
}

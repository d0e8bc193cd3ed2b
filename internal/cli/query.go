package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/query/answer"
	"tavora.example/fedledger/internal/wire"
)

const queryPollInterval = 250 * time.Millisecond

func newQueryCommand() *cobra.Command {
	return newGroupCommand("query", "Read the answers to queries", newQueryResultCommand())
}

// queryResult is the JSON output of "query result" and "audit query".
type queryResult struct {
	Name string `json:"query"`
	// WorkstationCount counts the contributions. Under differential privacy, a joined workstation may be missing.
	WorkstationCount uint64 `json:"workstation_count"`
	// Digest is that of the file of totals, which the log names as the query's model.
	Digest wire.Digest `json:"result_digest"`
	*answer.Answer
}

// answerFormatter completes result from a query's verified totals.
type answerFormatter func(result queryResult, definition *query.Definition, file []byte) (*report, error)

// addAnswerFlags follows the addition of --json to command.
func addAnswerFlags(command *cobra.Command) answerFormatter {
	flags := command.Flags()
	isCSV := flags.Bool("csv", false, "print CSV, with one line for each value")
	isUnsuppressed := flags.Bool("unsuppressed", false, "keep the small cells and exact values in CSV and JSON")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return func(result queryResult, definition *query.Definition, file []byte) (*report, error) {
		isJSON, _ := flags.GetBool("json") // The flag exists.
		computed, err := answer.Compute(definition, file, (isJSON || *isCSV) && !*isUnsuppressed)
		if err != nil {
			return nil, outputError{err}
		}
		result.Digest = wire.HashBytes(file)
		result.Answer = computed
		heading := fmt.Sprintf("query %s over %d workstations, verified result %v\n%s",
			result.Name, result.WorkstationCount, result.Digest, computed.Note)
		if *isCSV {
			command.PrintErrln(heading)
			_, err := command.OutOrStdout().Write(computed.FormatCSV())
			return nil, err
		}
		return &report{result, func(table io.Writer) {
			fmt.Fprintln(table, heading)
			computed.WriteText(table)
		}}, nil
	}
}

func newQueryResultCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "result NAME", Short: "Verify a query's totals against the log, and print its statistics",
		Args: cobra.ExactArgs(1),
	}
	var formatAnswer answerFormatter
	waits := command.Flags().Bool("wait", false, "wait for the answer, up to --timeout")
	configureModelCommand(command, func(ctx context.Context, source *modelSource, arguments []string) (*report, error) {
		definition, file, err := source.fetchTotals(ctx, *waits)
		if err != nil {
			return nil, err
		}
		round, err := source.GetResult(ctx, source.opening.PreviousRound)
		if err != nil {
			return nil, err
		}
		return formatAnswer(queryResult{Name: arguments[0], WorkstationCount: uint64(round.ContributionCount)},
			definition, file)
	})
	command.Flag("study").Hidden = true
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return command.Flags().Set("study", arguments[0])
	}
	formatAnswer = addAnswerFlags(command)
	return command
}

// fetchTotals returns the definition and the result that the certified task of the source's query names.
func (source *modelSource) fetchTotals(ctx context.Context, waits bool) (*query.Definition, []byte, error) {
	terms := source.opening.Terms
	if terms == nil || terms.Query == nil {
		return nil, nil, outputError{fmt.Errorf("study %q is no query, or this key may not read it", source.studyName)}
	}
	for waits && (source.opening == nil || !source.opening.IsEnded) {
		select {
		case <-ctx.Done():
			return nil, nil, fmt.Errorf("%w; without --wait, the command says why there is no answer",
				context.Cause(ctx))
		case <-time.After(queryPollInterval):
		}
		if err := source.fetchOpening(ctx); err != nil {
			refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
			if !source.isOnlySource || isRefusal && refusal.Code != protocol.RefusalUnavailable {
				return nil, nil, err
			}
			source.opening = nil
		}
	}
	if source.opening.AppliedRoundCount == 0 {
		return nil, nil, source.explainMissingAnswer(ctx)
	}
	definition, err := decodeQuery(terms.Query, terms.Manifest)
	if err != nil {
		return nil, nil, outputError{err}
	}
	file, err := source.GetModel(ctx, source.opening.Model)
	return definition, file, err
}

func (source *modelSource) explainMissingAnswer(ctx context.Context) error {
	state := "has no answer yet"
	if source.opening.IsEnded {
		state = "has ended without an answer"
	}
	if reason := source.opening.EndReason; reason != "" {
		state += " (" + reason + ")"
	}
	if source.opening.PreviousRound == 0 {
		return fmt.Errorf("query %[1]q %[2]s and has had no round; 'fedledger study show %[1]s' lists who has joined",
			source.studyName, state)
	}
	result, err := source.GetResult(ctx, source.opening.PreviousRound)
	if err != nil {
		return err
	}
	return fmt.Errorf("query %q %s; its round %d has the outcome %s: %s", source.studyName, state, result.Round,
		result.Outcome, cmp.Or(result.AbortReason, "its totals were not applied"))
}

func newAuditQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "query FILE DIRECTORY", Short: "Verify a copy of the log, and print the statistics of a query's totals",
		Long: "Verify a copy of the log, and print the statistics of the totals in FILE, which is from\n" +
			"'fedledger model export FILE --study QUERY'.",
		Args: cobra.ExactArgs(2),
	}
	var formatAnswer answerFormatter
	configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		file, err := readModelFile(paths[0])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[0], err)
		}
		lineage, err := audit.TraceLineage(command.Context(), genesis, paths[1], file)
		if err != nil {
			return nil, err
		}
		step := lineage.Steps[len(lineage.Steps)-1]
		definition, err := decodeAuditedQuery(step)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[0], err)
		}
		result := queryResult{Name: step.Study}
		for _, contributor := range step.Contributors {
			result.WorkstationCount += contributor.ContributionCount
		}
		return formatAnswer(result, definition, file)
	})
	formatAnswer = addAnswerFlags(command)
	return command
}

func decodeAuditedQuery(step audit.LineageStep) (*query.Definition, error) {
	if step.Query == nil {
		return nil, fmt.Errorf("the file is a model of study %q, expected the result of a query", step.Study)
	}
	var manifest wire.Digest
	if err := manifest.UnmarshalText([]byte(step.ManifestDigest)); err != nil {
		return nil, err
	}
	return query.DecodeWithManifest(step.Query, manifest)
}

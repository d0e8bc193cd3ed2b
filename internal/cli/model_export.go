package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// modelRow is one model in the output of "model list".
type modelRow struct {
	protocol.ListedModel
	// IsDiscarded marks a model that a proposal replaced in the round that trained it. Only its digest selects it.
	IsDiscarded bool `json:"discarded,omitempty"`
}

func newModelListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the retained global models", Args: cobra.NoArgs}
	return configureModelCommand(command, func(ctx context.Context, source *modelSource, _ []string) (*report, error) {
		models, err := source.ListModels(ctx)
		if err != nil {
			return nil, err
		}
		// A round may have ended between the opening and the list.
		if err := source.fetchOpening(ctx); err != nil {
			return nil, err
		}
		rows := make([]modelRow, len(models))
		for index, listed := range models {
			rows[index].ListedModel = listed
			if listed.IsReplaced {
				digest, err := source.findListedDigest(ctx, models, listed.Round)
				if err != nil {
					return nil, err
				}
				rows[index].IsDiscarded = digest != listed.Digest
			}
		}
		return &report{map[string]any{"models": rows}, func(table io.Writer) {
			fmt.Fprintln(table, "round\ttime\tdigest\tnotes")
			for index, listed := range rows {
				agreedTime := time.UnixMilli(listed.UnixMillis).UTC().Format(time.RFC3339)
				notes := describeListedModel(listed.ListedModel, index == len(models)-1)
				round := strconv.FormatUint(listed.Round, 10)
				if listed.IsDiscarded {
					round = "-"
				}
				fmt.Fprintf(table, "%s\t%s\t%v\t%s\n", round, agreedTime, listed.Digest, notes)
			}
		}}, nil
	})
}

func describeListedModel(listed protocol.ListedModel, isCurrent bool) string {
	var notes []string
	for _, note := range []struct {
		text   string
		isTrue bool
	}{
		{"trained", listed.IsTrained}, {"initial", !listed.IsTrained}, {"current", isCurrent},
		{"best", listed.IsBest}, {"restored", listed.IsRestored},
		{"replaced", listed.IsReplaced}, {"pinned", listed.IsPinned}, {"not yet on this validator", !listed.IsStored},
	} {
		if note.isTrue {
			notes = append(notes, note.text)
		}
	}
	return strings.Join(notes, ", ")
}

func newModelExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Save the current global model, or another retained one, as a safetensors file",
		Long: "Save the current global model, or another retained one, as a safetensors file. The file is verified\n" +
			"against --digest, or else against the digest that a quorum of validators has signed. For a replaced\n" +
			"model that no round has used, f+1 validators must list the same digest.",
		Args: cobra.ExactArgs(1),
	}
	var selectedDigest wire.Digest
	flags := command.Flags()
	round := flags.Uint64("round", 0, "export the global model after this round; 0 for that of the genesis file")
	flags.Func("digest", "export the model with this `DIGEST` from 'model list'", func(text string) error {
		return selectedDigest.UnmarshalText([]byte(text))
	})
	isBest := flags.Bool("best", false, "export the best model of 'model history'")
	command.MarkFlagsMutuallyExclusive("round", "digest", "best")
	exportModel := func(ctx context.Context, source *modelSource, arguments []string) (_ *report, err error) {
		digest := source.opening.Model
		switch {
		case *isBest:
			digest, err = source.findBestDigest()
		case flags.Changed("digest"):
			digest = selectedDigest
		case flags.Changed("round"):
			digest, err = source.findRoundModelDigest(ctx, *round)
			if errors.Is(err, errNoRoundModel) {
				digest, err = source.findInstalledDigest(ctx, *round)
			}
			if errors.Is(err, errNoRoundModel) && source.connectValidators != nil {
				digest, err = source.findAgreedDigest(ctx, *round)
			}
		}
		if err != nil {
			return nil, err
		}
		file, err := source.GetModel(ctx, digest)
		if err == nil {
			file, err = model.ExportFile(file)
		}
		if err != nil {
			return nil, err
		}
		if err := writeOutputFile(command, arguments[0], file); err != nil {
			return nil, outputError{err}
		}
		return newReport(map[string]any{"model_digest": digest, "size_bytes": len(file)},
			"saved model %v (%d bytes) as %s", digest, len(file), arguments[0]), nil
	}
	return configureModelCommand(command, exportModel)
}

// findRoundModelDigest returns the certified digest of the model of round, which is the one that the next round opened
// with. After a rollback or a proposed model, that is not the model in the round's result.
func (source *modelSource) findRoundModelDigest(ctx context.Context, round uint64) (wire.Digest, error) {
	if err := source.checkRoundHasEnded(round); err != nil {
		return wire.Digest{}, err
	}
	if source.study != 0 {
		return source.findResultDigest(ctx, round)
	}
	if round+1 == source.opening.Domain.Round {
		if source.opening.Model == (wire.Digest{}) {
			return source.findResultDigest(ctx, round)
		}
		return source.opening.Model, nil
	}
	entry, err := source.GetEndedOpeningEntry(ctx, round+1)
	if err != nil {
		return wire.Digest{}, err
	}
	if entry.Study != 0 {
		return source.findResultDigest(ctx, round)
	}
	return entry.ModelDigest, nil
}

// errNoRoundModel reports a model that no single entry of the log certifies for its round.
var errNoRoundModel = errors.New(
	"no entry of the log names the study's model of that round; use a digest of 'model list'")

// findResultDigest is findRoundModelDigest if the next round may be of another study.
func (source *modelSource) findResultDigest(ctx context.Context, round uint64) (wire.Digest, error) {
	models, err := source.ListModels(ctx)
	if err != nil {
		return wire.Digest{}, err
	}
	result, err := source.GetResult(ctx, max(round, 1))
	if err != nil {
		return wire.Digest{}, err
	}
	if listed := findLastOfRound(models, round); round == 0 || result.Study != source.study ||
		listed != nil && listed.Digest != result.ModelDigest {
		return wire.Digest{}, fmt.Errorf("round %d: %w", round, errNoRoundModel)
	}
	return result.ModelDigest, nil
}

// findInstalledDigest returns the listed model of round if the study's next round has opened with it or, without such a
// round, if the study's task names it.
func (source *modelSource) findInstalledDigest(ctx context.Context, round uint64) (digest wire.Digest, err error) {
	models, err := source.ListModels(ctx)
	if err != nil {
		return digest, err
	}
	listed := findModelOfRound(models, round)
	laterRound := listed.EndRound
	if laterRound == 0 {
		task, err := source.GetTask(ctx, source.studyName, source.opening)
		if err != nil {
			return digest, err
		}
		digest = task.Model
		laterRound = task.PreviousRound
	}
	for laterRound > round {
		entry, err := source.GetEndedOpeningEntry(ctx, laterRound)
		if err != nil {
			return digest, err
		}
		if entry.Study != source.study {
			digest = wire.Digest{}
			break
		}
		digest = entry.ModelDigest
		laterRound = entry.PreviousRound
	}
	if digest != listed.Digest || digest == (wire.Digest{}) {
		return digest, fmt.Errorf("round %d: %w", round, errNoRoundModel)
	}
	return digest, nil
}

// findModelOfRound returns the zero value if models has none.
func findModelOfRound(models []protocol.ListedModel, round uint64) (listed protocol.ListedModel) {
	for index := range models {
		if isModelOfRound(models, index, round) {
			listed = models[index]
		}
	}
	return listed
}

// findAgreedDigest returns the model of round that f+1 validators list, and so an honest one.
func (source *modelSource) findAgreedDigest(ctx context.Context, round uint64) (wire.Digest, error) {
	peers, err := source.connectValidators(source.GetTrust().GetValidators())
	if err != nil {
		return wire.Digest{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	digests := make(chan wire.Digest, len(peers))
	for _, peer := range peers {
		peer.studyName = source.studyName
		go func() {
			defer peer.Close()
			digests <- peer.fetchListedDigest(ctx, round)
		}()
	}
	counts := map[wire.Digest]int{}
	threshold := identity.GetThreshold(len(peers))
	for range peers {
		digest := <-digests
		counts[digest]++
		if digest != (wire.Digest{}) && counts[digest] >= threshold {
			return digest, nil
		}
	}
	return wire.Digest{}, fmt.Errorf("round %d: fewer than %d validators list the same model, and %w",
		round, threshold, errNoRoundModel)
}

// fetchListedDigest returns zero unless the validator answers, has ended round, and lists a model for it.
func (source *modelSource) fetchListedDigest(ctx context.Context, round uint64) wire.Digest {
	if source.fetchOpening(ctx) != nil || source.checkRoundHasEnded(round) != nil {
		return wire.Digest{}
	}
	models, _ := source.ListModels(ctx) // It returns no model with an error.
	return findModelOfRound(models, round).Digest
}

// findListedDigest is findRoundModelDigest that takes the word of models where the log certifies nothing.
func (source *modelSource) findListedDigest(
	ctx context.Context, models []protocol.ListedModel, round uint64,
) (wire.Digest, error) {
	digest, err := source.findRoundModelDigest(ctx, round)
	if listed := findLastOfRound(models, round); listed != nil && errors.Is(err, errNoRoundModel) {
		return listed.Digest, nil
	}
	return digest, err
}

func findLastOfRound(models []protocol.ListedModel, round uint64) *protocol.ListedModel {
	for _, listed := range slices.Backward(models) {
		if listed.Round == round {
			return &listed
		}
	}
	return nil
}

func (source *modelSource) checkRoundHasEnded(round uint64) error {
	if lastRound := source.opening.Domain.Round - 1; round > lastRound {
		return fmt.Errorf("the round is %d, expected an ended round from 0 to %d", round, lastRound)
	}
	return nil
}

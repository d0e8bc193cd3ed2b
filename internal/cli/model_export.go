package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func newModelListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the retained global models", Args: cobra.NoArgs}
	return configureModelCommand(command, func(ctx context.Context, source *modelSource, _ []string) (*report, error) {
		models, err := source.ListModels(ctx)
		if err != nil {
			return nil, err
		}
		return &report{map[string]any{"models": models}, func(table io.Writer) {
			fmt.Fprintln(table, "round\ttime\tdigest\tnotes")
			for index, listed := range models {
				agreedTime := time.UnixMilli(listed.UnixMillis).UTC().Format(time.RFC3339)
				notes := describeListedModel(listed, index == len(models)-1)
				fmt.Fprintf(table, "%d\t%s\t%v\t%s\n", listed.Round, agreedTime, listed.Digest, notes)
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
			"against --digest, or else against the digest that a quorum of validators has signed.",
		Args: cobra.ExactArgs(1),
	}
	var selectedDigest wire.Digest
	flags := command.Flags()
	round := flags.Uint64("round", 0, "export the result of this round; 0 for the model of the genesis file")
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
			digest, err = source.findResultDigest(ctx, *round)
		}
		if err != nil {
			return nil, err
		}
		file, err := source.GetModel(ctx, digest)
		if err != nil {
			return nil, err
		}
		if err := durable.WriteOutputFile(arguments[0], file); err != nil {
			return nil, outputError{err}
		}
		return &report{map[string]any{"model_digest": digest, "size_bytes": len(file)}, func(table io.Writer) {
			fmt.Fprintf(table, "saved model %v (%d bytes) as %s\n", digest, len(file), arguments[0])
		}}, nil
	}
	return configureModelCommand(command, exportModel)
}

// findResultDigest returns the certified digest of the model with which round ended.
func (source *modelSource) findResultDigest(ctx context.Context, round uint64) (wire.Digest, error) {
	if round == 0 {
		return source.genesis.Model, nil
	}
	if current := source.opening.Domain.Round; round >= current {
		return wire.Digest{}, fmt.Errorf("the round is %d, expected an ended round from 0 to %d", round, current-1)
	}
	result, err := source.GetResult(ctx, round)
	if err != nil {
		return wire.Digest{}, err
	}
	return result.ModelDigest, nil
}

func parsePinChange(change *governance.Change, arguments []string, _ *model.Manifest) ([]byte, error) {
	if err := change.Model.UnmarshalText([]byte(arguments[0])); err != nil {
		return nil, fmt.Errorf("the model's digest: %w", err)
	}
	return nil, nil
}

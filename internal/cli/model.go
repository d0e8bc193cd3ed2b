package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/model"
)

func newModelCommand() *cobra.Command {
	return newGroupCommand("model", "Plot and export global models, and examine safetensors models and updates",
		newModelListCommand(), newModelHistoryCommand(), newModelExportCommand(),
		newModelInspectCommand(), newModelCheckCommand())
}

// loadCanonicalModel reads the model at path. With a nil manifest it infers one under options.
func loadCanonicalModel(
	path string, manifest *model.Manifest, options model.InferOptions,
) (*model.Manifest, []byte, error) {
	file, err := readModelFile(path)
	if err == nil && manifest == nil {
		manifest, err = model.InferManifest(file, options)
	}
	if err == nil {
		file, err = manifest.Canonicalize(file)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, file, nil
}

// modelLoader returns the manifest and the canonical file of the model at path. Rules carry over from
// previous, unless that is nil.
type modelLoader func(path string, previous *model.Manifest) (manifest *model.Manifest, file []byte, err error)

// addManifestFlags returns a function that loads a model, with the overrides that --tensor gives.
func addManifestFlags(command *cobra.Command) modelLoader {
	overrides := command.Flags().StringArray("tensor", nil,
		"`PATTERN=RULE` sets the matching tensors' rule (kept, averaged); repeatable, the last match wins")
	return func(path string, previous *model.Manifest) (*model.Manifest, []byte, error) {
		options := model.InferOptions{Previous: previous}
		for _, text := range *overrides {
			separator := strings.LastIndex(text, "=")
			rule := model.Rule(text[separator+1:])
			if separator <= 0 || rule != model.Kept && rule != model.Averaged {
				return nil, nil, fmt.Errorf("--tensor is %q, expected PATTERN=kept or PATTERN=averaged", text)
			}
			options.Overrides = append(options.Overrides, model.Override{Pattern: text[:separator], Rule: rule})
		}
		return loadCanonicalModel(path, nil, options)
	}
}

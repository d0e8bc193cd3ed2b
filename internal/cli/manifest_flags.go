package cli

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/model"
)

// modelLoader returns the manifest and the canonical file of the model at path. Rules and bounds carry over from
// previous, unless that is nil.
type modelLoader func(path string, previous *model.Manifest) (manifest *model.Manifest, file []byte, err error)

// addManifestFlags returns a function that loads a model, with the overrides that --tensor gives.
func addManifestFlags(command *cobra.Command) modelLoader {
	overrides := command.Flags().StringArray("tensor", nil, "`PATTERN=VALUE` sets the matching tensors' bound (a "+
		"number) or rule (kept, averaged); repeatable, the last match wins")
	return func(path string, previous *model.Manifest) (*model.Manifest, []byte, error) {
		options := model.InferOptions{Previous: previous}
		for _, text := range *overrides {
			separator := strings.LastIndex(text, "=")
			override, value := model.Override{Pattern: text[:max(0, separator)]}, text[separator+1:]
			if rule := model.Rule(value); rule == model.Kept || rule == model.Averaged {
				override.Rule = rule
			} else if bound, err := strconv.ParseFloat(value, 64); err == nil && bound > 0 {
				override.Bound = bound
			}
			if separator < 1 || override.Rule == "" && override.Bound == 0 {
				return nil, nil, fmt.Errorf("--tensor is %q, expected PATTERN=kept, PATTERN=averaged or "+
					"PATTERN=BOUND with a positive bound", text)
			}
			options.Overrides = append(options.Overrides, override)
		}
		file, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		manifest, err := model.InferManifest(file, options)
		if err == nil {
			file, err = manifest.Canonicalize(file)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		return manifest, file, nil
	}
}

package cli

import (
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func newModelCommand() *cobra.Command {
	return newGroupCommand("model", "Plot and export global models, and examine safetensors models and updates",
		newModelListCommand(), newModelHistoryCommand(), newModelExportCommand(),
		newModelInspectCommand(), newModelCheckCommand())
}

// modelDescription is the output of "model inspect".
type modelDescription struct {
	*model.Manifest
	ParameterCount int         `json:"averaged_parameter_count"`
	Digest         wire.Digest `json:"model_digest"`
}

func newModelInspectCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "inspect FILE",
		Short: "List the tensors of a model with their default rules, or name what is wrong with the file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			manifest, canonicalFile, err := loadCanonicalModel(arguments[0], nil)
			if err != nil {
				return err
			}
			description := modelDescription{manifest, manifest.CountParameters(), wire.HashBytes(canonicalFile)}
			if isJSON {
				return writeJSON(command.OutOrStdout(), description)
			}
			return description.writeTable(command.OutOrStdout())
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func (description modelDescription) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "tensor\tdtype\tshape\telements\trule")
	for _, spec := range description.Tensors {
		rule := string(spec.Rule)
		if spec.TiedTo != "" {
			rule = fmt.Sprintf("tied to %q", spec.TiedTo)
		}
		fmt.Fprintf(table, "%q\t%s\t%v\t%d\t%s\n", spec.Name, spec.DType, spec.Shape, spec.CountElements(), rule)
	}
	fmt.Fprintf(table, "\n%d tensors, %d averaged parameters, model digest %s\n",
		len(description.Tensors), description.ParameterCount, description.Digest)
	return table.Flush()
}

// loadCanonicalModel reads the model at path. With a nil manifest it infers the default one.
func loadCanonicalModel(path string, manifest *model.Manifest) (_ *model.Manifest, canonicalFile []byte, err error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if manifest == nil {
		if manifest, err = model.InferManifest(file, model.InferOptions{}); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if canonicalFile, err = manifest.Canonicalize(file); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, canonicalFile, nil
}

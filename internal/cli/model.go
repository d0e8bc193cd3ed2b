package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func newModelCommand() *cobra.Command {
	return newGroupCommand("model", "Export global models, and examine safetensors models and updates",
		newModelListCommand(), newModelExportCommand(), newModelInspectCommand(), newModelCheckCommand())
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
		Short: "List the tensors of a model with their default rules and bounds, or name what is wrong with the file",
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
		} else if spec.Rule == model.Averaged {
			rule += fmt.Sprintf(", bound %g", spec.Bound)
		}
		fmt.Fprintf(table, "%q\t%s\t%v\t%d\t%s\n", spec.Name, spec.DType, spec.Shape, spec.CountElements(), rule)
	}
	fmt.Fprintf(table, "\n%d tensors, %d averaged parameters, model digest %s\n",
		len(description.Tensors), description.ParameterCount, description.Digest)
	return table.Flush()
}

func newModelCheckCommand() *cobra.Command {
	var isJSON bool
	var genesisPath string
	var weight model.Weight
	command := &cobra.Command{
		Use:   "check GLOBAL_FILE TRAINED_FILE",
		Short: "Dry run: report the range and rounding error of an update for each tensor",
		Long: `Encode the difference between two models as a workstation would, without a network, and report each averaged
tensor. The exit code is 1 if a workstation would refuse the update.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			reports, err := reportModelUpdate(genesisPath, arguments[0], arguments[1], weight)
			if err != nil {
				return err
			}
			if isJSON {
				err = writeJSON(command.OutOrStdout(), map[string]any{"tensors": reports})
			} else {
				err = writeTensorReports(command.OutOrStdout(), reports)
			}
			return errors.Join(err, checkTensorReports(reports))
		},
	}
	flags := command.Flags()
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	flags.StringVar(&genesisPath,
		"genesis", "", "take the rules and bounds from this genesis file (default: those of 'model inspect')")
	flags.Uint64Var(&weight.SampleCount, "samples", 1250, "sample count of this workstation")
	flags.Uint64Var(&weight.TotalSampleCount, "total-samples", 3_000_000, "sample count of all workstations in a round")
	return command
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

func reportModelUpdate(genesisPath, globalPath, trainedPath string, weight model.Weight) ([]model.TensorReport, error) {
	var manifest *model.Manifest
	if genesisPath != "" {
		genesis, err := loadGenesisFile(genesisPath)
		if err != nil {
			return nil, err
		}
		manifest = &genesis.Membership.Manifest
	}
	manifest, globalFile, err := loadCanonicalModel(globalPath, manifest)
	if err != nil {
		return nil, err
	}
	trainedFile, err := os.ReadFile(trainedPath)
	if err != nil {
		return nil, err
	}
	reports, err := manifest.ReportUpdate(globalFile, trainedFile, weight)
	if err != nil {
		return nil, fmt.Errorf("check %s: %w", trainedPath, err)
	}
	return reports, nil
}

func writeTensorReports(output io.Writer, reports []model.TensorReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "tensor\telements\tmin difference\tmax difference\tbound\trounding error\trounded to "+
		"zero\tout of bound\tnon-finite")
	for _, report := range reports {
		fmt.Fprintf(table, "%q\t%d\t%.3g\t%.3g\t%g\t%.2g\t%d\t%d\t%d\n",
			report.Name, report.ElementCount, report.MinDifference,
			report.MaxDifference, report.Bound, report.MaxRoundingError, report.UnderflowCount, report.OutOfBoundCount,
			report.NonFiniteCount)
	}
	return table.Flush()
}

func checkTensorReports(reports []model.TensorReport) error {
	for _, report := range reports {
		if report.OutOfBoundCount+report.NonFiniteCount > 0 {
			return fmt.Errorf("a workstation would refuse this update: tensor %q has %d differences beyond its bound "+
				"%g and %d non-finite values",
				report.Name, report.OutOfBoundCount, report.Bound, report.NonFiniteCount)
		}
	}
	return nil
}

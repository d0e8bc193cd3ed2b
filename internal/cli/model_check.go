package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// updateReport is the output of "model check".
type updateReport struct {
	Tensors   []model.TensorReport `json:"tensors"`
	NormLimit float64              `json:"norm_limit"`
	Clipping  model.Clipping       `json:"clipping,omitzero"`
	// IgnoredTensors lists the kept tensors that have changed.
	IgnoredTensors []string `json:"ignored_tensors,omitempty"`
	// refusal is why a workstation would refuse the update, or nil.
	refusal error
}

func newModelCheckCommand() *cobra.Command {
	var genesisPath string
	var weight model.Weight
	command := &cobra.Command{
		Use:   "check GLOBAL_FILE TRAINED_FILE",
		Short: "Dry run: report the norm, limit, range and resolution of each tensor of an update",
		Long: `Encode the difference between two models as a workstation would, without a network, and report each
averaged tensor. Unless the genesis file fixes the norm limit, the limits are those that a ledger reaches if all
updates are like this one. The exit code is 1 if a workstation would refuse the update.`,
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "", "take rules and settings from this genesis file, not the defaults")
	flags.Uint64Var(&weight.SampleCount, "samples", 1250, "sample count of this workstation")
	flags.Uint64Var(&weight.TotalSampleCount, "total-samples", 3_000_000, "sample count of all workstations in a round")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		checked, err := reportModelUpdate(genesisPath, arguments[0], arguments[1], weight)
		if err != nil {
			return nil, err
		}
		return &report{checked, checked.writeTable}, checked.refusal
	})
}

func reportModelUpdate(genesisPath, globalPath, trainedPath string, weight model.Weight) (*updateReport, error) {
	var manifest *model.Manifest
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	if genesisPath != "" {
		genesis, err := founding.LoadGenesis(genesisPath)
		if err != nil {
			return nil, err
		}
		manifest = &genesis.Membership.Manifest
		settings = genesis.Membership.Settings
	}
	manifest, global, err := loadCanonicalModel(globalPath, manifest, model.InferOptions{})
	if err != nil {
		return nil, err
	}
	trained, err := os.ReadFile(trainedPath)
	if err != nil {
		return nil, err
	}
	memberCount := int(min(weight.TotalSampleCount/max(1, weight.SampleCount), membership.MaxTotalQuota))
	// The first pass measures the norms, which set the limits of the second.
	report := &updateReport{}
	for range 2 {
		encoding := settings.GetEncoding(report.Clipping.Levels, memberCount)
		report.NormLimit = manifest.GetMaxNormLimit(encoding)
		report.Tensors, report.Clipping, err = manifest.ReportUpdate(global, trained, encoding, weight)
	}
	if report.Tensors == nil {
		return nil, fmt.Errorf("check %s: %w", trainedPath, err)
	}
	if err != nil {
		report.refusal = fmt.Errorf("a workstation would refuse this update: %w", err)
	}
	report.IgnoredTensors, err = manifest.ListIgnoredTensors(global, trained)
	return report, err
}

func (report *updateReport) writeTable(table io.Writer) {
	fmt.Fprintln(table, "tensor\telements\tmin difference\tmax difference\tresolution\tnon-finite\tnorm\tlimit")
	for _, tensor := range report.Tensors {
		fmt.Fprintf(table, "%q\t%d\t%.3g\t%.3g\t%.2g\t%d\t%.3g\t%.3g\n", tensor.Name, tensor.ElementCount,
			tensor.MinDifference, tensor.MaxDifference, tensor.Resolution,
			tensor.NonFiniteCount, tensor.Norm, tensor.NormLimit)
	}
	if report.refusal == nil {
		fmt.Fprintf(table, "\nThe norm is %.4g, and the smallest clipping factor is %.3g (%.3g for statistics).\n",
			report.Clipping.Norm, report.Clipping.Factor, report.Clipping.StatisticsFactor)
	}
	for _, name := range report.Clipping.UnresolvedTensors {
		fmt.Fprintf(table, "%q has values so far below its limit that their error may exceed 1%%. If they matter, "+
			"standardize the features, or store them in a tensor of their own.\n", name)
	}
	for _, name := range report.IgnoredTensors {
		fmt.Fprintf(table, "%q has changed, but its rule is kept, so no round applies that.\n", name)
	}
	for _, tensor := range report.Tensors {
		if tensor.IsUnchanged {
			fmt.Fprintf(table, "%q is unchanged. If it is frozen, the rule kept saves its upload.\n", tensor.Name)
		}
	}
}

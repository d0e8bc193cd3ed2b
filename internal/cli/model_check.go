package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/differential"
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
	// Packing is nil unless some tensor is packed.
	Packing *packingReport `json:"packing,omitempty"`
	// refusal is why a workstation would refuse the update, or nil.
	refusal error
}

// packingReport states what update_bits=15 gains and costs.
type packingReport struct {
	// SizeRatio is that of the packed update to one of 31 bits.
	SizeRatio float64 `json:"size_ratio"`
	// RoundingError is the squared error of the packed tensors over their squared norm. The errors of different
	// workstations are independent, so the mean of such updates has that squared error over WorkstationCount.
	RoundingError    float64 `json:"rounding_error"`
	WorkstationCount int     `json:"workstation_count"`
}

func newPackingReport(
	manifest *model.Manifest, settings *membership.Settings, tensors []model.TensorReport, memberCount int,
) *packingReport {
	sizeRatio := float64(settings.GetVectorLength(manifest)) / float64(settings.GetUpdateLength(manifest))
	if sizeRatio == 1 {
		return nil
	}
	var squaredError, squaredNorm float64
	for _, tensor := range tensors {
		if tensor.IsPacked {
			squaredError += tensor.RoundingError * tensor.Norm * tensor.Norm
			squaredNorm += tensor.Norm * tensor.Norm
		}
	}
	return &packingReport{sizeRatio, squaredError / cmp.Or(squaredNorm, 1), memberCount}
}

func newModelCheckCommand() *cobra.Command {
	var genesisPath string
	var overrides map[string]string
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
	flags.StringToStringVar(&overrides, "set", nil, "override settings, such as update_bits=15 to predict its error")
	flags.Uint64Var(&weight.SampleCount, "samples", 1250, "sample count of this workstation")
	flags.Uint64Var(&weight.TotalSampleCount, "total-samples", 3_000_000, "sample count of all workstations in a round")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		checked, err := reportModelUpdate(genesisPath, arguments[0], arguments[1], overrides, weight)
		if err != nil {
			return nil, err
		}
		return &report{checked, checked.writeTable}, checked.refusal
	})
}

func reportModelUpdate(
	genesisPath, globalPath, trainedPath string, overrides map[string]string, weight model.Weight,
) (*updateReport, error) {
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
	memberCount := int(min(weight.TotalSampleCount/max(1, weight.SampleCount), membership.MaxTotalQuota))
	overrides, err := settings.ExpandBudget(overrides, 0)
	if err != nil {
		return nil, err
	}
	if err := settings.UpdateExplicitly(overrides); err != nil {
		return nil, err
	}
	if settings.Privacy == membership.PrivacyDifferential && settings.PrivacyUnit == differential.Patient {
		return nil, errors.New("under privacy_unit=patient a workstation refuses a trained model, and needs the sum " +
			"of steps from Task.send_patient_steps, which this command cannot check")
	}
	if err := settings.ValidateEncoding(); err != nil {
		return nil, err
	}
	if err := settings.CheckPackedMemberCount(memberCount); err != nil {
		return nil, fmt.Errorf("--total-samples over --samples gives %w", err)
	}
	manifest, global, err := loadCanonicalModel(globalPath, manifest, model.InferOptions{})
	if err != nil {
		return nil, err
	}
	trained, err := os.ReadFile(trainedPath)
	if err != nil {
		return nil, err
	}
	// The first pass measures the norms and the formats, which set the limits and the digits of the second.
	report := &updateReport{}
	for range 2 {
		encoding := settings.GetRoundEncoding(report.Clipping.Levels, report.Clipping.Formats, memberCount)
		report.NormLimit = manifest.GetMaxNormLimit(encoding)
		report.Tensors, report.Clipping, err = manifest.ReportUpdate(global, trained, encoding, weight)
	}
	if report.Tensors == nil {
		return nil, fmt.Errorf("check %s: %w", trainedPath, err)
	}
	err = cmp.Or(err, settings.CheckClipping(report.Clipping), settings.CheckMetricReports(trained))
	if err != nil {
		report.refusal = fmt.Errorf("a workstation would refuse this update: %w", err)
	}
	report.Packing = newPackingReport(manifest, &settings, report.Tensors, memberCount)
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
	if packing := report.Packing; packing != nil && report.refusal == nil {
		worst := slices.MaxFunc(report.Tensors, func(left, right model.TensorReport) int {
			return cmp.Compare(left.RoundingError, right.RoundingError)
		})
		fmt.Fprintf(table, "With update_bits=15 the update has %.0f%% of its size. The squared error of its packed "+
			"tensors is %.3g%% of their squared norm, and most in %q with %.3g%%.\nThe mean of %d such updates has "+
			"1/%[5]d of that squared error.\n", 100*packing.SizeRatio, 100*packing.RoundingError, worst.Name,
			100*worst.RoundingError, packing.WorkstationCount)
	}
	for _, name := range report.Clipping.UnresolvedTensors {
		fmt.Fprintf(table, "%q is not resolved, and can make a round inexact. Standardize the features, store its "+
			"small values in a tensor of their own, or lower a fixed norm_limit.\n", name)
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

package demo

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/synthetic"
	"tavora.example/fedledger/internal/membership"
)

const tableRowFormat = "%5v  %8v  %8v  %7v  %8v  %v\n"

var tableHeadings = []any{
	"round", "credited", "dropouts", "time", "accuracy", "distance from the mean of the clipped updates",
}

// Run trains the synthetic diagnosis model and writes one line for each round to output, and progress to
// progressOutput. It returns an error if a model of the ledger is not the mean of the clipped updates.
func Run(ctx context.Context, options Options, output, progressOutput io.Writer) error {
	if err := options.Validate(); err != nil {
		return err
	}
	manifest, initialModel := synthetic.NewModel()
	submitTimeout, err := measureSubmitTimeout(options, initialModel)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%d hospitals with one validator each, %d workstations, %d scans, %d parameters.\n",
		options.ValidatorCount, options.WorkstationCount, options.WorkstationCount*synthetic.SampleCount,
		manifest.CountParameters())
	if options.MemberCount > 0 {
		fmt.Fprintf(output, "%d more hospitals are members, with a gateway and no validator.\n", options.MemberCount)
	}
	dropouts := fmt.Sprint(options.countDropouts(options.WorkstationCount))
	if options.StudyCount > 0 && dropouts != "0" {
		dropouts = formatPercentage(dropoutFraction)
	}
	fmt.Fprintf(output, "Dropouts in each round: %s. They check in and then stay silent, so uploads end at their "+
		"deadline, after %v.\n", dropouts, submitTimeout)
	timeoutFactor := computeTimeoutFactor(submitTimeout)
	if timeoutFactor > 1 {
		fmt.Fprintf(output, "The validators share too few cores for their default timeouts, so they run with "+
			"timeout_factor = %d.\n", timeoutFactor)
	}
	progress := newProgress(progressOutput)
	defer progress.clearLine()
	progress.startStep("founding the consortium and starting its validators", 0)
	task := task{
		manifest, initialModel, synthetic.SampleCount, checkInTimeout, submitTimeout, timeoutFactor, synthetic.Metrics,
	}
	return runConsortium(ctx, options, task, output, func(ctx context.Context, layout localcluster.Layout) error {
		if options.StudyCount > 0 {
			return trainStudies(ctx, options, layout, task, progress, output)
		}
		fleet, err := newFleet(options, layout, submitTimeout, progress, "", nil)
		if err != nil {
			return err
		}
		defer fleet.closeClients()
		return trainModel(ctx, fleet, initialModel, output)
	})
}

func trainModel(ctx context.Context, fleet *fleet, initialModel []byte, output io.Writer) error {
	accuracy, err := synthetic.MeasureAccuracy(initialModel, fleet.options.countHospitals())
	if err != nil {
		return err
	}
	fleet.progress.clearLine()
	fmt.Fprintf(output, "\n"+tableRowFormat, tableHeadings...)
	fmt.Fprintf(output, tableRowFormat, 0, "-", "-", "-", formatPercentage(accuracy), "-")
	appliedCount := 0
	for round := range uint64(fleet.options.RoundCount) {
		record, cells, err := fleet.runCheckedRound(ctx, round+1)
		if err != nil {
			return err
		}
		if record.result.IsModelApplied {
			appliedCount++
		}
		accuracy = record.accuracy
		fmt.Fprintf(output, tableRowFormat, cells...)
		if record.result.IsInvestigated {
			err = fleet.followInvestigation(ctx, round+1, output)
		} else if record.hasGarbage {
			fmt.Fprintln(output, "       The ledger switches to two mask layers, with which it can name a source.")
		}
		if err != nil {
			return fmt.Errorf("investigation of round %d: %w", round+1, err)
		}
	}
	if appliedCount == 0 {
		return errors.New("every round aborted")
	}
	return compareWithLoneHospital(fleet, appliedCount, accuracy, output)
}

// runCheckedRound also returns the round's cells under tableHeadings.
func (fleet *fleet) runCheckedRound(ctx context.Context, round uint64) (_ *roundRecord, cells []any, err error) {
	record, err := fleet.runRound(ctx, round)
	if err != nil {
		return nil, nil, fmt.Errorf("round %d: %w", round, err)
	}
	comment, err := record.checkResult(fleet.options.overrideSettings(membership.GetDefaultSettings(demoPrivacy)))
	if err != nil {
		return nil, nil, fmt.Errorf("round %d: %w", round, err)
	}
	record.accuracy, err = synthetic.MeasureAccuracy(record.nextModel, fleet.options.countHospitals())
	fleet.progress.clearLine()
	return record, []any{
		round, record.result.ContributionCount, record.result.DropoutCount,
		fmt.Sprintf("%.1f s", record.duration.Seconds()), formatPercentage(record.accuracy), comment,
	}, err
}

func compareWithLoneHospital(fleet *fleet, roundCount int, accuracy float64, output io.Writer) error {
	options, name := fleet.options, localcluster.GetHospitalName(0)
	fleet.progress.startStep("training "+name+" alone", 0)
	loneAccuracy, err := synthetic.MeasureAccuracy(synthetic.TrainAlone(0, options.countWorkstations(0), roundCount,
		options.Seed), options.countHospitals())
	if err != nil {
		return err
	}
	fleet.progress.clearLine()
	_, err = fmt.Fprintf(output,
		"\nHeld-out accuracy: %s for the consortium, %s for %s alone after as many passes over its own scans.\n",
		formatPercentage(accuracy), formatPercentage(loneAccuracy), name)
	return err
}

func formatPercentage(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) }

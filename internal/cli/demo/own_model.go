package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/workstation"
)

const (
	recordPollInterval = 50 * time.Millisecond
	ownModelRowFormat  = "round %d: %d updates from %d samples, %.1f s, next model %.12s%s\n"
)

// OwnModel describes a demo of the user's model and trainer.
type OwnModel struct {
	Manifest *model.Manifest
	Model    []byte
	// Command runs on each workstation in each round. If it is empty, the user connects a trainer to each agent.
	Command []string
	// OutputPath, if not empty, receives the last model.
	OutputPath string
	// Timeout is the ledger's check-in timeout and submit timeout.
	Timeout time.Duration
}

// RunOwnModel trains own.Model with one agent process for each workstation. The standard output of workstation 0's
// command goes to output, which must allow concurrent writes. A round that leaves out a workstation is an error.
func RunOwnModel(ctx context.Context, options Options, own OwnModel, output io.Writer) error {
	if err := options.Validate(); err != nil {
		return err
	}
	if own.OutputPath != "" {
		if _, err := os.Stat(filepath.Dir(own.OutputPath)); err != nil {
			return fmt.Errorf("--output: %w", err)
		}
	}
	fmt.Fprintf(output, "%d hospitals with one validator each, %d workstations, %d parameters.\n",
		options.ValidatorCount, options.WorkstationCount, own.Manifest.CountParameters())
	task := task{own.Manifest, own.Model, membership.MaxSampleCount, own.Timeout, own.Timeout, 1, ""}
	return runConsortium(ctx, options, task, output, func(ctx context.Context, layout localcluster.Layout) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		for index := range options.WorkstationCount {
			process, err := own.startAgent(options, layout, index, output, cancel)
			if err != nil {
				return err
			}
			defer process.Stop()
		}
		lastRound := uint64(options.RoundCount)
		for round := uint64(0); round < lastRound; round++ {
			startedAt := time.Now()
			result, err := waitForAgents(ctx, layout, options.WorkstationCount, round+1)
			if err != nil {
				return err
			}
			if result.IsRepeated {
				lastRound++
				fmt.Fprintf(output, "round %d: repeated: %s\n", round+1, result.AbortReason)
				continue
			}
			fmt.Fprintf(output, ownModelRowFormat, round+1, result.ContributionCount, result.SampleCount,
				time.Since(startedAt).Seconds(), result.ModelDigest, describeMetrics(result.Evaluation))
		}
		if own.OutputPath == "" {
			return nil
		}
		return saveModel(ctx, layout, lastRound+1, own.OutputPath)
	})
}

// describeMetrics returns "" if evaluation is nil.
func describeMetrics(evaluation *workstation.Evaluation) string {
	if evaluation == nil {
		return ""
	}
	text := "; before training:"
	for _, name := range slices.Sorted(maps.Keys(evaluation.Metrics)) {
		text += fmt.Sprintf(" %s=%.4g", name, evaluation.Metrics[name])
	}
	return text
}

func (own OwnModel) startAgent(
	options Options, layout localcluster.Layout, index int, output io.Writer, reportFailure func(error),
) (*localcluster.Process, error) {
	directory := layout.GetWorkstationDirectory(index)
	configuration := agent.GetDefaultConfig()
	configuration.GenesisPath = filepath.Join("..", "..", filepath.Base(layout.GetGenesisPath()))
	if _, _, err := agent.Directory(directory).Initialize(configuration); err != nil {
		return nil, err
	}
	arguments := []string{
		"workstation", "run", "--directory", directory, "--last-round", fmt.Sprint(options.RoundCount), "--",
	}
	command := exec.Command(options.ExecutablePath, append(arguments, own.Command...)...)
	// The trainers share the cores. A later entry of the environment wins, so the user's own value applies.
	command.Env = append([]string{
		fmt.Sprint("OMP_NUM_THREADS=", max(1, runtime.GOMAXPROCS(0)/options.WorkstationCount)),
	}, os.Environ()...)
	command.Env = append(command.Env, fmt.Sprint("FEDLEDGER_PARTITION_INDEX=", index),
		fmt.Sprint("FEDLEDGER_PARTITION_COUNT=", options.WorkstationCount))
	if index == 0 {
		command.Stdout = output
	}
	if len(own.Command) == 0 {
		fmt.Fprintf(output, "Start a trainer with FEDLEDGER_DIRECTORY=%s\n", directory)
	}
	return localcluster.StartProcess(command, getAgentLogPath(layout, index), func(err error) {
		if !command.ProcessState.Success() {
			reportFailure(fmt.Errorf("%s: %w", localcluster.GetWorkstationName(index), err))
		}
	})
}

func getAgentLogPath(layout localcluster.Layout, index int) string {
	return filepath.Join(layout.GetWorkstationDirectory(index), "agent.log")
}

// waitForAgents returns the result of round once every agent has recorded it, or the first failure that one records.
func waitForAgents(
	ctx context.Context, layout localcluster.Layout, workstationCount int, round uint64,
) (*workstation.Result, error) {
	for {
		var results []*workstation.Result
		for index := range workstationCount {
			record, err := agent.Directory(layout.GetWorkstationDirectory(index)).LoadRecord(round)
			switch {
			case errors.Is(err, fs.ErrNotExist):
			case err != nil:
				return nil, err
			case record.Outcome != workstation.OutcomeFinalized && record.Outcome != workstation.OutcomeUnknown:
				log, _ := os.ReadFile(getAgentLogPath(layout, index)) // The reason alone is enough if this fails.
				return nil, fmt.Errorf("round %d: %s: %s: %s\nThe end of its log:\n%s",
					round, localcluster.GetWorkstationName(index), record.Outcome, record.Reason,
					log[max(0, len(log)-2000):])
			case record.Result != nil && !record.Result.IsModelApplied && !record.Result.IsRepeated:
				return nil, fmt.Errorf("round %d left the model unchanged: published=%t, abort_reason=%q",
					round, record.Result.IsPublished, record.Result.AbortReason)
			case record.Result != nil:
				results = append(results, record.Result)
			}
		}
		if len(results) == workstationCount {
			return results[0], nil
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(recordPollInterval):
		}
	}
}

// saveModel writes the verified global model of round to path.
func saveModel(ctx context.Context, layout localcluster.Layout, round uint64, path string) error {
	file, err := agent.FetchModel(ctx, agent.Directory(layout.GetWorkstationDirectory(0)), round)
	if err == nil {
		file, err = model.ExportFile(file)
	}
	if err != nil {
		return err
	}
	return durable.WriteOutputFile(path, file)
}

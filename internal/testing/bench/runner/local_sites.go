package runner

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/fleet"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// descriptorsPerWorkstation holds two connections to the own gateway, and on average three for failovers.
const descriptorsPerWorkstation = 5

// countRunnerProcesses returns how many processes keep the workstations of input within the limit on open files.
func countRunnerProcesses(input *scenario.Scenario) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	return 1 + int(uint64(descriptorsPerWorkstation*len(input.ListWorkstations()))/limit.Cur), nil
}

// divideHospitals returns at most groupCount groups of hospitals with similar numbers of workstations.
func divideHospitals(input *scenario.Scenario, groupCount int) [][]int {
	groups := make([][]int, min(groupCount, len(input.Hospitals)))
	sizes := make([]int, len(groups))
	for hospital, workstationCount := range input.Hospitals {
		smallest := slices.Index(sizes, slices.Min(sizes))
		groups[smallest] = append(groups[smallest], hospital)
		sizes[smallest] += 1 + workstationCount
	}
	return groups
}

// runInProcesses runs each group of hospitals as a machine of its own would, in the directory of the plan.
func runInProcesses(ctx context.Context, local *plan, options RunOptions) error {
	groups := divideHospitals(local.scenario, options.ProcessCount)
	ports, err := localcluster.ReservePorts(len(groups))
	if err != nil {
		return err
	}
	defer ports.Release()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	directory := local.layout.Directory
	memoryGigabytes := float64(fleet.ResolveMemoryLimit(options.MemoryLimitBytes)) / 1e9 / float64(len(groups))
	for index, hospitals := range groups {
		outputDirectory := filepath.Join(directory, fmt.Sprint("runner-", index))
		command := exec.Command(options.BenchPath, "hospital", "--plan", directory, "--data", directory,
			"--output", outputDirectory, "--serve", ports.Addresses[index], "--fedledger", options.ProductPath,
			"--memory-gb", fmt.Sprint(memoryGigabytes), "--stall-timeout", options.StallTimeout.String())
		for _, hospital := range hospitals {
			command.Args = append(command.Args, "--index", fmt.Sprint(hospital))
		}
		logPath := filepath.Join(options.OutputDirectory, logDirectoryName, fmt.Sprintf("runner-%d.log", index))
		process, err := localcluster.StartProcess(command, logPath, func(cause error) {
			if !command.ProcessState.Success() {
				fail(cause)
			}
		})
		if err != nil {
			return err
		}
		defer process.Stop()
	}
	err = mergeEndpoints(ctx, local, MergeOptions{
		OutputDirectory: options.OutputDirectory, Endpoints: ports.Addresses, Summary: options.Summary,
	})
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

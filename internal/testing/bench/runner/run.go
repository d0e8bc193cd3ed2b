package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/report"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const (
	logDirectoryName   = "logs"
	workstationLogName = "workstations.log"
)

// RunOptions describes a run on one machine.
type RunOptions struct {
	Options
	OutputDirectory string
	// WorkDirectory is the parent of the run's own directory. If it is empty, that is the system's temporary one.
	WorkDirectory      string
	KeepsWorkDirectory bool
	// ProcessCount is the number of processes for the workstations. With 0 it follows the limit on open files.
	ProcessCount int
	// EnablesPprof gives each validator a pprof address, which is logged.
	EnablesPprof bool
	// Configure, if set, changes the configuration of every validator.
	Configure func(*config.Config)
	Summary   io.Writer
}

// Run executes input on this machine. It returns an error if the run or one of its checks fails.
func Run(ctx context.Context, input *scenario.Scenario, options RunOptions) (err error) {
	logDirectory := filepath.Join(options.OutputDirectory, logDirectoryName)
	if err := errors.Join(report.ClearOutput(options.OutputDirectory), os.MkdirAll(logDirectory, 0o755)); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(options.WorkDirectory, "fedledger-bench-")
	if err != nil {
		return err
	}
	options.Logger.Info("founding the consortium", "directory", directory)
	if !options.KeepsWorkDirectory {
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	processCount := len(input.Hospitals)
	if input.HasStandbys {
		processCount *= 2
	}
	ports, err := localcluster.ReservePorts(2 * processCount)
	if err != nil {
		return err
	}
	defer ports.Release()
	local, err := prepareLocally(input, directory, ports.Addresses, options)
	if err != nil {
		return err
	}
	if options.ProcessCount == 0 && !input.HasStudies() {
		options.ProcessCount, err = countRunnerProcesses(input)
		if err != nil {
			return err
		}
	}
	run := runInThisProcess
	if options.ProcessCount > 1 {
		run = runInProcesses
	}
	err = run(ctx, local, options)
	return errors.Join(err, copyLogs(local, logDirectory))
}

func runInThisProcess(ctx context.Context, local *plan, options RunOptions) error {
	directory := local.layout.Directory
	site := &site{
		Options: options.Options, plan: local, hospitals: local.scenario.ListHospitals(),
		store:              &record.ContentStore{Directory: filepath.Join(directory, record.ContentDirectoryName)},
		workstationLogPath: filepath.Join(options.OutputDirectory, logDirectoryName, workstationLogName),
	}
	var parts []*record.Part
	err := site.execute(ctx, func(part *record.Part) error {
		parts = append(parts, part)
		return nil
	})
	if err != nil {
		return err
	}
	return local.mergeParts(parts, []*record.ContentStore{site.store}, options.OutputDirectory, options.Summary)
}

// prepareLocally uses the first half of ports for the validators and the second for their profiles.
func prepareLocally(input *scenario.Scenario, directory string, ports []string, options RunOptions) (*plan, error) {
	addresses := ports[:len(ports)/2]
	if err := Prepare(input, directory, addresses, func(index int, configuration *config.Config) {
		if options.EnablesPprof {
			configuration.PprofAddress = ports[len(addresses)+index]
			options.Logger.Info("profiles", "validator", index,
				"url", "http://"+configuration.PprofAddress+"/debug/pprof/")
		}
		if options.Configure != nil {
			options.Configure(configuration)
		}
	}); err != nil {
		return nil, err
	}
	local, err := loadPlan(directory)
	if err != nil {
		return nil, err
	}
	return local, local.restoreFiles(input.ListHospitals())
}

func (source *plan) mergeParts(
	parts []*record.Part, contents []*record.ContentStore, directory string, summary io.Writer,
) error {
	figures, err := report.Merge(report.Input{
		Scenario: source.scenario, Genesis: source.genesis, Parts: parts, Contents: contents,
	}, directory)
	if figures != nil {
		figures.PrintSummary(summary)
	}
	return err
}

func copyLogs(source *plan, directory string) error {
	paths := map[string]string{workstationLogName: filepath.Join(source.layout.Directory, workstationLogName)}
	for _, index := range localcluster.ListProcesses(source.genesis, source.scenario.ListHospitals()) {
		name := fmt.Sprintf("validator-%d.log", index)
		if hospital, isStandby := localcluster.SplitIndex(index); isStandby {
			name = fmt.Sprintf("standby-%d.log", hospital)
		}
		paths[name] = source.layout.GetLogPath(index)
	}
	var problems []error
	for name, path := range paths {
		// A process that never started has none.
		if content, err := os.ReadFile(path); err == nil {
			problems = append(problems, os.WriteFile(filepath.Join(directory, name), content, 0o644))
		}
	}
	return errors.Join(problems...)
}

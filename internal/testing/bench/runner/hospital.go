package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// HospitalOptions describes one machine's share of a run.
type HospitalOptions struct {
	Options
	PlanDirectory, DataDirectory, OutputDirectory string
	Indexes                                       []int
	// StartAt is when the workstations start. With the zero time, a merge states that through ServeAddress.
	StartAt time.Time
	// IsExternal leaves starting the validators, and all their faults, to someone else.
	IsExternal bool
	// ExportsContents also writes the log and the aggregates, and not only their digests.
	ExportsContents bool
	// ServeAddress, if set, is where a merge can download the part file.
	ServeAddress string
	// Linger is how long the validators stay up for other machines afterwards, unless a merge ends first.
	Linger time.Duration
}

// RunHospitals runs the given hospitals of a prepared plan, and writes their part file.
func RunHospitals(ctx context.Context, options HospitalOptions) (err error) {
	endpoint := newMachineEndpoint()
	if options.ServeAddress != "" {
		listener, err := net.Listen("tcp", options.ServeAddress)
		if err != nil {
			return err
		}
		defer endpoint.serve(listener)()
	}
	defer func() { endpoint.publish(nil, err) }()
	site, err := newHospitalSite(options)
	if err != nil {
		return err
	}
	site.getStartTime = endpoint.waitForStartTime
	if !options.StartAt.IsZero() {
		site.getStartTime = func(context.Context) (time.Time, error) { return options.StartAt, nil }
	}
	return site.execute(ctx, func(part *record.Part) error {
		content, err := part.Encode()
		if err = errors.Join(err, os.WriteFile(filepath.Join(options.OutputDirectory, record.PartFileName), content,
			0o644)); err != nil {
			return err
		}
		endpoint.publish(content, nil)
		options.Logger.Info("the part file is written; waiting for the other machines", "bytes", len(content),
			"linger", options.Linger)
		select {
		case <-endpoint.ended:
		case <-time.After(options.Linger):
		case <-ctx.Done():
		}
		return part.GetFailure()
	})
}

func newHospitalSite(options HospitalOptions) (*site, error) {
	source, err := loadPlan(options.PlanDirectory)
	if err != nil {
		return nil, err
	}
	if source.scenario.HasStudies() {
		return nil, errors.New("a scenario with studies needs one process, as with 'run --processes 1'")
	}
	hospitals := slices.Compact(slices.Sorted(slices.Values(options.Indexes)))
	if len(hospitals) == 0 || hospitals[0] < 0 || slices.Max(hospitals) >= len(source.scenario.Hospitals) {
		return nil, fmt.Errorf("the hospital indexes are %v, expected some of 0 to %d",
			options.Indexes, len(source.scenario.Hospitals)-1)
	}
	site := &site{
		Options:    options.Options,
		plan:       source,
		hospitals:  hospitals,
		isExternal: options.IsExternal,
	}
	// Logs stay out of the output directory, which must be small enough to copy back.
	site.workstationLogPath = filepath.Join(options.DataDirectory, workstationLogName)
	if options.ExportsContents {
		site.store = &record.ContentStore{
			Directory: filepath.Join(options.OutputDirectory, record.ContentDirectoryName),
		}
	}
	if !options.IsExternal && options.DataDirectory != options.PlanDirectory {
		if site.plan, err = source.install(options.DataDirectory, hospitals); err != nil {
			return nil, err
		}
	}
	return site, errors.Join(os.MkdirAll(options.DataDirectory, 0o700), os.MkdirAll(options.OutputDirectory, 0o755))
}

// Install copies the validator directories of hospitals from a plan into dataDirectory, for external validators.
// It returns the directories to pass to "fedledger validator run", followed by those of the standby gateways.
func Install(planDirectory, dataDirectory string, hospitals []int) (directories []string, err error) {
	site, err := newHospitalSite(HospitalOptions{
		PlanDirectory: planDirectory, DataDirectory: dataDirectory, OutputDirectory: dataDirectory, Indexes: hospitals,
	})
	if err != nil {
		return nil, err
	}
	for _, index := range site.listProcesses() {
		directories = append(directories, site.plan.layout.GetValidatorDirectory(index))
	}
	syscall.Sync() // The keys must survive a power cut.
	return directories, nil
}

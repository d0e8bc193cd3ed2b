package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// The two files of a machine's endpoint.
const (
	partPath = "/" + record.PartFileName
	// endMarkerPath is empty. A merge reads it last, so the machine then knows that its validators may stop.
	endMarkerPath = "/end"
)

const endpointTimeout = 10 * time.Second

// HospitalOptions describes one machine's share of a run.
type HospitalOptions struct {
	Options
	PlanDirectory, DataDirectory, OutputDirectory string
	Indexes                                       []int
	StartAt                                       time.Time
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
	endpoint := &partEndpoint{available: make(chan struct{}), ended: make(chan struct{})}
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
		return nil
	})
}

func newHospitalSite(options HospitalOptions) (*site, error) {
	source, err := loadPlan(options.PlanDirectory)
	if err != nil {
		return nil, err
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
		startAt:    options.StartAt,
		isExternal: options.IsExternal,
	}
	// Logs stay out of the output directory, which must be small enough to copy back.
	site.workstationLogPath = filepath.Join(options.DataDirectory, workstationLogName)
	if options.ExportsContents {
		site.store = &record.ContentStore{
			Directory: filepath.Join(options.OutputDirectory, record.ContentDirectoryName),
		}
	}
	if !options.IsExternal {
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

// partEndpoint serves the part file over plain HTTP. It takes no input and holds nothing secret.
type partEndpoint struct {
	available, ended     chan struct{}
	publishOnce, endOnce sync.Once
	content              []byte
	err                  error
}

// publish releases the waiting downloads with content, or with the reason why there is none.
func (endpoint *partEndpoint) publish(content []byte, err error) {
	endpoint.publishOnce.Do(func() {
		endpoint.content, endpoint.err = content, err
		close(endpoint.available)
	})
}

func (endpoint *partEndpoint) serve(listener net.Listener) (stop func()) {
	router := http.NewServeMux()
	router.HandleFunc("GET "+partPath, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-endpoint.available:
			if endpoint.err != nil {
				http.Error(writer, endpoint.err.Error(), http.StatusInternalServerError)
				return
			}
			_, _ = writer.Write(endpoint.content) // The merge reports a broken download.
		}
	})
	router.HandleFunc("GET "+endMarkerPath, func(http.ResponseWriter, *http.Request) {
		endpoint.endOnce.Do(func() { close(endpoint.ended) })
	})
	server := &http.Server{Handler: router, ReadHeaderTimeout: endpointTimeout}
	go func() { _ = server.Serve(listener) }()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), endpointTimeout)
		defer cancel()
		_ = server.Shutdown(ctx)
	}
}

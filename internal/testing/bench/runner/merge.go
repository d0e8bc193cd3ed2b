package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// MergeOptions names the machines' records. It needs either PartDirectories, or Endpoints or EndpointPort.
type MergeOptions struct {
	PlanDirectory, OutputDirectory string
	// PartDirectories are copies of the machines' output directories.
	PartDirectories []string
	// Endpoints are the addresses at which running machines serve their part files.
	Endpoints []string
	// EndpointPort, if not 0, adds that port on the host of every validator to Endpoints.
	EndpointPort int
	Summary      io.Writer
}

// Merge writes the output of a run on several machines. It returns an error if one of the run's checks fails.
func Merge(ctx context.Context, options MergeOptions) error {
	source, err := loadPlan(options.PlanDirectory)
	if err != nil {
		return err
	}
	for _, hospital := range source.genesis.Membership.Hospitals {
		host, _, _ := net.SplitHostPort(hospital.Address) // The genesis file is valid.
		if endpoint := net.JoinHostPort(host, strconv.Itoa(options.EndpointPort)); options.EndpointPort != 0 &&
			!slices.Contains(options.Endpoints, endpoint) {
			options.Endpoints = append(options.Endpoints, endpoint)
		}
	}
	if (len(options.Endpoints) == 0) == (len(options.PartDirectories) == 0) {
		return fmt.Errorf("%d directories and %d endpoints are given, expected only one of the two kinds",
			len(options.PartDirectories), len(options.Endpoints))
	}
	if len(options.Endpoints) > 0 {
		return mergeEndpoints(ctx, source, options)
	}
	var parts []*record.Part
	var contents []*record.ContentStore
	for _, directory := range options.PartDirectories {
		content, err := os.ReadFile(filepath.Join(directory, record.PartFileName))
		if err != nil {
			return err
		}
		part, err := record.DecodePart(bytes.NewReader(content))
		if err != nil {
			return fmt.Errorf("%s: %w", directory, err)
		}
		parts = append(parts, part)
		contents = append(contents, &record.ContentStore{
			Directory: filepath.Join(directory, record.ContentDirectoryName),
		})
	}
	return source.mergeParts(parts, contents, options.OutputDirectory, options.Summary)
}

// mergeEndpoints starts the machines, waits for their parts, reads the contents that those name, and lets them exit.
func mergeEndpoints(ctx context.Context, source *plan, options MergeOptions) (err error) {
	directory, err := os.MkdirTemp("", "fedledger-merge-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	machines := machineList(options.Endpoints)
	// A machine that misses this request exits after its linger time.
	defer func() { _ = machines.notifyAll(context.Background(), endPath) }()
	if err := machines.startRun(ctx); err != nil {
		return err
	}
	store := &record.ContentStore{Directory: directory}
	exporters := startExporters(ctx, source, source.scenario.ListHospitals(), store)
	defer exporters.stopFollowing()

	// A stalled machine reports that itself after one stall timeout.
	parts := machines.downloadParts(ctx, source, 2*source.computeStallTimeout())
	ctx, cancel := context.WithTimeout(ctx, source.computeStallTimeout())
	defer cancel()
	for _, part := range parts {
		if part.Ledger != source.genesis.ComputeLedgerID() {
			return fmt.Errorf("a machine ran ledger %s, expected that of the plan", part.Ledger)
		}
	}
	if err := readLongestExport(ctx, exporters, parts); err != nil {
		return errors.Join(record.JoinFailures(parts), err)
	}
	return source.mergeParts(parts, []*record.ContentStore{store}, options.OutputDirectory, options.Summary)
}

// readLongestExport repeats the export with the longest log, this time with its contents. The other exports consist of
// digests, which the merge compares with those aggregates and with prefixes of that log.
func readLongestExport(ctx context.Context, exporters *exporterSet, parts []*record.Part) error {
	var longest *record.Export
	for _, part := range parts {
		for index, export := range part.Exports {
			if longest == nil || export.LogBytes > longest.LogBytes {
				longest = &part.Exports[index]
			}
		}
	}
	if longest == nil {
		return errors.New("no machine has exported a validator")
	}
	exports, err := exporters.finish(ctx, []*record.Validator{{Index: longest.Validator}})
	*longest = exports[0]
	return err
}

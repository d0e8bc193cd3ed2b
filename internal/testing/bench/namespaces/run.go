package namespaces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/testing/bench/runner"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// Every namespace has its own ports.
const (
	validatorPort = "7400"
	partPort      = "7401"
	sinkAddress   = coreAddress + ":7402"
)

// Options describes a run in network namespaces.
type Options struct {
	// ProductPath and BenchPath are the binaries fedledger and fedledger-bench.
	ProductPath, BenchPath string
	// WorkDirectory is a new or empty directory for the plan, and for the data and logs of each hospital.
	WorkDirectory, OutputDirectory string
	// CongestionControl is the kernel's name of the algorithm of all flows.
	CongestionControl string
	// UploadingHospitals each share their link with one endless upload.
	UploadingHospitals []int
	// Configure is passed to runner.Prepare.
	Configure func(index int, configuration *config.Config)
	Summary   io.Writer
}

// Run executes input with the rates and queues of its links in the kernel. It returns an
// error if the run or one of its checks fails.
func Run(ctx context.Context, input *scenario.Scenario, options Options) (err error) {
	links, err := newNetwork(input, options.CongestionControl)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, links.deleteNamespaces()) }()
	var addresses []string
	for hospital := range input.Hospitals {
		addresses = append(addresses, getSiteAddress(hospital)+":"+validatorPort)
	}
	withoutLinks := *input
	withoutLinks.Links = nil
	plan := filepath.Join(options.WorkDirectory, "plan")
	if err := runner.Prepare(&withoutLinks, plan, addresses, options.Configure); err != nil {
		return err
	}

	ctx, stop := context.WithCancelCause(ctx)
	var processes sync.WaitGroup
	defer func() { stop(nil); processes.Wait() }()
	startTraffic := func(namespace, name string) {
		processes.Go(func() {
			output, err := newCommand(ctx, namespace, options.BenchPath, name, sinkAddress).CombinedOutput()
			stop(fmt.Errorf("%s in %s ended before the run: %w: %s", name, namespace, err, output))
		})
	}
	startTraffic(links.getCoreName(), SinkCommand)
	for _, hospital := range options.UploadingHospitals {
		startTraffic(links.getSiteName(hospital), UploadCommand)
	}
	for hospital := range input.Hospitals {
		directory := filepath.Join(options.WorkDirectory, fmt.Sprint("hospital-", hospital))
		command := newCommand(ctx, links.getSiteName(hospital), options.BenchPath, "hospital",
			"--index", fmt.Sprint(hospital), "--plan", plan, "--data", directory, "--output", directory,
			"--serve", ":"+partPort, "--fedledger", options.ProductPath)
		processes.Go(func() { _ = command.Run() }) // The merge reports the error of each hospital.
	}
	merge := newCommand(ctx, links.getCoreName(), options.BenchPath, "merge",
		"--plan", plan, "--from-port", partPort, "--output", options.OutputDirectory)
	merge.Stdout = options.Summary
	merge.Stderr = options.Summary
	if err := merge.Run(); err != nil {
		return errors.Join(fmt.Errorf("merge: %w", err), context.Cause(ctx))
	}
	return nil
}

package demo

import (
	"errors"
	"runtime"
	"time"

	"tavora.example/fedledger/internal/cli/synthetic"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/parallel"
)

const (
	// Every workstation checks in, which ends that phase at once, so its timeout is never waited for.
	checkInTimeout = 30 * time.Minute

	// Dropouts make each round wait for its submit timeout, so that follows the work of the phase. The work is stated
	// in training runs of one workstation, with a margin. journal/demo-deadlines.md has the measurements.
	minSubmitTimeout           = 2 * time.Second
	submitWorkPerWorkstation   = 5
	submitWorkPerValidatorPair = 2
	calibrationRunsPerCore     = 16

	// The validators' default timeouts suit a submit phase of about unscaledSubmitTimeout.
	unscaledSubmitTimeout = 6 * time.Second
	maxTimeoutFactor      = 20
)

// measureSubmitTimeout returns the time in which this machine, as busy as it is now, can take all updates.
func measureSubmitTimeout(options Options, initialModel []byte) (time.Duration, error) {
	runErrors := make([]error, min(options.WorkstationCount, calibrationRunsPerCore*runtime.GOMAXPROCS(0)))
	startTime := time.Now()
	parallel.ForEach(len(runErrors), func(index int) {
		_, runErrors[index] = synthetic.TrainLocal(initialModel, 0, index, 0)
	})
	timePerRun := time.Since(startTime) / time.Duration(len(runErrors))
	work := submitWorkPerWorkstation*options.WorkstationCount +
		submitWorkPerValidatorPair*options.ValidatorCount*options.countHospitals()
	return (minSubmitTimeout + time.Duration(work)*timePerRun).Round(100 * time.Millisecond), errors.Join(runErrors...)
}

// computeTimeoutFactor returns the validators' timeout_factor on a machine that needs submitTimeout.
func computeTimeoutFactor(submitTimeout time.Duration) host.TimeoutFactor {
	return host.TimeoutFactor(min(max(submitTimeout/unscaledSubmitTimeout, 1), maxTimeoutFactor))
}

package node_test

import (
	"syscall"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// failureRecoveringHost calls handleFailure on the event loop if a worker panics with a *store.Failure.
type failureRecoveringHost struct {
	host.Host
	handleFailure func()
}

func (recovering failureRecoveringHost) Go(work func() func()) {
	recovering.Host.Go(func() (completion func()) {
		defer func() {
			value := recover()
			if _, isFailure := value.(*store.Failure); isFailure {
				completion = recovering.handleFailure
			} else if value != nil {
				panic(value)
			}
		}()
		return work()
	})
}

// newFailStopCluster returns a cluster whose validators stop at a worker's storage failure, as their processes do.
func newFailStopCluster(t *testing.T) (*nodetest.Cluster, []*validatorDirectory) {
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	for _, validator := range cluster.Validators {
		attachDirectory := validator.AdjustConfig
		validator.AdjustConfig = func(config *core.Config) {
			attachDirectory(config)
			config.Host = failureRecoveringHost{Host: config.Host, handleFailure: validator.Stop}
		}
	}
	restartWithFreeSpace(cluster, directories)
	return cluster, directories
}

func setSaveError(directories []*validatorDirectory, err error) {
	for _, directory := range directories {
		directory.SaveError = err
	}
}

func restartWithFreeSpace(cluster *nodetest.Cluster, directories []*validatorDirectory) {
	stopValidators(cluster)
	setSaveError(directories, nil)
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	waitForOpenRound(cluster, 1)
}

func TestFailedWriteOfTheReleaseRecordCostsNoCreditedUpdate(t *testing.T) {
	t.Parallel()
	cluster, directories := newFailStopCluster(t)
	survivors := cluster.Workstations[:3]
	setSaveError(directories, syscall.ENOSPC)
	cluster.CheckIn(cluster.Workstations...)
	cluster.RunFor(time.Second)
	restartWithFreeSpace(cluster, directories)
	cluster.Mask(survivors...)
	cluster.Upload(survivors...)
	cluster.RequirePublished(survivors...)
}

func TestNoShareIsReleasedWhileTheReleaseRecordIsOutdated(t *testing.T) {
	t.Parallel()
	cluster, directories := newFailStopCluster(t)
	survivors := cluster.Workstations[:3]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(survivors...)
	cluster.Upload(survivors...)
	setSaveError(directories, syscall.ENOSPC)
	cluster.RunFor(10 * time.Minute)
	for _, validator := range cluster.Validators {
		if validator.Node != nil {
			t.Fatalf("validator %d runs in round %d, expected a storage failure before its release in round 1",
				validator.Index, validator.Node.GetStatus().Round)
		}
	}
	restartWithFreeSpace(cluster, directories)
	cluster.RequirePublished(survivors...)
}

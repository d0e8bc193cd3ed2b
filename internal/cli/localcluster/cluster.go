package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

const (
	// minThreadCount keeps a thread free for consensus beside bulk work, and bounds the idle threads and the
	// garbage collector's workers when many validators share the cores.
	minThreadCount = 4
	// ReadyTimeout allows for many validators that start on few cores.
	ReadyTimeout = 3 * time.Minute
)

var errStopped = errors.New("the cluster has stopped")

// Options selects the validators to run.
type Options struct {
	Layout Layout
	// Indexes lists the validators to run, each with its standby gateway. With nil it is all of them.
	Indexes []int
	// NewCommand returns the command of a validator, each time that it starts. See NewValidatorCommand.
	NewCommand func(index int) (*exec.Cmd, error)
}

// NewValidatorCommand returns the command with which the fedledger binary at path runs the validator at index.
func NewValidatorCommand(path string, layout Layout, index int) *exec.Cmd {
	group := "validator"
	if founding.IsLightGateway(layout.GetValidatorDirectory(index)) {
		group = "gateway"
	}
	return exec.Command(path, group, "run", "--directory", layout.GetValidatorDirectory(index))
}

// Cluster is a set of running validators. It is safe for concurrent use.
type Cluster struct {
	options Options
	ctx     context.Context
	cancel  context.CancelCauseFunc

	mutex     sync.Mutex
	processes map[int]*Process
}

// Start starts the validators and waits until they serve clients. The caller must call Stop, also once ctx ends.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	genesis, err := options.Layout.LoadGenesis()
	if err != nil {
		return nil, err
	}
	auditorKey, err := keyfile.LoadIdentity(options.Layout.GetAuditorDirectory())
	if err != nil {
		return nil, err
	}
	if options.Indexes == nil {
		for index := range genesis.Membership.Hospitals {
			options.Indexes = append(options.Indexes, index)
		}
	}
	options.Indexes = ListProcesses(genesis, options.Indexes)
	cluster := &Cluster{options: options, processes: map[int]*Process{}}
	cluster.ctx, cluster.cancel = context.WithCancelCause(ctx)
	var hospitals []membership.Hospital
	for _, index := range options.Indexes {
		if err := cluster.StartValidator(index); err != nil {
			cluster.Stop()
			return nil, err
		}
		hospitals = append(hospitals, GetServer(genesis, index))
	}
	readyContext, cancel := context.WithTimeout(cluster.ctx, ReadyTimeout)
	defer cancel()
	if err := WaitUntilReady(readyContext, auditorKey, hospitals); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

// GetContext returns a context that ends with the one of Start, or when a validator exits by itself. Its cause then
// holds the end of that validator's log.
func (cluster *Cluster) GetContext() context.Context { return cluster.ctx }

// countCompetitors returns among how many processes the one at index divides the cores. A validator does not count
// light gateways, because those are idle while it verifies shares and unmasks.
func (cluster *Cluster) countCompetitors(index int) (count int) {
	isLight := func(index int) bool {
		return founding.IsLightGateway(cluster.options.Layout.GetValidatorDirectory(index))
	}
	if isLight(index) {
		return len(cluster.options.Indexes)
	}
	for _, other := range cluster.options.Indexes {
		if !isLight(other) {
			count++
		}
	}
	return max(count, 1)
}

// StartValidator starts the validator at index, whose previous process must have ended.
// GOMAXPROCS in the environment overrides the validator's share of the cores.
func (cluster *Cluster) StartValidator(index int) error {
	command, err := cluster.options.NewCommand(index)
	if err != nil {
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" {
		coreCount := runtime.GOMAXPROCS(0)
		threadCount := min(coreCount, max(minThreadCount, coreCount/cluster.countCompetitors(index)))
		command.Env = append(command.Environ(), fmt.Sprint("GOMAXPROCS=", threadCount))
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if err := context.Cause(cluster.ctx); err != nil {
		return err
	}
	process, err := StartProcess(command, cluster.options.Layout.GetLogPath(index), func(err error) {
		cluster.cancel(fmt.Errorf("validator %d: %w", index, err))
	})
	if err != nil {
		return fmt.Errorf("start validator %d: %w", index, err)
	}
	cluster.processes[index] = process
	return nil
}

// GetProcess returns the latest process of the validator at index.
func (cluster *Cluster) GetProcess(index int) *Process {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.processes[index]
}

// Stop shuts all validators down and waits for them.
func (cluster *Cluster) Stop() {
	cluster.cancel(errStopped)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	var group sync.WaitGroup
	for _, process := range cluster.processes {
		group.Go(process.Stop)
	}
	group.Wait()
}

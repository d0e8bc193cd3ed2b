package finality

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/identity"
)

const (
	reportTimeout = time.Minute
	// minThreadCount is the smallest GOMAXPROCS of a replica, as for the validators of a scenario.
	minThreadCount = 4
)

// cluster holds the replicas' processes and the pipes to them.
type cluster struct {
	ctx             context.Context
	cancel          context.CancelCauseFunc
	ports           *localcluster.Ports
	processes       []*localcluster.Process
	commands        []*json.Encoder
	reports         chan sampleReport
	viewChangeCount uint64
}

func newCluster(ctx context.Context) *cluster {
	cluster := &cluster{ports: &localcluster.Ports{}}
	cluster.ctx, cluster.cancel = context.WithCancelCause(ctx)
	return cluster
}

// start returns once every replica is ready.
func (cluster *cluster) start(options Options, directory string) error {
	ports, err := localcluster.ReservePorts(options.ValidatorCount)
	if err != nil {
		return err
	}
	cluster.ports, cluster.reports = ports, make(chan sampleReport, options.ValidatorCount)
	config := replicaConfig{
		Addresses: ports.Addresses, PayloadBytes: options.PayloadBytes, LeaderPolicy: options.LeaderPolicy,
	}
	seeds := make([][32]byte, options.ValidatorCount)
	for index := range seeds {
		_, _ = rand.Read(seeds[index][:]) // It never fails.
		config.Keys = append(config.Keys, identity.NewKeyFromSeed(seeds[index]).GetPublicKey())
	}
	for index, seed := range seeds {
		config.Seed, config.DataDirectory = seed, filepath.Join(directory, strconv.Itoa(index))
		if err := cluster.startReplica(options.BenchPath, config); err != nil {
			return fmt.Errorf("start replica %d: %w", index, err)
		}
	}
	_, err = cluster.collectReports()
	return err
}

func (cluster *cluster) startReplica(benchPath string, config replicaConfig) error {
	command := exec.Command(benchPath, ReplicaCommand)
	if os.Getenv("GOMAXPROCS") == "" {
		command.Env = append(os.Environ(),
			fmt.Sprint("GOMAXPROCS=", max(minThreadCount, runtime.GOMAXPROCS(0)/len(config.Keys))))
	}
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	process, err := localcluster.StartProcess(command, config.DataDirectory+".log", cluster.cancel)
	if err != nil {
		return err
	}
	commands := json.NewEncoder(input)
	cluster.processes, cluster.commands = append(cluster.processes, process), append(cluster.commands, commands)
	go func() {
		for decoder := json.NewDecoder(output); ; {
			var report sampleReport
			if decoder.Decode(&report) != nil {
				return
			}
			cluster.reports <- report
		}
	}()
	return commands.Encode(config)
}

// collectReports waits for one report of each replica.
func (cluster *cluster) collectReports() ([]sampleReport, error) {
	var reports []sampleReport
	for timeout := time.After(reportTimeout); len(reports) < len(cluster.processes); {
		select {
		case report := <-cluster.reports:
			reports = append(reports, report)
		case <-timeout:
			return nil, fmt.Errorf("%d of %d replicas reported within %v",
				len(reports), len(cluster.processes), reportTimeout)
		case <-cluster.ctx.Done():
			return nil, context.Cause(cluster.ctx)
		}
	}
	return reports, nil
}

func (cluster *cluster) stop() {
	for _, process := range cluster.processes {
		process.Kill()
	}
	cluster.ports.Release()
	cluster.cancel(nil)
}

package injector

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// target keeps one validator's process in the state that its active faults demand. Faults may overlap.
type target struct {
	injector     *Injector
	index        int
	gate         partition.Gate
	proxy        *localcluster.Process
	proxyAddress string
	proxyControl *json.Encoder

	mutex  sync.Mutex
	faults []record.Fault
	isDown bool
	// control is nil unless the process is a Byzantine validator.
	control *json.Encoder
}

func (target *target) listActiveKinds() (kinds []scenario.ValidatorFaultKind) {
	for _, fault := range target.faults {
		if fault.EndedAt.IsZero() {
			kinds = append(kinds, fault.Kind)
		}
	}
	return kinds
}

func (target *target) hasActiveFault() bool {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return len(target.listActiveKinds()) > 0
}

// setFault starts or ends the fault at scenarioIndex.
func (target *target) setFault(scenarioIndex int, isActive bool) error {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	kind := target.injector.Scenario.ValidatorFaults[scenarioIndex].Kind
	if !isActive {
		position := slices.IndexFunc(target.faults, func(fault record.Fault) bool {
			return fault.ScenarioIndex == scenarioIndex
		})
		target.faults[position].EndedAt = time.Now()
		return target.updateProcess()
	}
	target.faults = append(target.faults, record.Fault{ScenarioIndex: scenarioIndex, Kind: kind, StartedAt: time.Now()})
	if err := target.updateProcess(); err != nil {
		return err
	}
	switch directory := target.injector.Layout.GetDataDirectory(target.index); kind {
	case scenario.WipeDisk:
		return os.RemoveAll(directory)
	case scenario.RollbackDisk:
		return errors.Join(os.RemoveAll(directory), os.Rename(target.getSnapshotDirectory(scenarioIndex), directory))
	}
	return nil
}

func (target *target) updateProcess() error {
	kinds, cluster := target.listActiveKinds(), target.injector.Cluster
	wasDown := target.isDown
	target.isDown = slices.ContainsFunc(kinds, func(kind scenario.ValidatorFaultKind) bool {
		return kind == scenario.Kill || kind == scenario.WipeDisk || kind == scenario.RollbackDisk
	})
	if target.isDown {
		cluster.GetProcess(target.index).Kill()
		return nil
	}
	if wasDown {
		if err := cluster.StartValidator(target.index); err != nil {
			return err
		}
	}
	signal := syscall.SIGCONT
	if slices.Contains(kinds, scenario.Pause) {
		signal = syscall.SIGSTOP
	}
	cluster.GetProcess(target.index).Signal(signal)
	if target.control == nil {
		return nil
	}
	return target.control.Encode(kinds)
}

func (target *target) getSnapshotDirectory(scenarioIndex int) string {
	return fmt.Sprint(target.injector.Layout.GetDataDirectory(target.index), "-before-fault-", scenarioIndex)
}

// saveData copies the data directory while the validator is stopped, so that the copy is of one instant.
func (target *target) saveData(ctx context.Context, scenarioIndex int) error {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	process := target.injector.Cluster.GetProcess(target.index)
	process.Signal(syscall.SIGSTOP)
	for !target.isDown && hasRunningThread(process.GetPID()) {
		if err := monitor.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	directory := target.injector.Layout.GetDataDirectory(target.index)
	return errors.Join(os.MkdirAll(directory, 0o700),
		os.CopyFS(target.getSnapshotDirectory(scenarioIndex), os.DirFS(directory)), target.updateProcess())
}

func hasRunningThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // A process that has ended has none.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	})
}

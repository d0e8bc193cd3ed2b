// Package injector applies a scenario's validator faults to the validators of one machine, each at its phase.
//
// A validator runs the product's binary unless a Byzantine fault can target it. Such a validator, and the proxy
// of each validator in a scenario with a partition or links, is a hidden subcommand of the benchmark's own binary.
package injector

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// Options describes the validators of this machine.
type Options struct {
	Scenario  *scenario.Scenario
	Genesis   *membership.Genesis
	Layout    localcluster.Layout
	Hospitals []int
	// ProductPath and BenchPath are the binaries fedledger and fedledger-bench.
	ProductPath, BenchPath string
	Logger                 *slog.Logger
}

// Injector owns the validator processes of one machine.
type Injector struct {
	Options
	Cluster *localcluster.Cluster
	// RoundOffset is the number of rounds before the scenario's first one. It is set before Run.
	RoundOffset int
	targets     map[int]*target

	mutex sync.Mutex
	// partitions holds the listed validators of each active partition, by scenario index.
	partitions map[int][]int
}

// Start starts the validators and waits until they are ready. It calls fail if a proxy exits by itself.
func Start(ctx context.Context, options Options, fail func(error)) (_ *Injector, err error) {
	injector := &Injector{Options: options, targets: map[int]*target{}, partitions: map[int][]int{}}
	defer func() {
		if err != nil {
			injector.Stop()
		}
	}()
	for _, index := range options.Hospitals {
		injector.targets[index] = &target{injector: injector, index: index}
		if NeedsProxies(options.Scenario) {
			if err := injector.targets[index].startProxy(fail); err != nil {
				return nil, fmt.Errorf("start the proxy of validator %d: %w", index, err)
			}
		}
	}
	injector.addStandbyTargets()
	injector.Cluster, err = localcluster.Start(ctx, localcluster.Options{
		Layout: options.Layout, Indexes: options.Hospitals,
		NewCommand: func(index int) (*exec.Cmd, error) { return injector.targets[index].newCommand() },
	})
	return injector, err
}

func (injector *Injector) addStandbyTargets() {
	for _, index := range localcluster.ListProcesses(injector.Genesis, injector.Hospitals)[len(injector.Hospitals):] {
		injector.targets[index] = &target{injector: injector, index: index}
	}
}

// Stop ends all processes. It may be called again.
func (injector *Injector) Stop() {
	if injector.Cluster != nil {
		injector.Cluster.Stop()
	}
	for _, target := range injector.targets {
		if target.proxy != nil {
			target.proxy.Kill()
		}
	}
}

// GetGate returns the gate of the workstations of hospital, or nil if the scenario needs no proxies.
func (injector *Injector) GetGate(hospital int) *partition.Gate {
	if !NeedsProxies(injector.Scenario) {
		return nil
	}
	return &injector.targets[hospital].gate
}

// Run returns once every fault has started and every timed fault has ended.
func (injector *Injector) Run(ctx context.Context, progress *monitor.Monitor) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range injector.Scenario.ValidatorFaults {
		group.Go(func() error { return injector.runFault(ctx, progress, index) })
	}
	return group.Wait()
}

func (injector *Injector) runFault(ctx context.Context, progress *monitor.Monitor, index int) error {
	fault := injector.Scenario.ValidatorFaults[index]
	fault.Round += injector.RoundOffset
	validators := slices.Concat(fault.Validators.Indexes, fault.ListStandbyIndexes())
	if fault.Validators.IsLeader {
		validators = injector.Hospitals
	}
	if fault.Kind == scenario.RollbackDisk {
		if err := progress.WaitForPhase(ctx,
			monitor.Position{Round: fault.Round, Phase: protocol.PhaseCheckIn}); err != nil {
			return err
		}
		if err := injector.forEachTarget(validators, func(target *target) error {
			return target.saveData(ctx, index)
		}); err != nil {
			return err
		}
	}
	position := monitor.Position{Round: fault.Round, Phase: fault.GetPhase()}
	if err := progress.WaitForPhase(ctx, position); err != nil {
		return err
	}
	if err := monitor.Sleep(ctx,
		time.Until(progress.GetPhaseStart(position).Add(fault.Delay.GetDuration()))); err != nil {
		return err
	}
	if fault.Validators.IsLeader {
		leader, err := progress.FindLeader(ctx, func(validator int) bool {
			return injector.targets[validator].hasActiveFault()
		})
		if err != nil {
			return err
		}
		validators = []int{leader}
	}
	startedAt := time.Now()
	injector.Logger.Info("fault starts", "kind", fault.Kind, "validators", validators)
	if err := injector.setFault(index, validators, true); err != nil || fault.Duration == nil {
		return err
	}
	if err := monitor.Sleep(ctx, time.Until(startedAt.Add(fault.Duration.GetDuration()))); err != nil {
		return err
	}
	injector.Logger.Info("fault ends", "kind", fault.Kind, "validators", validators)
	return injector.setFault(index, validators, false)
}

func (injector *Injector) setFault(index int, validators []int, isActive bool) error {
	if injector.Scenario.ValidatorFaults[index].Kind == scenario.Partition {
		if err := injector.setPartition(index, validators, isActive); err != nil {
			return err
		}
	}
	return injector.forEachTarget(validators, func(target *target) error { return target.setFault(index, isActive) })
}

// setPartition blocks the links between any two validators that an active partition separates.
func (injector *Injector) setPartition(index int, validators []int, isActive bool) error {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	if injector.partitions[index] = validators; !isActive {
		delete(injector.partitions, index)
	}
	return injector.forEachTarget(injector.Hospitals, func(target *target) error {
		var blocked []string
		for _, side := range injector.partitions {
			for peer, hospital := range injector.Genesis.Membership.Hospitals {
				if slices.Contains(side, peer) != slices.Contains(side, target.index) {
					blocked = append(blocked, hospital.ListAddresses()...)
				}
			}
		}
		target.gate.SetBlocked(blocked)
		return target.proxyControl.Encode(blocked)
	})
}

// forEachTarget visits those of validators that run on this machine, all at once.
func (injector *Injector) forEachTarget(validators []int, visit func(*target) error) error {
	var group errgroup.Group
	for index, target := range injector.targets {
		if slices.Contains(validators, index) {
			group.Go(func() error {
				if err := visit(target); err != nil {
					return fmt.Errorf("inject a fault into validator %d: %w", index, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// GetFaults returns the fault periods of validator so far.
func (injector *Injector) GetFaults(validator int) []record.Fault {
	target := injector.targets[validator]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return slices.Clone(target.faults)
}

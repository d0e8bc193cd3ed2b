// Package fleet simulates a scenario's workstations. Each has its own key and connections and uses the public
// package workstation. Faults are injected from outside: on the connection, or by not making a call.
package fleet

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/validator/heap"
	"tavora.example/fedledger/workstation"
)

// finalOutcomeTimeout ends the calls of workstations that stay cut off from a quorum, and so never learn an outcome.
const finalOutcomeTimeout = 30 * time.Second

const (
	// roundAllocationBytes is about what one workstation allocates in a round besides its update. Without a reserve for
	// it, the runner collects often and scans the connections of all workstations each time, which no real one does.
	roundAllocationBytes = 2 << 20
	// maxAllocationReserveBytes bounds that reserve for all workstations of a scenario.
	maxAllocationReserveBytes = 5 << 30
)

// Options describes the workstations of this machine.
type Options struct {
	Scenario     *scenario.Scenario
	Genesis      *membership.Genesis
	Layout       localcluster.Layout
	Workstations []scenario.Workstation
	// GetGate, if set, returns the gate that a hospital's workstations are behind, or nil.
	GetGate func(hospital int) *partition.Gate
	// MemoryLimitBytes covers the runner and its validators. With 0 it follows the machine.
	MemoryLimitBytes int64
	// Logger receives each failed attempt of a workstation.
	Logger *slog.Logger
}

// Fleet runs once.
type Fleet struct {
	Options
	members       []*member
	admission     *admission
	remoteLimiter *remoteLimiter
	progress      *monitor.Monitor
	// downloaders is indexed by hospital.
	downloaders map[int]*downloader
	// group holds the workstations' loops, and the faulty exchanges that must not delay their next round.
	group *errgroup.Group
	// roundContexts holds, by round, a context that ends when the next round opens.
	roundContexts []context.Context
	// callContext ends finalOutcomeTimeout after the last round.
	callContext context.Context

	mutex  sync.Mutex
	events []record.Event
}

// New loads the workstations' keys. It makes no connection.
func New(options Options) (*Fleet, error) {
	genesisFile, err := options.Genesis.Format()
	if err != nil {
		return nil, err
	}
	genesis, err := workstation.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	remoteLimit, err := computeRemoteLimit(len(options.Workstations))
	if err != nil {
		return nil, err
	}
	fleet := &Fleet{Options: options, remoteLimiter: newRemoteLimiter(remoteLimit, options.Logger)}
	fleet.downloaders = newDownloaders(options.Workstations)
	bufferLength := options.Scenario.ParameterCount
	if options.Scenario.MayHaveTwoLayers() {
		bufferLength *= 3
	}
	fleet.admission = newAdmission(computeCapacity(options.MemoryLimitBytes, bufferLength), fleet.countUploaders)
	heap.Reserve(fleet.computeReserveBytes(bufferLength))
	for _, identity := range options.Workstations {
		member, err := newMember(fleet, genesis, identity)
		if err != nil {
			return nil, fmt.Errorf("workstation %d: %w", identity.Index, err)
		}
		fleet.members = append(fleet.members, member)
	}
	return fleet, nil
}

// computeReserveBytes returns the size of the updates that can be in memory at once, or that of a round's other
// allocations. A real workstation has its own machine, on which that memory is resident from training.
func (fleet *Fleet) computeReserveBytes(bufferLength int) int64 {
	// The admission lets a whole hospital in, even one that exceeds its capacity.
	heldCount := max(fleet.admission.capacity, slices.Max(fleet.Scenario.Hospitals))
	updateBytes := int64(bufferLength) * field.ElementSize
	totalCount := int64(len(fleet.Scenario.ListWorkstations()))
	workstationBytes := max(updateBytes, min(roundAllocationBytes, maxAllocationReserveBytes/totalCount))
	return min(int64(heldCount*9/8)*updateBytes, int64(len(fleet.Workstations)+2)*workstationBytes)
}

// Close ends all connections.
func (fleet *Fleet) Close() {
	for _, member := range fleet.members {
		member.client.Close()
	}
}

// Run takes part in all rounds, and returns one event for each workstation and round. With an error, it returns
// the events so far.
func (fleet *Fleet) Run(ctx context.Context, progress *monitor.Monitor) ([]record.Event, error) {
	fleet.progress = progress
	fleet.group, ctx = errgroup.WithContext(ctx)
	fleet.followRounds(ctx)
	for _, member := range fleet.members {
		fleet.group.Go(func() error { return member.runRounds(ctx) })
	}
	err := fleet.group.Wait()
	slices.SortFunc(fleet.events, func(first, second record.Event) int {
		return cmp.Or(first.Round-second.Round, first.Workstation-second.Workstation)
	})
	return fleet.events, err
}

func (fleet *Fleet) followRounds(ctx context.Context) {
	fleet.roundContexts = make([]context.Context, fleet.Scenario.RoundCount+1)
	cancels := make([]context.CancelCauseFunc, len(fleet.roundContexts))
	for round := 1; round < len(cancels); round++ {
		fleet.roundContexts[round], cancels[round] = context.WithCancelCause(ctx)
	}
	var endCalls context.CancelCauseFunc
	fleet.callContext, endCalls = context.WithCancelCause(ctx)
	fleet.group.Go(func() error {
		defer func() { time.AfterFunc(finalOutcomeTimeout, func() { endCalls(errRoundOver) }) }()
		for round := 1; round < len(cancels); round++ {
			if err := fleet.progress.WaitForPhase(ctx,
				monitor.Position{Round: round + 1, Phase: protocol.PhaseCheckIn}); err != nil {
				return err
			}
			cancels[round](errRoundOver)
		}
		return nil
	})
}

func (fleet *Fleet) addEvent(event record.Event) {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	fleet.events = append(fleet.events, event)
}

// countUploaders returns how many workstations of a hospital hold an update in the submit phase of a round.
func (fleet *Fleet) countUploaders(key waveKey) (count int) {
	for _, identity := range fleet.Workstations {
		if identity.Hospital == key.hospital && isUploader(fleet.Scenario.GetWorkstationFault(key.round, identity)) {
			count++
		}
	}
	return count
}

func isUploader(fault scenario.WorkstationFaultKind) bool {
	return fault != scenario.Offline && fault != scenario.DropAfterMasking && fault != scenario.Late
}

package simulation

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/virtualtime"
)

const (
	// progressTimeout is the longest that a phase, or the final catch-up, may last while no fault is active.
	progressTimeout = 60 * time.Second
	// maxEventsPerLink detects a message storm or a busy loop. It applies to each second and pair of validators.
	maxEventsPerLink = 2000
)

// startTime is the true time at the start of every schedule.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Result describes one run.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// Counts holds how often each kind of incident occurred.
	Counts Counts
	// TraceHash covers the time, kind and size of every event.
	TraceHash uint64
	// CommitTimes holds when each height was first executed, and FaultStarts when each fault of the schedule began.
	CommitTimes, FaultStarts []time.Duration
	// Votes lists the votes of honest validators, in the order in which they were first sent.
	Votes []SentVote
	// MaxQueueDelay is the longest time that a message waited for one link.
	MaxQueueDelay time.Duration
	// DownlinkBytes holds all that has entered each hospital.
	DownlinkBytes []int
	// Log is what the last audited validator served.
	Log LogCopy
}

// SentVote says when a validator first sent its vote for a block.
type SentVote struct {
	Height uint64
	SentAt time.Duration
}

// Counts maps the name of an incident to its number of occurrences.
type Counts map[string]int

// violation is the panic value that ends a run at a failed check.
type violation struct{ error }

// world is the state of one run.
type world struct {
	virtualtime.Clock
	schedule *Schedule
	result   Result
	random   *rand.Rand
	trace    io.Writer

	genesis      *membership.Genesis
	initialModel []byte
	// validators holds one validator for each hospital in index order, then the second instances of the twins.
	validators      []*validator
	standbys        []*validator
	validatorsByKey map[identity.PublicKey][]*validator
	workstations    []*workstation
	stopActors      []func()

	history      history
	signatures   signatureRecord
	coalition    *coalition
	lateFailures lateFailures
	// leader is the one that a correct validator has last reported.
	leader *validator
	// lastCertificate is the latest certificate that an honest gateway has sent.
	lastCertificate protocol.Payload
	// quotaPayloads lists the payloads that StallSpentQuota has made.
	quotaPayloads []quotaPayload
	// activeFaults holds the faults in effect, and pendingFaultCount counts those that have not ended.
	activeFaults      []*Fault
	pendingFaultCount int
	// harmlessSlowdown is the largest Fault.Slowdown so far that has left its targets healthy.
	harmlessSlowdown time.Duration
	// progressAt is the time of the last change of phase or end of a fault.
	progressAt time.Duration
	isFinished bool
}

// Run executes schedule. If trace is not nil, it receives one line for each event.
func Run(schedule *Schedule, trace io.Writer) (result Result) {
	world := &world{
		schedule:          schedule,
		trace:             trace,
		random:            rand.New(rand.NewPCG(schedule.Seed, 2)),
		result:            Result{Counts: Counts{}, FaultStarts: make([]time.Duration, len(schedule.Faults))},
		validatorsByKey:   map[identity.PublicKey][]*validator{},
		signatures:        newSignatureRecord(),
		pendingFaultCount: len(schedule.Faults),
	}
	defer func() {
		if value := recover(); value != nil {
			failure, isViolation := value.(violation)
			if !isViolation {
				failure.error = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
			}
			world.result.Err = fmt.Errorf("seed %d, %d validators, at %v: %w",
				schedule.Seed, schedule.countFounders(), world.Elapsed, failure.error)
		}
		for _, stop := range world.stopActors {
			stop()
		}
		world.result.Counts["events"], world.result.Counts["virtual seconds"] = world.EventCount,
			int(world.Elapsed.Seconds())
		world.recordLinks()
		result = world.result
	}()
	for index, hospital := range schedule.Hospitals {
		world.printTrace("hospital %d: %+v", index, hospital)
	}
	for index, fault := range schedule.Faults {
		world.printTrace("fault %d: %+v", index, fault)
	}
	world.printTrace("%d rounds, changes %+v, latency %v, jobs %v, %+v",
		schedule.RoundCount, schedule.Changes, schedule.MaxLatency, schedule.MaxJobDuration, schedule.Settings)
	for _, study := range schedule.Studies {
		world.printTrace("study: %+v", study)
	}
	world.foundConsortium()
	world.leader = world.validators[0]
	world.startCoalition()
	for _, validator := range world.listMachines() {
		validator.start()
	}
	for _, validator := range world.validators {
		world.startActor(validator.runOperator)
		if schedule.RollsBackModel {
			world.startActor(validator.runRollbackOperator)
		}
	}
	for _, machine := range world.listMachines() {
		if schedule.hasPolicyVotes() && (machine.site == nil || machine.isMember()) {
			world.startActor(machine.runPolicyOperator)
		}
		if len(schedule.Studies) > 0 && (machine.site == nil || machine.isMember()) {
			world.startActor(machine.runStudyOperator)
		}
	}
	if len(schedule.Studies) > 0 {
		world.startActor(world.runProbes)
	}
	for _, workstation := range world.workstations {
		world.startActor(workstation.runRounds)
	}
	world.startActor(world.auditValidators)
	world.startStalls()
	world.checkProgress(0)
	for !world.isFinished {
		world.RunNextEvent()
	}
	return world.result
}

// checkProgress runs each second. previousEventCount is the number of events at its previous run.
func (world *world) checkProgress(previousEventCount int) {
	timeout := progressTimeout + world.computeHoldDelay()
	if len(world.history.rounds) > 0 {
		timeout += world.history.getCurrentRound().maxWait
	}
	if len(world.activeFaults) == 0 && world.Elapsed-world.progressAt > timeout {
		world.fail("no progress for %v without a fault:%s", timeout, world.describeValidators())
	}
	world.checkCloseBound()
	eventCount := world.EventCount
	if limit := maxEventsPerLink * len(world.listMachines()) * len(world.listMachines()); eventCount-
		previousEventCount > limit {
		world.fail("%d events in one second, expected at most %d", eventCount-previousEventCount, limit)
	}
	for _, validator := range world.listMachines() {
		validator.checkStoreSize()
	}
	world.RunAfter(time.Second, func() { world.checkProgress(eventCount) })
}

func (world *world) describeValidators() (description string) {
	for _, validator := range world.listMachines() {
		if validator.running == nil {
			description += fmt.Sprintf("\n  validator %d: down", validator.index)
			continue
		}
		status := validator.running.node.GetStatus()
		description += fmt.Sprintf("\n  validator %d: ready %t, epoch %d, view %d, leader %d, height %d, round %d, "+
			"%v, log size %d, checkpoint size %d",
			validator.index, status.IsReady, status.Epoch, status.View, status.Leader, status.Height, status.Round,
			status.Phase, status.LogSize, status.CheckpointSize)
	}
	return description
}

func (world *world) fail(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

// requireNoError fails the run if an operation that must succeed returned err.
func requireNoError(err error, operation string) {
	if err != nil {
		panic(violation{errors.Join(errors.New(operation), err)})
	}
}

func (world *world) count(incident string) { world.result.Counts[incident]++ }

// recordEvent adds an event to the trace. format takes the values, none of which may depend on a ciphertext.
func (world *world) recordEvent(format string, values ...int) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (world.result.TraceHash^uint64(world.Elapsed))*multiplier + uint64(len(format))
	for _, value := range values {
		hash = (hash^hash>>32)*multiplier + uint64(value)
	}
	if world.result.TraceHash = hash; world.trace != nil {
		arguments := make([]any, len(values))
		for index, value := range values {
			arguments[index] = value
		}
		world.printTrace(format, arguments...)
	}
}

// printTrace writes a line that the trace hash does not cover.
func (world *world) printTrace(format string, arguments ...any) {
	if world.trace != nil {
		_, err := fmt.Fprintf(world.trace, "%11.6f %s\n", world.Elapsed.Seconds(), fmt.Sprintf(format, arguments...))
		requireNoError(err, "write the trace")
	}
}

// drawDuration returns a duration from low to high. Each power of two in that range is about equally likely.
// It uses integers only, so that a seed replays on every CPU.
func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	upper := high >> random.IntN(max(1, math.Ilogb(float64(high/low))+1))
	lower := max(low, upper/2)
	return lower + time.Duration(random.Int64N(int64(upper-lower)+1))
}

// randomReader adapts a seeded generator to io.Reader.
type randomReader struct{ *rand.Rand }

func (reader randomReader) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(reader.Uint32())
	}
	return len(buffer), nil
}

package failover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	silenceTimeout = 3 * time.Second
	latency        = 10 * time.Millisecond
	ownHospital    = "hospital-0"
)

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// reply is how a scripted gateway ends a probe or an attempt.
type reply struct {
	delay   time.Duration
	verdict Verdict
	refusal protocol.RefusalCode
}

var (
	success = reply{delay: latency}
	failure = reply{delay: latency, verdict: VerdictFailed}
	silence = reply{delay: silenceTimeout, verdict: VerdictSilent}
	noReply = reply{delay: 1000 * time.Hour}
)

type behavior struct{ probe, attempt reply }

var (
	healthy  = behavior{success, success}
	dead     = behavior{failure, failure}
	silent   = behavior{silence, silence}
	busy     = behavior{success, failure}
	stalled  = behavior{success, noReply}
	refusing = behavior{success, reply{delay: latency, refusal: protocol.RefusalLate}}
)

func answerProbeAfter(delay time.Duration) behavior { return behavior{reply{delay: delay}, success} }

// zeroJitterSource makes rand.Rand.Int64N return 0 for any backoff.
type zeroJitterSource struct{}

func (zeroJitterSource) Uint64() uint64 { return 1 << 20 }

type scriptedEvent struct {
	at  time.Time
	run func()
}

// scriptedDriver drives a Machine in virtual time.
type scriptedDriver struct {
	machine *Machine
	// order is that of ownHospital in round 1, and behaviors has the same indexes.
	order     []Gateway
	behaviors []behavior
	now       time.Time
	events    []scriptedEvent
	// isSmallRead and isDownload are those of the request of runOperation.
	isSmallRead, isDownload bool
}

// trace describes one operation. Each element of attempts is INDEX@TIME, and probes holds indexes.
type trace struct {
	attempts     []string
	probes       []int
	refreshCount int
	isSettled    bool
}

func listValidators(count int) (validators []Gateway) {
	for index := range count {
		key := identity.PublicKey{byte(index)}
		validators = append(validators, Gateway{Hospital: fmt.Sprint("hospital-", index), Key: key})
	}
	return validators
}

// newScriptedDriver returns healthy gateways. standbys follow the own validator in the order.
func newScriptedDriver(validatorCount int, standbys ...Gateway) *scriptedDriver {
	topology := NewTopology(wire.Digest{}, listValidators(validatorCount), ownHospital)
	topology.LocalGateways = append(topology.LocalGateways, standbys...)
	order := slices.Concat(topology.LocalGateways, topology.ListRemoteGateways(1, ownHospital))
	return &scriptedDriver{
		order: order, behaviors: slices.Repeat([]behavior{healthy}, len(order)), now: startTime,
		machine: NewMachine(Config{
			Hospital: ownHospital, SilenceTimeout: silenceTimeout, Random: rand.New(zeroJitterSource{}),
			GetTopology: func() Topology { return topology },
		}),
	}
}

// setBehavior applies to the indexes from start up to end.
func (driver *scriptedDriver) setBehavior(scripted behavior, start, end int) {
	for index := start; index < end; index++ {
		driver.behaviors[index] = scripted
	}
}

func (driver *scriptedDriver) runAfter(delay time.Duration, run func()) {
	driver.events = append(driver.events, scriptedEvent{driver.now.Add(delay), run})
	slices.SortStableFunc(driver.events, func(left, right scriptedEvent) int { return left.at.Compare(right.at) })
}

// runOperation runs one operation until it is settled or timeout has passed.
func (driver *scriptedDriver) runOperation(timeout time.Duration) *trace {
	operation := driver.machine.StartOperation(Request{
		Round: 1, Timeout: MinStallTimeout, IsSmallRead: driver.isSmallRead, IsDownload: driver.isDownload,
	})
	defer operation.Close()
	result := &trace{}
	start := driver.now
	driver.runAfter(timeout, func() {})
	for !result.isSettled && driver.now.Sub(start) < timeout {
		output := operation.Advance(driver.now)
		if output.Refusal != nil {
			result.isSettled = true
			break
		}
		driver.startWork(output, start, result)
		next := driver.events[0]
		if !output.WakeAt.IsZero() && output.WakeAt.Before(next.at) {
			driver.now = output.WakeAt
			continue
		}
		driver.events = driver.events[1:]
		driver.now = next.at
		next.run()
	}
	return result
}

func (driver *scriptedDriver) startWork(output Output, start time.Time, result *trace) {
	if output.NeedsTopologyRefresh {
		result.refreshCount++
	}
	for _, gateway := range output.Probes {
		index := slices.Index(driver.order, gateway)
		result.probes = append(result.probes, index)
		end := driver.behaviors[index].probe
		driver.runAfter(end.delay, func() {
			driver.machine.FinishProbe(driver.now, gateway, end.verdict)
		})
	}
	for _, attempt := range output.Attempts {
		index := slices.Index(driver.order, attempt.Gateway)
		result.attempts = append(result.attempts, fmt.Sprint(index, "@", driver.now.Sub(start)))
		end := driver.behaviors[index].attempt
		driver.runAfter(end.delay, func() {
			if end.refusal != "" {
				attempt.FinishWithRefusal(driver.now, protocol.Refusal{Code: end.refusal})
				return
			}
			attempt.Finish(driver.now, end.verdict)
			result.isSettled = end.verdict == VerdictSucceeded
		})
	}
}

// finishProbes runs the events that have outlived their operation.
func (driver *scriptedDriver) finishProbes() {
	for _, event := range driver.events {
		if event.at.Sub(driver.now) <= silenceTimeout {
			event.run()
		}
	}
	driver.events = nil
}

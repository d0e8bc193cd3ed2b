package failover

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
)

var standby = Gateway{Hospital: ownHospital, Key: identity.PublicKey{0, 1}}

func requireAttempts(t *testing.T, result *trace, expected string) {
	t.Helper()
	if actual := strings.Join(result.attempts, " "); actual != expected {
		t.Errorf("attempts are %q after probes %v, expected %q", actual, result.probes, expected)
	}
}

func requireProbeCount(t *testing.T, result *trace, expected int) {
	t.Helper()
	if len(result.probes) != expected {
		t.Errorf("%d probes went to %v, expected %d", len(result.probes), result.probes, expected)
	}
}

func TestSelection(t *testing.T) {
	slow := answerProbeAfter(400 * time.Millisecond)
	for name, test := range map[string]struct {
		// first holds the behaviors at the start of the order. The other gateways of 60 are healthy.
		first            []behavior
		expectedAttempts string
		maxProbeCount    int
	}{
		"healthy":          {nil, "0@0s", 0},
		"silent":           {[]behavior{silent}, "0@0s 1@3.15s", 3},
		"19 silent":        {slices.Repeat([]behavior{silent}, 19), "0@0s 19@3.91s", 22},
		"19 dead":          {slices.Repeat([]behavior{dead}, 19), "0@0s 19@60ms", 22},
		"slow in its turn": {[]behavior{dead, slow}, "0@0s 1@420ms", 4},
		"past its turn":    {[]behavior{dead, answerProbeAfter(time.Second)}, "0@0s 2@480ms", 5},
		"all distant": {
			append([]behavior{dead, answerProbeAfter(800 * time.Millisecond)}, slices.Repeat([]behavior{slow}, 58)...),
			"0@0s 1@820ms", 17,
		},
		"own gateway fails twice":    {[]behavior{busy, slow}, "0@0s 0@20ms 1@430ms", 4},
		"busy with another hospital": {[]behavior{dead, busy}, "0@0s 1@30ms 2@40ms", 3},
		"stall timeout doubles":      {[]behavior{stalled, stalled}, "0@0s 1@30.01s 2@1m30.02s", 2},
		"one false refusal":          {[]behavior{refusing}, "0@0s 1@20ms", 1},
		"two false refusals":         {[]behavior{refusing, refusing}, "0@0s 1@20ms 2@40ms 3@40ms", 3},
	} {
		t.Run(name, func(t *testing.T) {
			driver := newScriptedDriver(60)
			copy(driver.behaviors, test.first)
			result := driver.runOperation(2 * time.Minute)
			requireAttempts(t, result, test.expectedAttempts)
			if len(result.probes) > test.maxProbeCount {
				t.Errorf("probes went to %v, expected at most %d", result.probes, test.maxProbeCount)
			}
		})
	}
}

func TestCircuitBreakerOpensAndCloses(t *testing.T) {
	driver := newScriptedDriver(60)
	driver.setBehavior(silent, 0, 19)
	driver.setBehavior(behavior{success, reply{delay: time.Second * 10}}, 19, 20) // All probes end meanwhile.
	driver.runOperation(time.Hour)
	requireAttempts(t, driver.runOperation(time.Hour), "19@150ms")
	driver.finishProbes()
	driver.setBehavior(answerProbeAfter(100*time.Millisecond), 0, 1)
	requireAttempts(t, driver.runOperation(time.Hour), "0@100ms")
	requireAttempts(t, driver.runOperation(time.Hour), "0@0s")
}

func TestOperationsShareAPendingProbe(t *testing.T) {
	driver := newScriptedDriver(4)
	driver.setBehavior(silent, 0, 1)
	driver.runOperation(time.Hour)
	if probes := driver.runOperation(time.Hour).probes; slices.Contains(probes, 0) {
		t.Errorf("probes went to %v, expected none to index 0, whose probe is pending", probes)
	}
}

func TestStandbyServesWithoutDelayUntilTheValidatorIsReady(t *testing.T) {
	driver := newScriptedDriver(4, standby)
	driver.setBehavior(dead, 0, 1)
	requireAttempts(t, driver.runOperation(time.Hour), "0@0s 1@20ms")
	requireAttempts(t, driver.runOperation(time.Hour), "1@0s")
	driver.setBehavior(healthy, 0, 1)
	requireAttempts(t, driver.runOperation(time.Hour), "1@0s")
	requireAttempts(t, driver.runOperation(time.Hour), "0@0s")
}

func TestOutageCostsOneSearchAndTwoProbesForEachBackoff(t *testing.T) {
	// The backoffs end after 0.15, 0.45, 1.05 and 2.25 s, and then every 2 s.
	const searchProbeCount, backoffCount = 22, 32
	driver := newScriptedDriver(60)
	driver.setBehavior(dead, 0, 60)
	result := driver.runOperation(time.Minute)
	requireProbeCount(t, result, searchProbeCount+2*backoffCount)
	if result.refreshCount != backoffCount {
		t.Errorf("refreshCount=%d, expected %d", result.refreshCount, backoffCount)
	}
}

func TestSearchRestartsInOrderAfterAnOutage(t *testing.T) {
	driver := newScriptedDriver(60)
	driver.setBehavior(dead, 0, 60)
	// Neither a local gateway that is always being probed nor a probe without an answer stops the search.
	driver.setBehavior(silent, 0, 1)
	driver.setBehavior(behavior{noReply, noReply}, 1, 2)
	driver.runAfter(20*time.Second, func() { driver.setBehavior(healthy, 3, 60) })
	result := driver.runOperation(25 * time.Second)
	if !result.isSettled || !strings.HasPrefix(result.attempts[1], "3@") {
		t.Errorf("attempts are %v, expected the second at index 3", result.attempts)
	}
}

func TestOwnGatewayIsPreferredWhenAllReturnTogether(t *testing.T) {
	for seed := range uint64(20) {
		driver := newScriptedDriver(7)
		driver.machine.config.Random = rand.New(rand.NewPCG(seed, 0))
		driver.setBehavior(dead, 0, 7)
		driver.runAfter(time.Minute, func() { driver.setBehavior(healthy, 0, 7) })
		if attempts := driver.runOperation(time.Hour).attempts; !strings.HasPrefix(attempts[1], "0@") {
			t.Errorf("seed %d: attempts are %v, expected the second at index 0", seed, attempts)
		}
	}
}

func TestLocalProbeDoesNotWaitForDroppedProbes(t *testing.T) {
	driver := newScriptedDriver(60)
	driver.setBehavior(silent, 0, 60)
	driver.setBehavior(dead, 0, 1)
	driver.runAfter(200*time.Millisecond, func() { driver.setBehavior(healthy, 0, 1) })
	requireAttempts(t, driver.runOperation(time.Hour), "0@0s 0@470ms")
}

func TestBackoffHasJitter(t *testing.T) {
	machine := NewMachine(Config{Random: rand.New(rand.NewPCG(1, 0))})
	var delays []time.Duration
	for range 100 {
		delays = append(delays, machine.addJitter(maxBackoff))
	}
	low, high := slices.Min(delays), slices.Max(delays)
	if low < maxBackoff/2 || high > maxBackoff || high-low < maxBackoff/4 {
		t.Errorf("delays range from %v to %v, expected most of the upper half of %v", low, high, maxBackoff)
	}
}

func TestDoubledDurationDoesNotOverflow(t *testing.T) {
	for _, count := range []int{29, 64, 1000} {
		if actual := doubleDuration(MinStallTimeout, count); actual != math.MaxInt64 {
			t.Errorf("count=%d gives %v, expected the largest duration", count, actual)
		}
	}
}

func TestOrdersFormALatinSquare(t *testing.T) {
	const hospitalCount = 13
	topology := Topology{Validators: listValidators(hospitalCount)}
	type cell struct {
		index   int
		gateway Gateway
	}
	rows, columns := map[cell]bool{}, map[cell]bool{}
	for row, own := range topology.Validators {
		order := topology.ListRemoteGateways(1, own.Hospital)
		if slices.Equal(order, topology.ListRemoteGateways(2, own.Hospital)) {
			t.Errorf("the order of %s is %v, expected another in round 2", own.Hospital, order)
		}
		for column, gateway := range append(order, own) {
			rows[cell{row, gateway}] = true
			columns[cell{column, gateway}] = true
		}
	}
	if expected := hospitalCount * hospitalCount; len(rows) != expected || len(columns) != expected {
		t.Errorf("rows have %d and columns %d distinct entries, expected %d each", len(rows), len(columns), expected)
	}
}

func TestSmallReadDoesNotWaitForTheTurnOfASilentGateway(t *testing.T) {
	for isSmallRead, expected := range map[bool]string{false: "0@0s 2@3.46s", true: "0@0s 2@3.15s"} {
		driver := newScriptedDriver(13)
		driver.isSmallRead = isSmallRead
		driver.setBehavior(silent, 0, 2)
		requireAttempts(t, driver.runOperation(time.Minute), expected)
	}
}

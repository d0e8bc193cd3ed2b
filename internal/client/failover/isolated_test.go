package failover

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
)

var isolated = behavior{reply{delay: latency, verdict: VerdictIsolated}, success}

// newDriverWithOpenBreaker returns a driver whose own gateway was silent, and is now isolated.
func newDriverWithOpenBreaker(remote behavior) *scriptedDriver {
	driver := newScriptedDriver(4)
	driver.machine.FinishProbe(startTime, driver.order[0], VerdictSilent)
	driver.setBehavior(isolated, 0, 1)
	driver.setBehavior(remote, 1, 4)
	return driver
}

func TestIsolatedOwnGatewayServesIfNoOtherIsReady(t *testing.T) {
	for name, remote := range map[string]behavior{"silent": silent, "dead": dead, "isolated": isolated} {
		result := newDriverWithOpenBreaker(remote).runOperation(2 * silenceTimeout)
		if !result.isSettled || len(result.attempts) != 1 || !strings.HasPrefix(result.attempts[0], "0@") {
			t.Errorf("%s remote gateways: the attempts are %v, expected one at gateway 0", name, result.attempts)
		}
	}
}

func TestReadyGatewayPrecedesAnIsolatedOwnOne(t *testing.T) {
	result := newDriverWithOpenBreaker(healthy).runOperation(time.Minute)
	if len(result.attempts) != 1 || !strings.HasPrefix(result.attempts[0], "1@") {
		t.Errorf("the attempts are %v, expected one at gateway 1", result.attempts)
	}
}

func TestDownloadTriesAnIsolatedOwnGatewayFirst(t *testing.T) {
	driver := newDriverWithOpenBreaker(healthy)
	driver.isDownload = true
	result := driver.runOperation(time.Minute)
	if len(result.attempts) != 1 || !strings.HasPrefix(result.attempts[0], "0@") {
		t.Errorf("the attempts are %v, expected one at gateway 0", result.attempts)
	}
}

func TestIsolatedOwnGatewayServesBesideAnUnusableStandby(t *testing.T) {
	standbys := map[string]behavior{"dead": dead, "silent": silent, "busy": busy, "stalled": stalled}
	for name, standby := range standbys {
		driver := newScriptedDriver(4, Gateway{Hospital: ownHospital, Key: identity.PublicKey{100}})
		driver.machine.FinishProbe(startTime, driver.order[0], VerdictIsolated)
		driver.setBehavior(isolated, 0, 1)
		driver.setBehavior(standby, 1, 2)
		driver.setBehavior(silent, 2, 5)
		result := driver.runOperation(MinStallTimeout + 3*silenceTimeout)
		if !result.isSettled {
			t.Errorf("%s standby: the attempts are %v, expected a last one at gateway 0", name, result.attempts)
		}
	}
}

// In a split, the own gateway holds the request and states in its heartbeats that it is not ready.
func TestProbesBecomeRareInASplitAndResumeWithoutTheOwnGateway(t *testing.T) {
	const splitDuration = 10 * time.Minute
	driver := newScriptedDriver(60)
	driver.setBehavior(stalled, 0, 1)
	driver.setBehavior(isolated, 1, 30)
	driver.setBehavior(silent, 30, 60)
	var held *Attempt
	driver.runAfter(time.Second, func() {
		held = driver.machine.operations[0].attempts[0]
		held.RecordSilence(driver.now, true)
	})
	driver.runAfter(splitDuration, func() {
		driver.setBehavior(dead, 0, 1)
		driver.setBehavior(healthy, 1, 60)
		held.Finish(driver.now, VerdictFailed)
	})
	result := driver.runOperation(splitDuration + maxBackoff + time.Second)
	if !result.isSettled {
		t.Errorf("the attempts are %v, expected another %v after the first one's end", result.attempts, maxBackoff)
	}
	// The first search probes n−q+1 validators.
	if maxCount := 21 + int(splitDuration/(15*time.Second)); max(len(result.probes), result.refreshCount) > maxCount {
		t.Errorf("%d probes and %d refreshes, expected at most %d", len(result.probes), result.refreshCount, maxCount)
	}
}

func TestRequestStaysAtTheOwnGatewayAfterASplitForTheRestOfItsTimeout(t *testing.T) {
	const splitDuration = 10 * time.Minute
	driver := newScriptedDriver(4)
	driver.setBehavior(stalled, 0, 1)
	driver.setBehavior(isolated, 1, 4)
	recordSilence := func(isSilent bool) {
		driver.machine.operations[0].attempts[0].RecordSilence(driver.now, isSilent)
	}
	driver.runAfter(time.Second, func() { recordSilence(true) })
	driver.runAfter(time.Second+splitDuration, func() {
		driver.setBehavior(healthy, 1, 4)
		recordSilence(false)
	})
	result := driver.runOperation(2 * splitDuration)
	expected := []string{"0@0s", fmt.Sprint("1@", splitDuration+MinStallTimeout+latency)}
	if !slices.Equal(result.attempts, expected) {
		t.Errorf("the attempts are %v, expected %v", result.attempts, expected)
	}
}

func TestSearchBesideIsolatedValidatorsIsGradualAndFindsTheQuorum(t *testing.T) {
	runSearch := func(timeout time.Duration) *trace {
		driver := newScriptedDriver(60)
		driver.setBehavior(stalled, 0, 1)
		driver.setBehavior(isolated, 1, 10)
		driver.runAfter(latency, func() { driver.machine.operations[0].attempts[0].RecordSilence(driver.now, true) })
		return driver.runOperation(timeout)
	}
	if probes, maxCount := runSearch(silenceTimeout+hedgeDelay).probes, 2*maxIsolatedCount+1; len(probes) > maxCount {
		t.Errorf("the search begins with the probes %v, expected at most %d", probes, maxCount)
	}
	// The validators wait 10 s for the workstations of an isolated gateway.
	if result := runSearch(10 * time.Second); !result.isSettled {
		t.Errorf("the probes %v have found no ready gateway within 10s", result.probes)
	}
}

package failover

import (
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

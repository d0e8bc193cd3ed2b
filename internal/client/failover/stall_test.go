package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestSearchContinuesWhileAnOwnGatewaysProofIsAwaited(t *testing.T) {
	driver := newScriptedDriver(4)
	operation := driver.machine.StartOperation(Request{Round: 1, Timeout: time.Hour})
	refusal := protocol.Refusal{Code: protocol.RefusalLate}
	operation.Advance(startTime).Attempts[0].FinishWithRefusal(startTime, refusal)
	operation.StartAttempt(startTime, driver.order[0]).RequestProof(startTime, refusal)
	if probes := operation.Advance(startTime.Add(silenceTimeout)).Probes; len(probes) == 0 {
		t.Error("no other gateway is probed after the silence timeout")
	}
}

func TestOwnGatewayIsProbedBeforeThePhaseEnds(t *testing.T) {
	const phaseLength = 4 * time.Second
	driver := newScriptedDriver(4)
	request := Request{Round: 1, Timeout: time.Hour, PhaseEnd: startTime.Add(phaseLength)}
	operation := driver.machine.StartOperation(request)
	operation.StartAttempt(startTime, driver.order[1]).RecordUploadEnd(startTime, time.Second)
	wakeAt := operation.Advance(startTime).WakeAt
	probes := operation.Advance(wakeAt).Probes
	if delay := wakeAt.Sub(startTime); delay != 3*phaseLength/4 || len(probes) != 1 || probes[0] != driver.order[0] {
		t.Errorf("the probes after %v are %v, expected the own gateway after %v", delay, probes, 3*phaseLength/4)
	}
}

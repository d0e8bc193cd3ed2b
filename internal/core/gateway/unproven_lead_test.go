package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestLeadOfAnUnprovenLinkTakesAtMostHalfOfTheRound(t *testing.T) {
	const submitTimeout = time.Minute
	cluster := startHospital(t, usePhaseLength(submitTimeout))
	gateway := cluster.Validators[0]
	gateway.LinkRates.ProvenSend = computeRate(time.Hour)
	response := gateway.Call(cluster.Workstations[0].Key, protocol.Request{Operation: protocol.GetOpening})
	if response.CutoffLead != submitTimeout/2 {
		t.Errorf("CutoffLead is %v, expected %v", response.CutoffLead, submitTimeout/2)
	}
}

package dashboard

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

func TestStandbyIsNotServingDuringAPause(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.endedRounds[0].StandbyCreditCounts = map[string]int{"hospital-0": 1}
	ledger.status.Peers[0].Standby = &protocol.StandbyHealth{IsConnected: true, Round: 2}
	ledger.requireMetrics(t, "fedledger_standby_serving 1")
	ledger.members.IsPaused = true
	ledger.requireMetrics(t, "fedledger_standby_serving 0", "fedledger_standby_up 1")
}

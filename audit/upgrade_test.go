package audit

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func (log *testLog) reopenAfterUpgrade(protocol int) *testLog {
	log.appendEntry(auditlog.Upgrade{Header: log.newHeader(auditlog.TypeUpgrade), Protocol: protocol})
	log.domain.Round--
	return log.openRound()
}

func TestRoundOpensAgainOnlyAfterAnUpgradeBeforeItsRoster(t *testing.T) {
	genesis := newTestGenesis(4)
	genesis.parsed.Version = 1
	verifyLog := func(log *testLog) error {
		_, err := Verify(t.Context(), genesis, log.writeDirectory(t))
		return err
	}
	if err := verifyLog(newTestLog(genesis).reopenAfterUpgrade(2)); err != nil {
		t.Fatal(err)
	}
	for expectedText, log := range map[string]*testLog{
		`unexpected "round_open" entry`: newTestLog(genesis).sealRoster().reopenAfterUpgrade(2),
		"from protocol 2 to 2":          newTestLog(genesis).reopenAfterUpgrade(2).reopenAfterUpgrade(2),
		"from protocol 1 to 99":         newTestLog(genesis).reopenAfterUpgrade(99),
	} {
		requireError(t, verifyLog(log), ErrTampered, expectedText)
	}
}

func TestRoundThatTheUpgradeFailsNeedsNoInvestigation(t *testing.T) {
	genesis := newTestGenesis(4)
	genesis.parsed.Version = 1
	interrupted := newTestLog(genesis).sealRoster(0)
	interrupted.appendEntry(auditlog.Upgrade{Header: interrupted.newHeader(auditlog.TypeUpgrade), Protocol: 2})
	reopened := newTestLog(genesis).reopenAfterUpgrade(2).sealRoster(0)
	for log, expected := range map[*testLog]error{interrupted: nil, reopened: ErrTampered} {
		log.endRound(auditlog.OutcomeFailed).openRound().sealRoster()
		log.appendEntry(auditlog.RoundResult{
			Header: log.newHeader(auditlog.TypeRoundResult), Outcome: auditlog.OutcomePublished, Time: getTestHour(2),
			DropoutCount: log.getRosterSize(), IsModelApplied: true, NormBudget: 1,
		}).openRound()
		if _, err := Verify(t.Context(), genesis, log.writeDirectory(t)); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
}

package audit

import (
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

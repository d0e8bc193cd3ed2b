package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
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

func TestNewerProtocolIsNoVerdictUnlessItsEntryIsForged(t *testing.T) {
	genesis := newTestGenesis(4)
	// The second roster stands for an entry that only the newer rules allow.
	directory := newTestLog(genesis).reopenAfterUpgrade(99).sealRoster().sealRoster().writeDirectory(t)
	_, err := Verify(t.Context(), genesis, directory)
	if errors.Is(err, ErrTampered) {
		t.Fatalf("Verify returns %v, expected no verdict", err)
	}
	requireError(t, err, ErrNewerProtocol, "protocol 99")

	path := filepath.Join(directory, entriesFileName)
	entries, err := os.ReadFile(path)
	forged := bytes.Replace(entries, []byte(`"protocol":99`), []byte(`"protocol":98`), 1)
	err = errors.Join(err, os.WriteFile(path, forged, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	_, err = Verify(t.Context(), genesis, directory)
	requireError(t, err, ErrTampered, "but the checkpoint has")
}

package audit

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// exportGenesis returns the genesis file with the epochs of log.
func (log *testLog) exportGenesis() *Genesis {
	exported := *log.genesis.parsed
	for _, proof := range log.epochs {
		exported.Epochs = append(exported.Epochs, membership.EpochProof(proof))
	}
	return &Genesis{parsed: &exported}
}

// newBranchedLog returns a log in which the founders end their epoch otherwise than in newGovernedLog.
func newBranchedLog(genesis *Genesis) *testLog {
	log := newTestLog(genesis).publishRound(0).sealRoster(0).endRound(auditlog.OutcomePublished)
	log.appendEntry(auditlog.Decision{
		Header: log.newHeader(auditlog.TypeDecision), Outcome: auditlog.OutcomeApplied, Approvers: log.signers[:3],
	})
	return log.startEpoch(log.signers...).publishRound(0)
}

func TestSyncFromTheFoundersReportsTwoEpochChainsAsAFork(t *testing.T) {
	fixture := newSyncFixture(t)
	forged := newBranchedLog(fixture.genesis)
	fixture.serveLogs(forged, forged, forged, newGovernedLog(fixture.genesis))
	_, err := fixture.syncLog(t)
	requireError(t, err, ErrFork, "both checkpoints are in")
}

func TestSyncIgnoresCheckpointsOfAnEndedEpochAndStatesItsTrust(t *testing.T) {
	fixture := newSyncFixture(t)
	trueLog := newGovernedLog(fixture.genesis)
	forged := newTestLog(fixture.genesis).publishRound(3)
	fixture.serveLogs(forged, forged, forged, trueLog)
	first := fixture.requireSync(t, trueLog)
	if first.TrustedEpoch.Number != 1 || first.LatestEpoch.Number != 2 {
		t.Errorf("result is %+v, expected trusted epoch 1 and latest epoch 2", first)
	}

	forged = newBranchedLog(fixture.genesis)
	fixture.serveLogs(forged, forged, forged, trueLog)
	fixture.genesis = trueLog.exportGenesis()
	fixture.directory = t.TempDir()
	if actual := fixture.requireSync(t, trueLog).TrustedEpoch; actual != first.LatestEpoch {
		t.Errorf("trusted epoch is %+v, expected %+v", actual, first.LatestEpoch)
	}
}

func TestVerifyRefusesCopiesThatAnEndedEpochSigned(t *testing.T) {
	founding := newTestGenesis(8)
	exported := newGovernedLog(founding).exportGenesis()
	for expected, forged := range map[error]*testLog{
		ErrIncomplete: newTestLog(founding).publishRound(3), ErrTampered: newBranchedLog(founding),
	} {
		directory := forged.writeDirectory(t)
		_, err := Verify(t.Context(), founding, directory)
		requireSuccess(t, err)
		_, err = Verify(t.Context(), exported, directory)
		requireError(t, err, expected, "epoch")
	}
}

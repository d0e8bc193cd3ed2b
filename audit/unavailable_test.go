package audit

import "testing"

func TestSyncSaysThatNoValidatorHasTheWholeLog(t *testing.T) {
	fixture := newSyncFixture(t)
	for _, validator := range fixture.validators {
		validator.missingEntryCount.Store(45000)
	}
	_, err := fixture.syncLog(t)
	for index := range fixture.validators {
		requireError(t, err, nil, getHospitalName(index)+": it lacks 45000 entries of the log")
	}
}

// A light gateway refuses while most validators have yet to certify the checkpoint that it has just passed on.
func TestSyncRepeatsABrieflyRefusedDownload(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newTestLog(fixture.genesis).publishRound(0)
	fixture.serveLogs(log)
	fixture.validators[0].refusedPageCount.Store(2)
	fixture.requireSync(t, log)
}

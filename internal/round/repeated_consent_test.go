package round_test

import (
	"testing"
	"time"
)

// countRoundsOfAbsentStudy returns the rounds in 10 minutes of a study whose workstations never check in. With
// repeatsConsent, a participant signs its unchanged consent again in each round of another study.
func countRoundsOfAbsentStudy(t *testing.T, repeatsConsent bool) (roundCount int) {
	const absentID = 1
	ledger := newLungLedger(t, newExactSettings())
	ledger.startStudy(newStudyChange("twin", lungHospitals, newExactSettings()))
	for end := ledger.unixMillis + (10 * time.Minute).Milliseconds(); ledger.unixMillis < end; {
		if repeatsConsent && ledger.Study.GetID() != absentID {
			ledger.joinStudy(absentID, lungHospitals[0])
		}
		roundCount += countRounds(ledger.runRounds(time.Millisecond, absentID), absentID)
	}
	return roundCount
}

func TestRepeatedConsentDoesNotEndABackoff(t *testing.T) {
	// Backoffs of 30 s and 2 minutes fit into the 10 minutes, and the next one of 8 minutes does not.
	const expected = 3
	requireEqual(t, "the rounds without a repeated consent", countRoundsOfAbsentStudy(t, false), expected)
	requireEqual(t, "the rounds with repeated consents", countRoundsOfAbsentStudy(t, true), expected)
}

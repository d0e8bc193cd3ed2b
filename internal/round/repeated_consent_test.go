package round_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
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
	knownissue.ExpectFailure(t, "a consent's signature changes the task's digest", func() error {
		if actual := countRoundsOfAbsentStudy(t, true); actual > expected {
			return fmt.Errorf("the absent study has had %d rounds, expected %d", actual, expected)
		}
		return nil
	})
}

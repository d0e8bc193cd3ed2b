package statistics

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/memorystore"
)

func TestStoredHistoryIsBoundedAndNeverSpansAGap(t *testing.T) {
	records := memorystore.New()
	history := LoadHistory(records)
	for roundNumber := uint64(1); roundNumber <= 200; roundNumber++ {
		if roundNumber != 190 {
			history.addParticipation(Participation{Round: roundNumber})
		}
		history.SetCurrentRound(roundNumber+1, nil)
	}
	history = LoadHistory(records)
	if actual := len(history.participations); actual != HistoryRoundCount-1 {
		t.Errorf("%d rounds are stored, expected %d", actual, HistoryRoundCount-1)
	}
	history.SetCurrentRound(203, nil)
	if actual := history.ListParticipations(); len(actual) != 10 || actual[0].Round != 191 {
		t.Errorf("participations are %+v, expected rounds 191 to 200", actual)
	}
}

func TestHistoryKeepsTheLatestPublishedRoundsOfASlowStudy(t *testing.T) {
	records := memorystore.New()
	history := LoadHistory(records)
	isEnded := func(id membership.StudyID) bool { return id == 2 }
	for roundNumber := uint64(1); roundNumber <= 400; roundNumber++ {
		ended := Participation{Round: roundNumber, Outcome: auditlog.OutcomePublished}
		if roundNumber <= 20 {
			ended.Study = membership.StudyID(1 + roundNumber%2)
		}
		history.addParticipation(ended)
		history.SetCurrentRound(roundNumber+1, isEnded)
	}
	history = LoadHistory(records)
	history.SetCurrentRound(401, isEnded)
	actual := history.ListEarlierParticipations()
	if len(actual) != StudyRoundCount || actual[0].Round != 6 || actual[StudyRoundCount-1].Round != 20 {
		t.Errorf("participations are %+v, expected the even rounds from 6 to 20", actual)
	}
}

package statistics

import (
	"testing"

	"tavora.example/fedledger/internal/testing/memorystore"
)

func TestStoredHistoryIsBoundedAndNeverSpansAGap(t *testing.T) {
	records := memorystore.New()
	history := LoadHistory(records)
	for roundNumber := uint64(1); roundNumber <= 200; roundNumber++ {
		if roundNumber != 190 {
			history.addParticipation(Participation{Round: roundNumber})
		}
		history.SetCurrentRound(roundNumber + 1)
	}
	history = LoadHistory(records)
	if actual := len(history.participations); actual != HistoryRoundCount-1 {
		t.Errorf("%d rounds are stored, expected %d", actual, HistoryRoundCount-1)
	}
	history.SetCurrentRound(203)
	if actual := history.ListParticipations(); len(actual) != 10 || actual[0].Round != 191 {
		t.Errorf("participations are %+v, expected rounds 191 to 200", actual)
	}
}

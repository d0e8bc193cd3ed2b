package light

import (
	"errors"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
)

// roundLog implements core.LogReader with only the opening and the result of each of the latest rounds.
type roundLog map[uint64][][]byte

func (log roundLog) addEntry(roundNumber uint64, proof *auditlog.Proof) {
	log[roundNumber] = append(slices.Clip(log[roundNumber]), []byte(proof.Entry))
	maps.DeleteFunc(log, func(held uint64, _ [][]byte) bool { return held+statistics.HistoryRoundCount < roundNumber })
}

// ListRound implements core.LogReader.
func (log roundLog) ListRound(roundNumber uint64) (start int64, entries [][]byte) {
	return 0, log[roundNumber]
}

// Prove implements core.LogReader.
func (roundLog) Prove(int64, string) (*auditlog.Proof, error) { return nil, errors.ErrUnsupported }

// CountMissing implements core.LogReader. A light gateway fetches no log.
func (roundLog) CountMissing() int64 { return 0 }

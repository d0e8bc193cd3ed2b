package light

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
)

// roundLog implements core.LogReader with only the result of each round that a studyMonitor holds.
type roundLog map[uint64]monitoredResult

// ListRound implements core.LogReader.
func (log roundLog) ListRound(roundNumber uint64) (start int64, entries [][]byte) {
	if result, isKnown := log[roundNumber]; isKnown {
		entries = [][]byte{result.entry}
	}
	return 0, entries
}

// Prove implements core.LogReader.
func (roundLog) Prove(int64, string) (*auditlog.Proof, error) { return nil, errors.ErrUnsupported }

// CountMissing implements core.LogReader. A light gateway fetches no log.
func (roundLog) CountMissing() int64 { return 0 }

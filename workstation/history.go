package workstation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/wire"
)

// ErrRepeatedUpdate reports an update that an earlier round has summed, or may have, for the same model. Two sums
// over the same updates that differ by one member would expose that member's update.
var ErrRepeatedUpdate = errors.New("the update repeats an earlier one for the same model")

const (
	historyVersion = 2
	// resolveTimeout bounds the questions about earlier rounds. An unanswered one only keeps a repeat refused.
	resolveTimeout = 10 * time.Second
)

// historyRecord stands for an update from when it is masked until it is known not to be in any aggregate.
type historyRecord struct {
	Round    uint64      `json:"round"`
	Model    wire.Digest `json:"model_digest"`
	Content  wire.Digest `json:"content_digest"`
	IsSummed bool        `json:"summed"`
}

type historyFile struct {
	Version int             `json:"version"`
	Records []historyRecord `json:"records"`
}

// history holds the records of the latest model. It has more than one only if a round left the model unchanged.
type history struct {
	save    func([]byte) error
	mutex   sync.Mutex
	records []historyRecord
}

func newHistory(data []byte, save func([]byte) error) (*history, error) {
	file := historyFile{}
	if len(data) > 0 {
		if err := json.Unmarshal(data, &file); err != nil {
			return nil, fmt.Errorf("parse Config.History: %w", err)
		}
		if file.Version != historyVersion {
			return nil, fmt.Errorf("the version of Config.History is %d, expected %d", file.Version, historyVersion)
		}
	}
	return &history{save: save, records: file.Records}, nil
}

// addRecord saves record, or refuses it as a repeat.
func (history *history) addRecord(record historyRecord) error {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	var records []historyRecord
	for _, earlier := range history.records {
		if earlier.Model != record.Model {
			continue
		}
		if earlier.Content == record.Content {
			return fmt.Errorf("%w: round %d has summed it, or may have; train with a new random seed",
				ErrRepeatedUpdate, earlier.Round)
		}
		records = append(records, earlier)
	}
	records = append(records, record)
	if history.save != nil {
		data, err := json.Marshal(historyFile{historyVersion, records})
		if err == nil {
			err = history.save(data)
		}
		if err != nil {
			return fmt.Errorf("save the update history: %w", err)
		}
	}
	history.records = records
	return nil
}

// listUnresolvedRounds returns the rounds before that of opening that may or may not have summed an update of its
// model.
func (history *history) listUnresolvedRounds(opening *submission.Opening) []uint64 {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	var rounds []uint64
	for _, record := range history.records {
		if record.Model == opening.Model && record.Round < opening.Domain.Round && !record.IsSummed {
			rounds = append(rounds, record.Round)
		}
	}
	return rounds
}

// resolveRound notes whether round summed the update. It saves nothing, since the ledger can be asked again.
func (history *history) resolveRound(round uint64, isSummed bool) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	switch position := slices.IndexFunc(history.records, func(record historyRecord) bool {
		return record.Round == round
	}); {
	case position < 0:
	case isSummed:
		history.records[position].IsSummed = true
	default:
		history.records = slices.Delete(history.records, position, position+1)
	}
}

// resolveHistory allows again the updates for the model of opening whose rounds aborted or did not credit them.
func (client *Client) resolveHistory(ctx context.Context, opening *submission.Opening) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	for _, round := range client.history.listUnresolvedRounds(opening) {
		result, err := client.WaitForResult(ctx, round)
		if err != nil {
			continue
		}
		if result.IsAborted() {
			client.history.resolveRound(round, false)
			continue
		}
		_, err = client.GetReceipt(ctx, round)
		if outcome := GetOutcome(err); outcome == OutcomeFinalized || outcome == OutcomeLate {
			client.history.resolveRound(round, outcome == OutcomeFinalized)
		}
	}
}

package artifact

import (
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const historyBlobName = "step-history-v1/studies"

// historyFile stores the step history of each study whose model is rounds behind. After a restart, the stored pieces of
// an earlier model then still lead to the current one.
type historyFile struct {
	cache *Cache
	// loaded holds the histories of the last process that no Update has used yet.
	loaded []savedHistory
	// savedRounds holds the last round of each history in the blob. It is outdated if isStale.
	savedRounds        []uint64
	isStale, isWriting bool
}

type savedHistory struct {
	_           struct{} `cbor:",toarray"`
	Study       membership.StudyID
	Steps       []protocol.ModelStep
	MissedCount int
}

func loadHistoryFile(cache *Cache) *historyFile {
	file := &historyFile{cache: cache}
	if data, isFound := cache.store.ReadBlob(historyBlobName); isFound {
		// Without the histories, a download only starts again.
		if loaded, err := wire.Decode[[]savedHistory](data); err == nil {
			file.loaded = *loaded
		}
	}
	return file
}

// takeHistory returns the loaded history of study once, and otherwise nil.
func (file *historyFile) takeHistory(study membership.StudyID) *stepHistory {
	index := slices.IndexFunc(file.loaded, func(saved savedHistory) bool { return saved.Study == study })
	if index < 0 {
		return nil
	}
	saved := file.loaded[index]
	file.loaded = slices.Delete(file.loaded, index, index+1)
	file.isStale = true
	return &stepHistory{steps: saved.Steps, missedCount: saved.MissedCount}
}

// saveHistories writes nothing while each model arrives within its round. It has one worker at a time.
func (file *historyFile) saveHistories(lineages []Lineage, histories map[membership.StudyID]*stepHistory) {
	var saved []savedHistory
	var rounds []uint64
	for _, lineage := range lineages {
		if history := histories[lineage.Study]; history.missedCount > 0 {
			steps := history.steps
			saved = append(saved, savedHistory{Study: lineage.Study, Steps: steps, MissedCount: history.missedCount})
			rounds = append(rounds, steps[len(steps)-1].Encoding.Round)
		}
	}
	if file.isWriting || !file.isStale && slices.Equal(rounds, file.savedRounds) {
		return
	}
	file.savedRounds = rounds
	file.isStale = false
	file.isWriting = true
	file.cache.host.Go(func() func() {
		if len(saved) == 0 {
			file.cache.store.DeleteBlob(historyBlobName)
		} else {
			file.cache.store.WriteBlob(historyBlobName, wire.Encode(saved))
		}
		return func() { file.isWriting = false }
	})
}

package catchup

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// excerptSizeBytes is the size that a request for entries is timed for.
const excerptSizeBytes = 2 << 20

// EntriesRequest is the header of wire.KindEntriesRequest. The header of wire.KindEntries is a logstore.Excerpt.
type EntriesRequest struct{ Start, TreeSize int64 }

// listEntryItems lists what closes the gap that a snapshot left in the log.
func (service *Service) listEntryItems() []transfer.Item {
	state, start := service.GetState(), service.Log.GetCompleteSize()
	if start >= state.GetOpeningIndex() {
		return nil
	}
	// The head stays the same until the log reaches it, so that a late answer still verifies.
	if start >= service.backfillHead.Size {
		service.backfillHead = auditlog.Head{
			Size: state.Snapshot.Frontier.Size, Root: state.Snapshot.Frontier.GetRoot(),
		}
	}
	start = service.Log.FindBackfillStart(service.backfillHead.Size)
	request := wire.NewMessage(wire.KindEntriesRequest, EntriesRequest{start, service.backfillHead.Size})
	return []transfer.Item{service.newItem(&service.entries, start, request, excerptSizeBytes, service.isCurrent)}
}

// serveEntries sends an excerpt of the log.
func (service *Service) serveEntries(from identity.PublicKey, message wire.Message, request *EntriesRequest) {
	service.serveFromWorker(from, message, func() *wire.Message {
		excerpt, err := service.Log.ReadExcerpt(request.Start, request.TreeSize)
		if err != nil {
			return nil
		}
		return new(wire.NewMessage(wire.KindEntries, excerpt))
	})
}

// handleEntries stores an excerpt that is consistent with the local state.
func (service *Service) handleEntries(from identity.PublicKey, excerpt *logstore.Excerpt) {
	// An excerpt may overlap the stored entries, or a faulty validator could invalidate each honest answer by sending
	// its first entry.
	head := service.backfillHead
	size := service.Log.FindBackfillStart(head.Size)
	if excerpt.Start > size || excerpt.Start+int64(len(excerpt.Entries)) <= size || size >= head.Size {
		return
	}
	service.checkAnswer(&service.entries, from, size, func() (func(), error) {
		err := service.Log.BackfillEntries(excerpt, head)
		if err != nil {
			return nil, err
		}
		// A faulty validator could otherwise keep its turn by serving one entry at a time.
		return func() { service.entries.cursor++ }, nil
	})
}

package light

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/protocol"
)

// maxReceiptSearchCount answers with the checkpoint of 60 validators have about the size of one page of the log.
const maxReceiptSearchCount = 16

// selectReceiptSearches returns the lookups of ended rounds' receipts that may ask a validator in this update. The
// newest come first, because a client repeats its request within the timeout of its proof of absence. Those that have
// already asked come last and take turns, so one that is never answered blocks no other.
func (reader *reader) selectReceiptSearches() (selected []*lookup) {
	freeCount := maxReceiptSearchCount
	for _, needed := range reader.needed {
		switch {
		case needed.answer != nil || needed.Request.Operation != protocol.GetReceipt:
		case reader.fetcher.IsAwaiting(needed.id) || len(needed.isChecking) > 0:
			freeCount--
		default:
			selected = append(selected, needed)
		}
	}
	slices.SortStableFunc(selected, func(left, right *lookup) int {
		return cmp.Or(left.awaitedAt.Compare(right.awaitedAt), right.queuedAt.Compare(left.queuedAt))
	})
	return selected[:min(len(selected), max(freeCount, 0))]
}

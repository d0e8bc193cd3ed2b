package peers

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// ClosureRecord states that a validator has synced the digest of a round's roster and credited set, and will state no
// other for that round.
type ClosureRecord struct {
	_      struct{} `cbor:",toarray"`
	Digest wire.Digest
	// IsAfterLoss states that the validator has lost data in the round, and so may have stated another digest before.
	IsAfterLoss bool
}

// CountClosureRecords returns how many validators of committee have stated the digest of own, which is the record of
// this process, and how many of those have done so after a loss.
func (table *Table) CountClosureRecords(
	committee *identity.Committee, own *ClosureRecord,
) (recordCount, afterLossCount int) {
	for _, key := range committee.Keys {
		stated := table.records[key].closure
		if key == table.self {
			stated = own
		}
		if stated == nil || stated.Digest != own.Digest {
			continue
		}
		recordCount++
		if stated.IsAfterLoss {
			afterLossCount++
		}
	}
	return recordCount, afterLossCount
}

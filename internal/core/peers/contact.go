package peers

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
)

// ListContactTimes returns for each validator of committee when it last stated that it hears this process. That of
// this process is now.
func (table *Table) ListContactTimes(committee *identity.Committee, now time.Time) []time.Time {
	times := make([]time.Time, len(committee.Keys))
	for index, key := range committee.Keys {
		times[index] = table.records[key].echoedAt
	}
	if index := slices.Index(committee.Keys, table.self); index >= 0 {
		times[index] = now
	}
	return times
}

// GetSelf returns the key of this process.
func (table *Table) GetSelf() identity.PublicKey { return table.self }

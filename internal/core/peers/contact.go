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

// IsAnyConnected reports whether one of keys other than that of this process is connected.
func (table *Table) IsAnyConnected(keys []identity.PublicKey) bool {
	now := table.host.Now()
	return slices.ContainsFunc(keys, func(key identity.PublicKey) bool {
		return key != table.self && table.IsConnectedAt(key, now)
	})
}

package peers

import "tavora.example/fedledger/internal/identity"

// RecordRejection notes that peer, which is authenticated, has refused a dial for this process's key.
func (table *Table) RecordRejection(peer identity.PublicKey) {
	updated := table.records[peer]
	updated.rejectedAt = table.host.Now()
	table.records[peer] = updated
}

// IsKeyRejected reports whether f+1 validators, and so an honest one, have refused a dial within ContactTimeout.
func (table *Table) IsKeyRejected(committee *identity.Committee) bool {
	count := 0
	for _, key := range committee.Keys {
		if table.host.Now().Sub(table.records[key].rejectedAt) < table.GetContactTimeout() {
			count++
		}
	}
	return count >= committee.GetThreshold()
}

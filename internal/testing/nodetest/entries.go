package nodetest

import (
	"encoding/json"
	"math"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// ListEntries returns the entries of entryType in the log of validator.
func ListEntries[T any](validator *Validator, entryType string) (entries []T) {
	response := validator.Call(validator.Key, protocol.Request{Operation: protocol.GetEntries, End: math.MaxInt64})
	for _, line := range response.Entries {
		var header auditlog.Header
		validator.cluster.RequireNoError(json.Unmarshal(line, &header))
		if header.Type == entryType {
			entries = append(entries, *new(T))
			validator.cluster.RequireNoError(json.Unmarshal(line, &entries[len(entries)-1]))
		}
	}
	return entries
}

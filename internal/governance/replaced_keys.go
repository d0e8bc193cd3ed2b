package governance

import (
	"bytes"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
)

const (
	// keyPrefixBytes suffices because a hospital's keys are compared only with its own.
	keyPrefixBytes = 8
	// replacedKeysPerName bounds the state by the number of names that a hospital has enrolled.
	replacedKeysPerName = 8
)

// ReplacedKeys holds the workstation keys that one hospital's enrollments have overwritten since protocol 4.
type ReplacedKeys struct {
	// Prefixes concatenates the first keyPrefixBytes of each key, oldest first.
	Prefixes []byte
	// IsTruncated reports that only the log has the oldest keys.
	IsTruncated bool `cbor:",omitempty"`
}

// ContainsKey reports whether Prefixes has the prefix of key.
func (keys ReplacedKeys) ContainsKey(key identity.PublicKey) bool {
	for prefix := range slices.Chunk(keys.Prefixes, keyPrefixBytes) {
		if bytes.HasPrefix(key[:], prefix) {
			return true
		}
	}
	return false
}

// GetReplacedKeys returns the keys that the enrollments of hospital have overwritten. The caller must not modify them.
func (executor *Executor) GetReplacedKeys(hospital string) ReplacedKeys {
	return executor.state.ReplacedKeys[hospital]
}

// recordReplacedKeys precedes the commit of edited, the result of an action of hospital.
func (executor *Executor) recordReplacedKeys(hospital string, edited *excerpt) {
	var prefixes []byte
	for position, id := range edited.workstationIDs {
		if key := executor.draft.members.Workstations[id].Key; key != edited.Workstations[position].Key {
			prefixes = append(prefixes, key[:keyPrefixBytes]...)
		}
	}
	if len(prefixes) == 0 || executor.isProtocol3 {
		return
	}
	keys := executor.state.ReplacedKeys[hospital]
	keys.Prefixes = slices.Concat(keys.Prefixes, prefixes)
	maxBytes := len(executor.draft.idsByHospital[hospital]) * replacedKeysPerName * keyPrefixBytes
	if len(keys.Prefixes) > maxBytes {
		keys = ReplacedKeys{Prefixes: keys.Prefixes[len(keys.Prefixes)-maxBytes:], IsTruncated: true}
	}
	// The round's snapshot shares the previous map.
	keysByHospital := map[string]ReplacedKeys{}
	maps.Copy(keysByHospital, executor.state.ReplacedKeys)
	keysByHospital[hospital] = keys
	executor.state.ReplacedKeys = keysByHospital
}

package logstore

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog/segment"
)

// NewReplacementCheck returns a function that reports whether this log makes a record of an earlier store redundant:
// an entry that it holds byte for byte, or a hash that follows from entries. It is fast for ascending keys.
func (log *Log) NewReplacementCheck() func(key, value []byte) bool {
	var start int64
	var entries [][]byte
	return func(key, value []byte) bool {
		if hashIndex, isHash := parseKey(key, hashTable); isHash {
			return hashIndex < tlog.StoredHashIndex(0, log.GetCompleteSize())
		}
		index, isEntry := parseKey(key, entryTable)
		if !isEntry {
			return false
		}
		if index < start || index >= start+int64(len(entries)) {
			start = index
			entries = log.ReadEntries(index, (index/segment.TileEntryCount+1)*segment.TileEntryCount)
		}
		return len(entries) > 0 && bytes.Equal(entries[index-start], value)
	}
}

func parseKey(key []byte, table string) (number int64, isInTable bool) {
	suffix, isInTable := bytes.CutPrefix(key, []byte(table+"/"))
	if !isInTable || len(suffix) != 8 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(suffix)), true
}

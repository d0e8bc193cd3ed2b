package audit

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
)

// cacheVersion must increase when the rules or the stored types change within one protocol version.
const cacheVersion = 5

// earlierCacheVersions lists those of the releases, latest first. Their values lack part of what the current rules
// track, so they are used only in place of archived segments (see markInherited).
var earlierCacheVersions = []string{"audit-5.3", "audit-4.1", "audit-3.1"}

// cache holds values that follow from a verified prefix of a log, by the root of that prefix. It belongs to the user
// and is outside the copy, so that whoever supplies a copy cannot supply the verdict on it. Each value can be computed
// again from the segments, so a failure to store or read one is no error. The zero value stores nothing.
type cache struct {
	directory string
	// earlierDirectories are only read.
	earlierDirectories []string
}

func newCache(ledger wire.Digest, kind string) cache {
	userDirectory, err := os.UserCacheDir()
	if err != nil {
		return cache{}
	}
	version := fmt.Sprintf("audit-%d.%d", wire.Version, cacheVersion)
	var directories []string
	for _, name := range append([]string{version}, earlierCacheVersions...) {
		directories = append(directories, filepath.Join(userDirectory, "fedledger", name, ledger.String(), kind))
	}
	return cache{directories[0], directories[1:]}
}

func formatCacheName(frontier auditlog.Frontier) string {
	return fmt.Sprintf("%012d-%v", frontier.Size, frontier.GetRoot())
}

// addChecksum covers name too, so that no file counts under another one.
func addChecksum(name string, encoded []byte) []byte {
	checksum := wire.HashBytes(slices.Concat([]byte(name), encoded))
	return slices.Concat(checksum[:], encoded)
}

// prepareStore encodes value now, and returns the function that stores it once the prefix is verified.
func (cache cache) prepareStore(frontier auditlog.Frontier, value any) (storeValue func()) {
	var encoded bytes.Buffer
	if cache.directory == "" || gob.NewEncoder(&encoded).Encode(value) != nil {
		return func() {}
	}
	return func() {
		name := formatCacheName(frontier)
		_ = durable.CreateDirectory(cache.directory, 0o700)
		_ = durable.ReplaceFile(filepath.Join(cache.directory, name), addChecksum(name, encoded.Bytes()), 0o600)
	}
}

// loadValue also reports whether an earlier version has stored the value.
func (cache cache) loadValue(frontier auditlog.Frontier, value any) (isFound, isEarlier bool) {
	if cache.directory == "" {
		return false, false
	}
	name := formatCacheName(frontier)
	for _, directory := range append([]string{cache.directory}, cache.earlierDirectories...) {
		content, _ := os.ReadFile(filepath.Join(directory, name)) // An unreadable file fails the comparison.
		encoded := content[min(len(wire.Digest{}), len(content)):]
		if bytes.Equal(content, addChecksum(name, encoded)) {
			return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value) == nil, directory != cache.directory
		}
	}
	return false, false
}

// storeMark records name, which need not follow from a prefix.
func (cache cache) storeMark(name string) {
	if cache.directory != "" && durable.CreateDirectory(cache.directory, 0o700) == nil {
		_ = durable.ReplaceFile(filepath.Join(cache.directory, name), nil, 0o600)
	}
}

func (cache cache) hasMark(name string) bool {
	_, err := os.Stat(filepath.Join(cache.directory, name))
	return cache.directory != "" && err == nil
}

// deleteOldValues keeps the values of the keptCount longest prefixes.
func (cache cache) deleteOldValues(keptCount int) {
	if cache.directory == "" {
		return
	}
	names, _ := fs.Glob(os.DirFS(cache.directory), "[0-9]*") // The pattern is valid.
	for _, name := range names[:max(len(names)-keptCount, 0)] {
		_ = os.Remove(filepath.Join(cache.directory, name))
	}
}

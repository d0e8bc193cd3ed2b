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
const cacheVersion = 3

// compatibleCacheVersions lists, by version, the earlier ones whose values it reads, so that an upgrade needs no
// archived segment. A version belongs here only if each prefix that it has cached is valid under the current rules and
// gives the same value. Neither cached a prefix with an upgrade to a later protocol, nor 3.1 an open investigation.
var compatibleCacheVersions = map[string][]string{"audit-6.3": {"audit-5.3", "audit-4.1", "audit-3.1"}}

// cache holds values that follow from a verified prefix of a log, by the root of that prefix. It belongs to the user
// and is outside the copy, so that whoever supplies a copy cannot supply the verdict on it. Each value can be computed
// again from the segments, so a failure to store or read one is no error. The zero value stores nothing.
type cache struct {
	directory string
	// compatibleDirectories are only read.
	compatibleDirectories []string
}

func newCache(ledger wire.Digest, kind string) cache {
	userDirectory, err := os.UserCacheDir()
	if err != nil {
		return cache{}
	}
	version := fmt.Sprintf("audit-%d.%d", wire.Version, cacheVersion)
	var directories []string
	for _, name := range append([]string{version}, compatibleCacheVersions[version]...) {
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

func (cache cache) loadValue(frontier auditlog.Frontier, value any) (isFound bool) {
	if cache.directory == "" {
		return false
	}
	name := formatCacheName(frontier)
	for _, directory := range append([]string{cache.directory}, cache.compatibleDirectories...) {
		content, _ := os.ReadFile(filepath.Join(directory, name)) // An unreadable file fails the comparison.
		encoded := content[min(len(wire.Digest{}), len(content)):]
		if bytes.Equal(content, addChecksum(name, encoded)) {
			return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value) == nil
		}
	}
	return false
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

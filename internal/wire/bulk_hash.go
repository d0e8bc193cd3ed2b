package wire

import (
	"slices"

	"lukechampine.com/blake3"
)

// maxSerialWriteSize is the largest write that the library hashes without starting goroutines, which double its CPU
// time.
const maxSerialWriteSize = 64 << 10

// BulkHasher hashes updates and shards with keyed BLAKE3, which is several times as fast as SHA-256.
type BulkHasher struct{ hasher *blake3.Hasher }

// NewBulkHasher returns a hasher whose key is domain.Hash(purpose).
func (domain Domain) NewBulkHasher(purpose string) BulkHasher {
	key := domain.Hash(purpose)
	return BulkHasher{blake3.New(len(Digest{}), key[:])}
}

// Write implements io.Writer and never fails.
func (bulk BulkHasher) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, maxSerialWriteSize) {
		requireValue(bulk.hasher.Write(part))
	}
	return len(data), nil
}

// GetDigest returns the hash of the bytes written so far.
func (bulk BulkHasher) GetDigest() Digest { return Digest(bulk.hasher.Sum(nil)) }

// HashBulk returns the hash that a BulkHasher gives for data.
func (domain Domain) HashBulk(purpose string, data []byte) Digest {
	hasher := domain.NewBulkHasher(purpose)
	requireValue(hasher.Write(data))
	return hasher.GetDigest()
}

// Package store holds a validator's durable state: ordered records for small values, blobs for large ones, and the
// immutable segments of the log.
package store

import (
	"encoding/binary"
	"fmt"
)

// Store is safe for concurrent use. No caller can continue after a full, failed or corrupt disk, so its methods
// panic with a *Failure in that case; the host recovers it and stops the validator before anything else is sent.
type Store interface {
	// Get returns a copy of the record at key. Get and Scan may see a batch whose WriteSynced has not yet returned.
	Get(key []byte) (value []byte, isFound bool)
	// Scan visits the records in [start, end) in order until visit returns false. visit may keep its arguments.
	Scan(start, end []byte, visit func(key, value []byte) bool)
	// Write applies batch atomically. A crash may lose it, and then loses all later batches too.
	Write(batch *Batch)
	// WriteSynced applies batch atomically. On return it and all earlier batches survive a power loss.
	WriteSynced(batch *Batch)
	// CompactRange frees the space of the deleted records in [start, end).
	CompactRange(start, end []byte)

	// WriteBlob stores the concatenation of parts as name, a relative slash-separated path. On return it
	// survives a power loss. A crash before that leaves the previous blob or none.
	WriteBlob(name string, parts ...[]byte)
	// ReadBlob returns the 4-byte-aligned content of name. A blob that fails its checksum is deleted and
	// reported as absent, because peers can replace every blob.
	ReadBlob(name string) (data []byte, isFound bool)
	// ReadBlobRange fills buffer from offset on, as far as name exists and is readable. It verifies no checksum.
	ReadBlobRange(name string, buffer []byte, offset int) (byteCount int)
	// ListBlobs returns the sorted names, without the directory, of the blobs directly in directory.
	ListBlobs(directory string) []string
	// DeleteBlob removes name if it exists. A crash may undo it.
	DeleteBlob(name string)

	// WriteSegment is WriteBlob for a segment of the log, which has its own checksums.
	WriteSegment(name string, content []byte)
	// ReadSegment fills buffer from offset on, as far as name exists and is readable.
	ReadSegment(name string, buffer []byte, offset int64) (byteCount int)
	// ListSegments returns the sorted names of the segments.
	ListSegments() []string
	// DeleteSegment removes name if it exists. A crash may undo it.
	DeleteSegment(name string)
}

// Failure is the panic value of a Store whose disk is full, failed or corrupt.
type Failure struct {
	Operation string
	Cause     error
}

func (failure *Failure) Error() string {
	return fmt.Sprintf("storage failure: %s: %v", failure.Operation, failure.Cause)
}

func (failure *Failure) Unwrap() error { return failure.Cause }

// Batch is a list of changes to records. The zero value is empty.
type Batch struct{ operations []Operation }

// Operation sets Key to Value, or deletes [Key, End) if End is not nil.
type Operation struct{ Key, Value, End []byte }

// ListOperations returns the changes in order. The caller must not modify them.
func (batch *Batch) ListOperations() []Operation { return batch.operations }

// Set stores value at key. The caller must not modify either afterwards.
func (batch *Batch) Set(key, value []byte) *Batch {
	batch.operations = append(batch.operations, Operation{Key: key, Value: value})
	return batch
}

// DeleteRange removes the records in [start, end).
func (batch *Batch) DeleteRange(start, end []byte) *Batch {
	batch.operations = append(batch.operations, Operation{Key: start, End: end})
	return batch
}

// NewKey returns table, a slash, and numbers in big-endian form, so that keys sort by number.
// Each package names its tables after itself.
func NewKey(table string, numbers ...uint64) []byte {
	key := append([]byte(table), '/')
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

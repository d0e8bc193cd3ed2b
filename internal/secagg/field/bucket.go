package field

// BucketLength elements fill one cache line.
const BucketLength = 16

// Bucket is a short vector.
type Bucket [BucketLength]uint32

// BucketTable has a Bucket for each uint8, so an index needs no bounds check.
type BucketTable [256]Bucket

// AddToBuckets adds addends[i] to buckets[indexes[i]], for each i.
func AddToBuckets(buckets *BucketTable, indexes []uint8, addends []Bucket) {
	requireLength(len(indexes), len(addends))
	selected.addToBuckets(buckets, indexes, addends)
}

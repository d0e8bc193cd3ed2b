package field

import (
	"testing"

	"pgregory.net/rapid"
)

func TestBucketKernelsMatchReference(t *testing.T) {
	runKernels(t, func(t *testing.T, kernel kernel) {
		rapid.Check(t, func(t *rapid.T) {
			indexes := rapid.SliceOf(rapid.SampledFrom([]uint8{0, 1, 255})).Draw(t, "indexes")
			var addends []Bucket
			var actual, expected BucketTable
			for _, index := range indexes {
				addend := Bucket(drawVector(t, BucketLength))
				addends = append(addends, addend)
				for lane, element := range addend {
					expected[index][lane] = reduceReference(int64(expected[index][lane]) + int64(element))
				}
			}
			kernel.addToBuckets(&actual, indexes, addends)
			requireEqual(t, "buckets", actual, expected)
		})
	})
}

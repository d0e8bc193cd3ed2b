//go:build !(goexperiment.simd && amd64)

package scenario

func fillSequence(destination []int32, word, step uint32, droppedBits uint8) {
	fillSequencePortable(destination, word, step, droppedBits)
}

package model

import (
	"slices"
	"sync"
)

// minBlockRowCount is the number of rows for which a block leaves room, so that a column has a scale of its own.
const minBlockRowCount = 64

// block is a rectangle of at most chunkLength elements of one tensor. The tensor starts at updateOffset in an update.
type block struct {
	tensorIndex, updateOffset int
	// start is the index of the first element in the tensor, and rowLength the distance between the starts of two rows.
	start, rowLength      int
	rowCount, columnCount int
}

// getRowLength returns the number of elements for each index of the first dimension that exceeds 1. A row is thus a
// filter of a convolution. A tensor with at most one such dimension is a single row.
func (spec TensorSpec) getRowLength() int {
	count := spec.CountElements()
	for _, dimension := range spec.Shape {
		if dimension > 1 && dimension < count {
			return count / dimension
		}
	}
	return count
}

// listBlocks divides all coordinates of an update.
func (manifest *Manifest) listBlocks() []block {
	var blocks []block
	updateOffset := 0
	for index, spec := range manifest.Tensors {
		if !spec.isEncoded() || spec.CountElements() == 0 {
			continue
		}
		rowLength := spec.getRowLength()
		rowCount := spec.CountElements() / rowLength
		width := min(rowLength, chunkLength/min(rowCount, minBlockRowCount))
		height := chunkLength / width
		for row := 0; row < rowCount; row += height {
			for column := 0; column < rowLength; column += width {
				blocks = append(blocks, block{
					tensorIndex: index, updateOffset: updateOffset, start: row*rowLength + column, rowLength: rowLength,
					rowCount: min(height, rowCount-row), columnCount: min(width, rowLength-column),
				})
			}
		}
		updateOffset += spec.CountElements()
	}
	return blocks
}

// blockBuffer holds the elements of a block, row by row.
type blockBuffer struct {
	block
	differences, trained, deviations []float64
	// floorVariances is the part of each squared deviation that is the floor.
	floorVariances []float64
	// offsets is the part of the noise that gives decoys their direction or is common to lines, or is empty.
	offsets []float64
	// commonVariances is the part of each squared deviation that drawCommonNoise has drawn, or is empty.
	commonVariances []float64
	// sumFactors is set by computeSumFactors.
	sumFactors    []float64
	isInactive    []bool
	integers      []int32
	rows, columns []lineSummary
	// residuals is the storage of markBackground.
	residuals []float64
}

var blockBufferPool = sync.Pool{New: func() any { return new(blockBuffer) }}

// visitBlock calls visit with the differences and trained values of block. The buffer is valid only during the call.
func (tensor *tensorUpdate) visitBlock(block block, visit func(buffer *blockBuffer)) {
	buffer, _ := blockBufferPool.Get().(*blockBuffer)
	defer blockBufferPool.Put(buffer)
	buffer.block = block
	count := block.rowCount * block.columnCount
	buffer.differences = resizeSlice(buffer.differences, count)
	buffer.trained = resizeSlice(buffer.trained, count)
	for row := range block.rowCount {
		tensor.loadDifferences(getRow(block, buffer.differences, row), getRow(block, buffer.trained, row),
			block.start+row*block.rowLength)
	}
	visit(buffer)
}

// extendOffsets gives each element the offset 0 if there are none yet.
func (buffer *blockBuffer) extendOffsets() {
	if len(buffer.offsets) == 0 {
		buffer.offsets = resizeSlice(buffer.offsets, len(buffer.differences))
		clear(buffer.offsets)
	}
}

// getElementIndex converts an index in the block to one in its tensor.
func (block block) getElementIndex(index int) int {
	return block.start + index/block.columnCount*block.rowLength + index%block.columnCount
}

// getRow returns one row of the elements of block.
func getRow[Element any](block block, elements []Element, row int) []Element {
	return elements[row*block.columnCount:][:block.columnCount]
}

// resizeSlice reuses the memory of elements if it suffices. The content of the result is unspecified.
func resizeSlice[Element any](elements []Element, count int) []Element {
	return slices.Grow(elements[:0], count)[:count]
}

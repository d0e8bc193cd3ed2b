package model

// lineLayout gives the indexes of either the rows or the columns of a block.
type lineLayout struct {
	lineCount, lineStride, length, stride int
}

// listLineLayouts returns the layout of the rows and that of the columns.
func (block block) listLineLayouts() [2]lineLayout {
	return [2]lineLayout{
		{lineCount: block.rowCount, lineStride: block.columnCount, length: block.columnCount, stride: 1},
		{lineCount: block.columnCount, lineStride: 1, length: block.rowCount, stride: block.columnCount},
	}
}

func (layout lineLayout) getIndex(lineIndex, position int) int {
	return lineIndex*layout.lineStride + position*layout.stride
}

// loadLine copies one line of a block's elements to line.
func (layout lineLayout) loadLine(line, elements []float64, lineIndex int) {
	for position := range line {
		line[position] = elements[layout.getIndex(lineIndex, position)]
	}
}

package model

// lineLayout gives the indexes of either the rows or the columns of a block.
type lineLayout struct {
	lineCount, lineStride, length, stride int
}

// listLineLayouts returns the layout of the rows and that of the columns.
func (block block) listLineLayouts() [2]lineLayout {
	rows := lineLayout{lineCount: block.rowCount, lineStride: block.columnCount, length: block.columnCount, stride: 1}
	return [2]lineLayout{rows, rows.transpose()}
}

// getLongLineLayout returns the layout of the rows, or that of the columns if those are longer.
func (block block) getLongLineLayout() lineLayout {
	layouts := block.listLineLayouts()
	if block.rowCount > block.columnCount {
		return layouts[1]
	}
	return layouts[0]
}

// transpose returns the layout of the crossing lines.
func (layout lineLayout) transpose() lineLayout {
	return lineLayout{
		lineCount: layout.length, lineStride: layout.stride, length: layout.lineCount, stride: layout.lineStride,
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

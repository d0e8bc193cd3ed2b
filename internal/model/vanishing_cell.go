package model

// The multiplicative updates of a topic model or a non-negative factorization reduce many cells geometrically. The
// lower quartile of the differences follows, and so would the floor (journal/bug-floor-vanished-in-topic-models.md).

const (
	// A cell is vanishing if it is below maxVanishingShare of the maxima of both its row and its column, so that the
	// unit of neither explains it.
	maxVanishingShare = 1.0 / 16
	// Such cells are excluded only if that multiplies the lower quartile by at least minQuartileGain, and if
	// minEmptyLineCount lines have no active element. A dense table may have a different unit in each cell.
	minQuartileGain   = 4
	minEmptyLineCount = 16
)

// excludeVanishingCells takes the histogram of the active differences, and returns the one that sets the floors.
func (tensor *tensorUpdate) excludeVanishingCells(histogram *exponentHistogram, blocks []block) *exponentHistogram {
	if tensor.minTrained < 0 || tensor.isStatistic || tensor.getRowLength() == tensor.CountElements() {
		return histogram
	}
	remainder := *histogram
	emptyLineCount := 0
	for _, block := range blocks {
		tensor.visitBlock(block, func(buffer *blockBuffer) {
			buffer.summarizeLines(&tensor.inactivity)
			emptyLineCount += countEmptyLines(buffer.rows) + countEmptyLines(buffer.columns)
			buffer.subtractVanishingCells(&remainder)
		})
	}
	quartile, _ := histogram.findQuantile(0.25)
	remainderQuartile, _ := remainder.findQuantile(0.25)
	if emptyLineCount < minEmptyLineCount || remainderQuartile < minQuartileGain*quartile {
		return histogram
	}
	return &remainder
}

func countEmptyLines(lines []lineSummary) (count int) {
	for _, line := range lines {
		if line.activeCount == 0 {
			count++
		}
	}
	return count
}

// subtractVanishingCells removes the block's active vanishing cells from histogram. It follows markInactiveElements.
func (buffer *blockBuffer) subtractVanishingCells(histogram *exponentHistogram) {
	rowMaxima, columnMaxima := make([]float64, buffer.rowCount), make([]float64, buffer.columnCount)
	for index, value := range buffer.trained {
		row, column := index/buffer.columnCount, index%buffer.columnCount
		rowMaxima[row], columnMaxima[column] = max(rowMaxima[row], value), max(columnMaxima[column], value)
	}
	for index, value := range buffer.trained {
		maximum := min(rowMaxima[index/buffer.columnCount], columnMaxima[index%buffer.columnCount])
		if !buffer.isInactive[index] && value < maxVanishingShare*maximum {
			histogram[getExponent(buffer.differences[index])]--
		}
	}
}

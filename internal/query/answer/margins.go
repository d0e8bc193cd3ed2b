package answer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// deriveMargins replaces each count that includes a suppressed cell of a finer table by the narrowest interval that
// sums of other tables' bands give. Its own band would have an edge, from which a reader can subtract the other cells:
// 408 rows and a total below 410 leave 1. The sums follow from published values, and so tell nothing more.
func deriveMargins(tables []*Table, minCellSize int) {
	counts := slices.DeleteFunc(slices.Clone(tables), func(table *Table) bool {
		// The many sparse bins of a histogram would leave most totals without an estimate.
		return !table.hasOnlyCounts() || table.Name == HistogramTable
	})
	slices.SortStableFunc(counts, func(left, right *Table) int { return cmp.Compare(len(left.Keys), len(right.Keys)) })
	unchanged := listUnchangedPartitions(tables)
	// A finer table has its published values before a coarser one reads them.
	for index, margin := range slices.Backward(counts) {
		bounds := map[string]bandSum{}
		for position, finer := range slices.Concat(counts[index+1:], unchanged) {
			for labels, sum := range finer.sumBands(margin.Keys) {
				sum.hasSuppressedCell = sum.hasSuppressedCell && index+1+position < len(counts)
				if known, isKnown := bounds[labels]; isKnown {
					sum = sum.intersect(known)
				}
				bounds[labels] = sum
			}
		}
		for _, row := range margin.Rows {
			if sum := bounds[fmt.Sprintf("%q", row.Labels)]; sum.hasSuppressedCell {
				row.Values[0] = sum.getValue()
				if sum.low < float64(minCellSize) {
					row.Values[0] = Value{Estimate: math.NaN(), Low: sum.low, High: sum.high, IsSuppressed: true}
				}
			}
		}
	}
}

func (table *Table) hasOnlyCounts() bool { return slices.Equal(table.Statistics, []string{"count"}) }

// listUnchangedPartitions returns, as tables of counts, the divisions of all rows that deriveMargins does not change:
// the histograms, and each pair of the statistics count and missing.
func listUnchangedPartitions(tables []*Table) (partitions []*Table) {
	for _, table := range tables {
		if table.Name == HistogramTable {
			partitions = append(partitions, table)
		}
		if slices.Index(table.Statistics, "count") != 0 || slices.Index(table.Statistics, "missing") != 1 {
			continue
		}
		partitionsByColumn := map[string]*Table{}
		for _, row := range table.Rows {
			column := fmt.Sprintf("%q", row.Labels[table.GroupKeyCount:])
			if partitionsByColumn[column] == nil {
				partitionsByColumn[column] = &Table{Keys: table.Keys[:table.GroupKeyCount]}
				partitions = append(partitions, partitionsByColumn[column])
			}
			partition := partitionsByColumn[column]
			partition.Rows = append(partition.Rows, row, Row{row.Labels, row.Values[1:]})
		}
	}
	return partitions
}

// bandSum is the sum of the bands of some cells.
type bandSum struct {
	low, high         float64
	hasSuppressedCell bool
}

// intersect combines two sums for the same count.
func (sum bandSum) intersect(other bandSum) bandSum {
	return bandSum{
		max(sum.low, other.low), min(sum.high, other.high), sum.hasSuppressedCell || other.hasSuppressedCell,
	}
}

// getValue is suppressed unless the middle of the interval is within a tenth of each count in it.
func (sum bandSum) getValue() Value {
	value := Value{Estimate: math.Round((sum.low + sum.high) / 2), Low: sum.low, High: sum.high}
	if sum.high-sum.low > sum.low/5 {
		value.Estimate = math.NaN()
		value.IsSuppressed = true
	}
	return value
}

// sumBands adds the positive counts of table by the quoted labels of keys. It returns nil unless table has those keys.
func (table *Table) sumBands(keys []string) map[string]bandSum {
	keyIndexes := make([]int, len(keys))
	for index, key := range keys {
		keyIndexes[index] = slices.Index(table.Keys, key)
	}
	if slices.Contains(keyIndexes, -1) {
		return nil
	}
	sums := map[string]bandSum{}
	labels := make([]string, len(keys))
	for _, row := range table.Rows {
		band := row.Values[0]
		if band.High == 0 {
			continue
		}
		for index, keyIndex := range keyIndexes {
			labels[index] = row.Labels[keyIndex]
		}
		name := fmt.Sprintf("%q", labels)
		sum := sums[name]
		sums[name] = bandSum{sum.low + band.Low, sum.high + band.High, sum.hasSuppressedCell || band.IsSuppressed}
	}
	return sums
}

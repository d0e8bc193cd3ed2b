package answer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// deriveMargins replaces each count that includes a suppressed cell of a finer table by the sum of that table's bands.
// Its own band would have an edge, from which a reader can subtract the other cells: 408 rows and a total below 410
// leave 1. The sum follows from published values, and so tells nothing more.
func deriveMargins(tables []*Table) {
	counts := slices.DeleteFunc(slices.Clone(tables), func(table *Table) bool {
		// The many sparse bins of a histogram would leave most totals without an estimate.
		return !slices.Equal(table.Statistics, []string{"count"}) || table.Name == HistogramTable
	})
	slices.SortStableFunc(counts, func(left, right *Table) int { return cmp.Compare(len(left.Keys), len(right.Keys)) })
	for index, margin := range counts {
		// The finest table comes last, and so decides.
		for _, finer := range counts[index+1:] {
			sums := finer.sumBands(margin.Keys)
			for _, row := range margin.Rows {
				if sum := sums[fmt.Sprintf("%q", row.Labels)]; sum.hasSuppressedCell {
					row.Values[0] = sum.getValue()
				}
			}
		}
	}
}

// bandSum is the sum of the bands of some cells.
type bandSum struct {
	low, high         float64
	hasSuppressedCell bool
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

package answer

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"gonum.org/v1/gonum/floats"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/wire"
)

// Of replicateCount replicates, tailCount are outside a 95% interval on each side.
const replicateCount, tailCount = 999, 24

// tail holds the least numbers that were added, sorted with NaN first. It does not depend on their order.
type tail struct {
	numbers [tailCount + 1]float64
	count   int
}

func (tail *tail) addNumber(number float64) {
	if tail.count == len(tail.numbers) && !cmp.Less(number, tail.numbers[tailCount]) {
		return
	}
	index, _ := slices.BinarySearch(tail.numbers[:tail.count], number)
	copy(tail.numbers[index+1:], tail.numbers[index:])
	tail.numbers[index] = number
	tail.count = min(tail.count+1, len(tail.numbers))
}

// valueTails holds all that the interval of one value needs of its replicates.
type valueTails struct{ lows, negatedHighs tail }

// simulateIntervals gives the values of tables their 95% intervals. It adds the noise again, many times, and takes the
// percentiles of each statistic. The seeds follow from the release, so every reader gets the same intervals. With
// fixed ones, the replicates' sampling error would make some intervals too narrow in every release.
func (totals *totals) simulateIntervals(tables []*Table) {
	var mutex sync.Mutex
	var tails []valueTails
	parallel.ForEach(replicateCount, func(index int) {
		replicate := *totals
		replicate.tables = nil
		random := newReplicateRandom(totals.fileDigest, index)
		for _, table := range totals.tables {
			replicate.tables = append(replicate.tables, table.addNoise(totals.noiseDeviation, random))
		}
		values := listValues(replicate.computeTables(0, false))
		mutex.Lock()
		defer mutex.Unlock()
		if tails == nil {
			tails = make([]valueTails, len(values))
		}
		for position, value := range values {
			low, high := value.getUnclampedBounds()
			tails[position].lows.addNumber(low)
			tails[position].negatedHighs.addNumber(-high)
		}
	})
	for position, value := range listValues(tables)[:len(tails)] {
		lows := tails[position].lows.numbers[:]
		negatedHighs := tails[position].negatedHighs.numbers[:]
		// NaN sorts first, so a statistic that the noise often leaves undefined has no bounds, and then no estimate.
		lowIndex, highIndex := tailCount, tailCount
		// A statistic near that limit has bounds only if the noise has raised its divisor, which biases the
		// percentiles. Its interval therefore spans the bounds of all replicates.
		if math.IsNaN(lows[0]) {
			lowIndex = min(tailCount, floats.Count(math.IsNaN, lows))
			highIndex = min(tailCount, floats.Count(math.IsNaN, negatedHighs))
		}
		value.setNoiseBounds(lows[lowIndex], -negatedHighs[highIndex])
	}
}

func newReplicateRandom(fileDigest wire.Digest, index int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(index), binary.LittleEndian.Uint64(fileDigest[:])))
}

// addNoise returns a copy of table with further noise, which has deviation in a count.
func (table tableTotals) addNoise(deviation float64, random *rand.Rand) (noisy tableTotals) {
	for _, original := range table {
		values := slices.Clone(original.values)
		for index := range values {
			values[index] += random.NormFloat64() * deviation * original.bound
		}
		noisy = append(noisy, tensor{values: values, bound: original.bound})
	}
	return noisy
}

func listValues(tables []*Table) (values []*Value) {
	for _, table := range tables {
		for _, row := range table.Rows {
			for index := range row.Values {
				values = append(values, &row.Values[index])
			}
		}
	}
	return values
}

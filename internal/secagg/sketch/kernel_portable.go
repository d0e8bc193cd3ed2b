package sketch

import "tavora.example/fedledger/internal/secagg/field"

const portableLaneCount = 4

var portableKernel = kernel{"portable", portableLaneCount, func() accumulator { return new(wideAccumulator) }}

// wideBucket holds sums that are reduced only when they are read. Those of taskLength elements need 48 bits.
type wideBucket [portableLaneCount]uint64

func (bucket *wideBucket) addLanes(lane0, lane1, lane2, lane3 uint64) {
	bucket[0] += lane0
	bucket[1] += lane1
	bucket[2] += lane2
	bucket[3] += lane3
}

type wideAccumulator [tableCount][bucketCount]wideBucket

func (tables *wideAccumulator) addColumns(columns []column, tiles *tileGroup) {
	for position := range columns {
		indexes := &columns[position]
		lane0 := uint64(tiles[0][position])
		lane1 := uint64(tiles[1][position])
		lane2 := uint64(tiles[2][position])
		lane3 := uint64(tiles[3][position])
		tables[0][indexes[0]].addLanes(lane0, lane1, lane2, lane3)
		tables[1][indexes[1]].addLanes(lane0, lane1, lane2, lane3)
		tables[2][indexes[2]].addLanes(lane0, lane1, lane2, lane3)
		tables[3][indexes[3]].addLanes(lane0, lane1, lane2, lane3)
		tables[4][indexes[4]].addLanes(lane0, lane1, lane2, lane3)
		tables[5][indexes[5]].addLanes(lane0, lane1, lane2, lane3)
		tables[6][indexes[6]].addLanes(lane0, lane1, lane2, lane3)
		tables[7][indexes[7]].addLanes(lane0, lane1, lane2, lane3)
		tables[8][indexes[8]].addLanes(lane0, lane1, lane2, lane3)
		tables[9][indexes[9]].addLanes(lane0, lane1, lane2, lane3)
		tables[10][indexes[10]].addLanes(lane0, lane1, lane2, lane3)
		tables[11][indexes[11]].addLanes(lane0, lane1, lane2, lane3)
		tables[12][indexes[12]].addLanes(lane0, lane1, lane2, lane3)
	}
}

func (tables *wideAccumulator) readTable(tableIndex int) []uint32 {
	elements := make([]uint32, 0, patternCount*portableLaneCount)
	for _, bucket := range tables[tableIndex][:patternCount] {
		for _, sum := range bucket {
			elements = append(elements, field.ReduceWide(sum))
		}
	}
	return elements
}

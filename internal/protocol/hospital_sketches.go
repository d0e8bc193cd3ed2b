package protocol

import (
	"github.com/fxamacker/cbor/v2"

	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/sketch"
)

const sketchBytes = field.ElementSize * sketch.RowCount

// SketchList holds sketches as one byte string, so that a Result is comparable.
type SketchList struct {
	_    struct{} `cbor:",toarray"`
	Data cbor.ByteString
}

// NewSketchList returns the list of sketches.
func NewSketchList(sketches []sketch.Sketch) SketchList {
	var data []byte
	for index := range sketches {
		data = append(data, field.AsBytes(sketches[index][:])...)
	}
	return SketchList{Data: cbor.ByteString(data)}
}

// IsEmpty reports whether list has no sketch.
func (list SketchList) IsEmpty() bool { return list.Data == "" }

// ListSketches returns the argument of NewSketchList.
func (list SketchList) ListSketches() []sketch.Sketch {
	sketches := make([]sketch.Sketch, len(list.Data)/sketchBytes)
	for index := range sketches {
		copy(field.AsBytes(sketches[index][:]), list.Data[index*sketchBytes:])
	}
	return sketches
}

// SketchShardReference is the header of wire.KindSketchShardRequest and of wire.KindSketchShard, whose body is the
// sender's shard of the hospitals' masked sketches.
type SketchShardReference struct {
	Round uint64
}

// ComputeSketchShardBytes returns the size of that body: one sketch for each row of layout and each hospital.
func ComputeSketchShardBytes(layout dispersal.Layout) int {
	return layout.RowCount * layout.ShardCount * sketchBytes
}

package artifact

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

const baseBytes, adapterBytes = 2 * minPieceBytes, 4 << 10

type storeFixture struct {
	virtualtime.Clock
	disk  *memorystore.Store
	cache *Cache
}

// newStoreFixture has a manifest of format 4, whose files hold the tied head too.
func newStoreFixture() *storeFixture {
	fixture := &storeFixture{disk: memorystore.New()}
	fixture.cache = NewCache(&testHost{clock: &fixture.Clock}, fixture.disk)
	manifest := &model.Manifest{Tensors: []model.TensorSpec{
		{Name: "base", DType: "I8", Shape: []int{baseBytes}, Rule: model.Kept},
		{Name: "head", DType: safetensors.F32, Shape: []int{adapterBytes / 4}, Rule: model.Averaged, TiedTo: "adapter"},
		{Name: "adapter", DType: safetensors.F32, Shape: []int{adapterBytes / 4}, Rule: model.Averaged},
		{Name: "wide", DType: "I64", Shape: []int{1}, Rule: model.Kept},
	}}
	fixture.cache.Manifests = []*model.Manifest{model.NewFlatManifest(baseBytes), manifest}
	return fixture
}

func (fixture *storeFixture) writeModel(t *testing.T, baseSeed, adapterByte byte) []byte {
	t.Helper()
	base := make([]byte, baseBytes)
	_, _ = rand.NewChaCha8([32]byte{baseSeed}).Read(base)
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "base", DType: "I8", Shape: []int{baseBytes}, Data: base},
		{Name: "wide", DType: "I64", Shape: []int{1}, Data: base[:8]},
		{
			Name: "adapter", DType: safetensors.F32, Shape: []int{adapterBytes / 4},
			Data: bytes.Repeat([]byte{adapterByte}, adapterBytes),
		},
	}})
	if err == nil {
		file, err = fixture.cache.Manifests[1].Canonicalize(file)
	}
	if err != nil {
		t.Fatal(err)
	}
	fixture.cache.Write(wire.HashBytes(file), file, func() {})
	fixture.RunFor(time.Second)
	return file
}

func (fixture *storeFixture) restart() {
	manifests := fixture.cache.Manifests
	fixture.cache = NewCache(fixture.cache.host, fixture.disk)
	fixture.cache.Manifests = manifests
}

func (fixture *storeFixture) requireStoredBytes(t *testing.T, minBytes, maxBytes int) {
	t.Helper()
	sizeBytes := 0
	for _, directory := range []string{blobDirectory, keptDirectory} {
		for _, name := range fixture.disk.ListBlobs(directory) {
			data, _ := fixture.disk.ReadBlob(directory + "/" + name)
			sizeBytes += len(data)
		}
	}
	if sizeBytes < minBytes || sizeBytes > maxBytes {
		t.Errorf("the blobs have %d bytes, expected %d to %d", sizeBytes, minBytes, maxBytes)
	}
}

// requireContent reads expected whole, in ranges and in pieces.
func (fixture *storeFixture) requireContent(t *testing.T, expected []byte) {
	t.Helper()
	digest := wire.HashBytes(expected)
	compare := func(expected []byte) func([]byte) {
		return func(actual []byte) {
			if !bytes.Equal(actual, expected) {
				t.Errorf("a read returns %d bytes that differ from the %d expected", len(actual), len(expected))
			}
		}
	}
	fixture.cache.Read(digest, compare(expected))
	for start := 0; start < len(expected); start += 100_004 {
		end := min(start+200_000, len(expected))
		fixture.cache.ReadRange(digest, start, end, compare(expected[start:end]))
	}
	fixture.cache.ReadRange(digest, 4, len(expected)+4, compare(nil))
	fixture.RunFor(time.Second)
	for _, isPacked := range []bool{false, true} {
		start, end := getPieceRange(len(expected), 1)
		actual := openFile(fixture.disk, digest).readPiece(newPieceIndex(len(expected), nil), 1, isPacked)
		compare(EncodePiece(expected[start:end], isPacked))(actual)
	}
}

func TestKeptAndTiedTensorsAreStoredOnce(t *testing.T) {
	const modelBytes = adapterBytes + 1<<10
	fixture := newStoreFixture()
	files := [][]byte{fixture.writeModel(t, 1, 1), fixture.writeModel(t, 1, 2), fixture.writeModel(t, 2, 2)}
	fixture.requireStoredBytes(t, 2*baseBytes, 2*baseBytes+3*modelBytes)
	fixture.restart()
	for _, file := range files {
		fixture.requireContent(t, file)
	}
	fixture.cache.Retain([]wire.Digest{wire.HashBytes(files[1])})
	fixture.requireStoredBytes(t, baseBytes, baseBytes+modelBytes)
	fixture.requireContent(t, files[1])
}

func TestOneModelReplacesTheLostKeptTensorsOfAll(t *testing.T) {
	for name, detectLoss := range map[string]func(*storeFixture, wire.Digest){
		"read":    func(fixture *storeFixture, digest wire.Digest) { fixture.cache.Read(digest, func([]byte) {}) },
		"scrub":   func(fixture *storeFixture, _ wire.Digest) { fixture.cache.ForgetLost() },
		"restart": func(fixture *storeFixture, _ wire.Digest) { fixture.restart() },
	} {
		fixture := newStoreFixture()
		first := fixture.writeModel(t, 1, 1)
		second := wire.HashBytes(fixture.writeModel(t, 1, 2))
		fixture.disk.DeleteBlob(FindKeptBlob(fixture.disk, second))
		detectLoss(fixture, second)
		fixture.RunFor(time.Second)
		if fixture.cache.Has(wire.HashBytes(first)) || fixture.cache.Has(second) {
			t.Errorf("%s: a model is stored without its kept tensors", name)
		}
		fixture.writeModel(t, 1, 2)
		if !fixture.cache.Has(wire.HashBytes(first)) {
			t.Errorf("%s: the first model is missing, expected it to share the new blob", name)
		}
		fixture.requireContent(t, first)
	}
}

func TestAggregateIsStoredPacked(t *testing.T) {
	values := make([]int32, 3*minPieceBytes/4+1)
	for index := range values {
		values[index] = int32(index%200) - 100
	}
	data := field.AsBytes(values)
	fixture := newStoreFixture()
	fixture.cache.WriteAggregate(wire.HashBytes(data), data, func() {})
	fixture.RunFor(time.Second)
	fixture.requireStoredBytes(t, len(values)/2, len(values)*9/8)
	fixture.requireContent(t, data)
}

// FuzzStoredFile covers the reads that no checksum precedes.
func FuzzStoredFile(f *testing.F) {
	for _, isPacked := range []bool{false, true} {
		stored := layout{IsPacked: isPacked, Extents: []extent{{SizeBytes: 8, StoredBytes: 9}}}
		f.Add(wire.Encode(stored), make([]byte, 9))
	}
	f.Fuzz(func(t *testing.T, encoding, data []byte) {
		disk := memorystore.New()
		prefix := binary.BigEndian.AppendUint32(make([]byte, 2*digestBytes), uint32(len(encoding)))
		disk.WriteBlob(GetBlobName(wire.Digest{}), prefix, encoding, data)
		if file := openFile(disk, wire.Digest{}); file != nil {
			if content := file.readRange(4, 8); content != nil && len(content) != 4 {
				t.Errorf("a range has %d bytes, expected 4", len(content))
			}
		}
	})
}

package model

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/complexity"
)

// countAllocations calls run once, unlike testing.AllocsPerRun. Its test must not be parallel.
func countAllocations(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

// checkRefusalCost compares the allocations of refusing an oversized manifest with those of parsing its file.
func checkRefusalCost(t *testing.T, hasOrder bool) error {
	const tensorCount, maxAllocationRatio = 4096, 4
	var file safetensors.File
	var names []string
	for index := range tensorCount {
		// The long suffix lets few tensors exceed MaxManifestSize.
		suffix := strings.Repeat("w", MaxManifestSize/tensorCount)
		name := fmt.Sprintf("block%d.layer%d.expert%d.%s", index/100, index/10%10, index%10, suffix)
		names = append(names, name)
		file.Tensors = append(file.Tensors,
			safetensors.Tensor{Name: name, DType: safetensors.F32, Shape: []int{1, 1}, Data: make([]byte, 4)})
	}
	if hasOrder {
		order, _ := json.Marshal(names) // Strings always encode.
		file.Metadata = map[string]string{OrderKey: string(order)}
	}
	content, err := safetensors.Encode(&file)
	if err != nil {
		t.Fatal(err)
	}
	parseCount := countAllocations(func() { _, _ = safetensors.Parse(content) })
	refusalCount := countAllocations(func() { _, err = InferManifest(content, InferOptions{}) })
	if err == nil || !strings.Contains(err.Error(), "expected at most") {
		t.Fatalf("error is %v, expected a refusal of the size", err)
	}
	if refusalCount > maxAllocationRatio*parseCount {
		return fmt.Errorf("the refusal of %d tensors makes %v allocations, expected at most %d times the parser's %v",
			tensorCount, refusalCount, maxAllocationRatio, parseCount)
	}
	return nil
}

func TestRefusalOfTooManyTensorsCostsLittleMoreThanParsing(t *testing.T) {
	for _, hasOrder := range []bool{true, false} {
		if err := checkRefusalCost(t, hasOrder); err != nil {
			t.Errorf("hasOrder=%v: %v", hasOrder, err)
		}
	}
}

// newVectorFile returns count F32 vectors of one element, which is the vector's index plus offset.
func newVectorFile(prefix string, count, offset int) *safetensors.File {
	var file safetensors.File
	for index := range count {
		data := make([]byte, 4)
		safetensors.F32.EncodeFloats(data, []float64{float64(index + offset)})
		file.Tensors = append(file.Tensors,
			safetensors.Tensor{Name: fmt.Sprint(prefix, index), DType: safetensors.F32, Shape: []int{1}, Data: data})
	}
	return &file
}

func TestVectorsOfOneShapeTakeLinearTime(t *testing.T) {
	const tensorCount = 12_800
	t.Run("inference", func(t *testing.T) {
		complexity.RequireLinear(t, tensorCount, func(size int) func() {
			content := requireValue(safetensors.Encode(newVectorFile("w", size, 0)))
			return func() { requireValue(InferManifest(content, InferOptions{})) }
		})
	})
	t.Run("statistics", func(t *testing.T) {
		complexity.RequireLinear(t, tensorCount, func(size int) func() {
			manifest := &Manifest{Tensors: requireValue(readStructure(newVectorFile("w", size, 0)))}
			for index := range manifest.Tensors {
				manifest.Tensors[index].Rule = Averaged
				manifest.Tensors[index].RoundsTowardZero = true
			}
			return func() { manifest.ListStatistics() }
		})
	})
	t.Run("aliases", func(t *testing.T) {
		complexity.RequireLinear(t, tensorCount/2, func(size int) func() {
			file := newVectorFile("w", size, 0)
			manifest := &Manifest{Tensors: requireValue(readStructure(file))}
			tensors := slices.Concat(file.Tensors, newVectorFile("alias", size, size/2).Tensors)
			return func() {
				if count := len(manifest.removeAliases(tensors)); count != size+size/2 {
					t.Fatalf("%d tensors remain, expected %d", count, size+size/2)
				}
			}
		})
	})
}

func TestHeaderWithTooManyTensorsIsRefused(t *testing.T) {
	err := CheckModelSize(newVectorFile("w", maxTensorCount+1, 0))
	if expected := fmt.Sprint(maxTensorCount+1, " tensors"); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that names %s", err, expected)
	}
}

// The order is part of the model digest.
func TestNaturalOrderOfNames(t *testing.T) {
	expected := []string{
		"", ".1", "0", "00", "01", "1", "1.a", "1a", "2", "10", "99999999999999999999", "a", "a.b", "a2", "a2b3",
		"a2b10", "a10", "a100000000000000000000", "a99999999999999999999", "a_",
	}
	names := slices.Sorted(slices.Values(expected))
	if order := requireValue(readOrder(nil, names)); !slices.Equal(order, expected) {
		t.Errorf("the order is %q, expected %q", order, expected)
	}
}

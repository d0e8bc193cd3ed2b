package model

import (
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/knownissue"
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
	// A file that states the order of its tensors needs no sorting.
	if err := checkRefusalCost(t, true); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "an oversized manifest is refused only after the sorting of its tensors",
		func() error { return checkRefusalCost(t, false) })
}

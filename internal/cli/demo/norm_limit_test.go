package demo_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/model/safetensors"
)

// trainToward runs agents whose trainers all return target for a weight that starts at 0, and returns the last weight.
func trainToward(t *testing.T, directory string, target float64, flags ...string) float64 {
	writeOwnModel(t, filepath.Join(directory, "initial"), 1, 0)
	writeOwnModel(t, filepath.Join(directory, "target"), 1, target)
	command := newDemoCommand(t, t.TempDir(), slices.Concat(flags, []string{
		"--model=initial", "--output=trained", "--", "sh", "-c", `cp target "$FEDLEDGER_OUTPUT"`,
	})...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	content, _ := os.ReadFile(filepath.Join(directory, "trained"))
	file, err := safetensors.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	weights := make([]float64, 1)
	safetensors.F64.DecodeFloats(weights, file.Tensors[0].Data)
	return weights[0]
}

func TestFirstRoundFromZeroIsRepeatedAndThenAppliedWhole(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	consortium := filepath.Join(directory, "consortium")
	weight := trainToward(t, directory, 100, "--rounds=1", "--directory", consortium)
	if math.Abs(weight-100) > 1e-4 {
		t.Errorf("the trained weight is %g, expected 100", weight)
	}
	for round, expected := range map[uint64]float64{1: 0.02, 2: 1} {
		record, err := agent.Directory(filepath.Join(consortium, "workstations", "0")).LoadRecord(round)
		if err != nil || record.Clipping == nil || record.Clipping.Factor != expected ||
			record.WeightCap != 4*uint64(record.Receipt.SampleCount) {
			t.Errorf("the record is %+v with error %v, expected a weight cap and the factor %g", record, err, expected)
		}
	}
}

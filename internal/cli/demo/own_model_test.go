package demo_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/model/safetensors"
)

func writeOwnModel(t *testing.T, path string, sampleCount int, value float64) {
	tensor := safetensors.Tensor{Name: "weight", DType: safetensors.F64, Shape: []int{}, Data: make([]byte, 8)}
	tensor.DType.EncodeFloats(tensor.Data, []float64{value})
	content, err := safetensors.Encode(&safetensors.File{
		Tensors:  []safetensors.Tensor{tensor},
		Metadata: map[string]string{agent.SampleCountKey: fmt.Sprint(sampleCount), "fedledger.metric.accuracy": "0.75"},
	})
	if err == nil {
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestOwnModelIsWeightedBySampleCount(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// The weight cap of 4 applies to the first count.
	for index, sampleCount := range []int{100, 2, 1, 1} {
		writeOwnModel(t, filepath.Join(directory, fmt.Sprint(index)), sampleCount, float64(index))
	}
	command := newDemoCommand(t, t.TempDir(), "--model", "0", "--rounds", "1", "--output", "trained",
		"--set", "norm_limit=4", "--set", "metrics=accuracy:0:1", "--configuration", "rate=0.5", "--", "sh", "-c",
		`test "$FEDLEDGER_CONFIGURATION" = '{"rate":0.5}' && cp "$FEDLEDGER_PARTITION_INDEX" "$FEDLEDGER_OUTPUT"`)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "round 1: 4 updates from 104 samples") ||
		!regexp.MustCompile(`before training: accuracy=0.7(5|49)`).Match(output) {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	content, _ := os.ReadFile(filepath.Join(directory, "trained"))
	file, err := safetensors.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	actual := make([]float64, 1)
	if safetensors.F64.DecodeFloats(actual, file.Tensors[0].Data); math.Abs(actual[0]-7.0/8) > 2e-14 {
		t.Errorf("the trained weight is %v, expected 7/8 within the error bound of 2e-14", actual)
	}
}

func TestOwnModelDemoNamesTheFailure(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "model")
	writeOwnModel(t, path, 1, 0)
	for expected, arguments := range map[string][]string{
		`trainer_failed: the command ended with exit status 1; last line of stderr: "no data"`: {
			"--model", path, "--", "sh", "-c", "echo no data >&2; exit 1",
		},
		"refused: the sample count is unknown": {
			"--model", path, "--", "sh", "-c", `cp "$FEDLEDGER_INPUT" "$FEDLEDGER_OUTPUT"`,
		},
		`trainer command: exec: "./missing"`: {
			"--model", path, "--", "./missing",
		},
		"need --model": {"--", "true"},
		"must follow --": {
			"--model", path, "true",
		},
	} {
		if output, err := newDemoCommand(t, t.TempDir(), arguments...).CombinedOutput(); err == nil ||
			!strings.Contains(string(output), expected) {
			t.Errorf("demo %q: error %v, expected %q in:\n%s", arguments, err, expected, output)
		}
	}
}

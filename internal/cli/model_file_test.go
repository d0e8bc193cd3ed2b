package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// encodeNamedVectors returns a file in which the tensors with different name lengths have different values.
func encodeNamedVectors(t testing.TB, metadata map[string]string, names ...string) string {
	file := &safetensors.File{Metadata: metadata}
	for _, name := range names {
		data := []byte{byte(len(name)), 0, 0, 0}
		file.Tensors = append(file.Tensors, safetensors.Tensor{Name: name, DType: "F32", Shape: []int{1}, Data: data})
	}
	content, err := safetensors.Encode(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// encodeHeaderOnly returns the start of a file with one large tensor, whose data is missing.
func encodeHeaderOnly(t *testing.T, name string, elementCount int) string {
	tensor := safetensors.Tensor{Name: name, DType: "F32", Shape: []int{elementCount}}
	layout, err := safetensors.NewLayout([]safetensors.Tensor{tensor}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return string(layout.Header)
}

func writeCheckpoint(t *testing.T, files map[string]string) (directory string) {
	directory = t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestIndexOfShardsGivesTheWholeModel(t *testing.T) {
	whole := encodeNamedVectors(t, map[string]string{"b.weight": "a.weight"}, "a.weight", "a.bias", "head.weight")
	first := encodeNamedVectors(t, map[string]string{"format": "pt"}, "a.weight", "a.bias")
	directory := writeCheckpoint(t, map[string]string{
		"first":                            first,
		"second":                           encodeNamedVectors(t, nil, "head.weight"),
		"model-00001-of-00001.safetensors": whole,
		"model.safetensors.index.fp16.json": `{"metadata": {"total_size": 12, "b.weight": "a.weight"},
			"weight_map": {"a.weight": "first", "a.bias": "first", "head.weight": "second"}}`,
	})
	expected, err := runModelCommand("inspect", filepath.Join(directory, "model-00001-of-00001.safetensors"))
	if err != nil {
		t.Fatal(err)
	}
	actual, err := runModelCommand("inspect", filepath.Join(directory, "model.safetensors.index.fp16.json"))
	if err != nil || actual != expected {
		t.Errorf("output is %q, error %v, expected %q", actual, err, expected)
	}
}

func TestPartialAndOversizedCheckpointsAreRefusedByTheirHeaders(t *testing.T) {
	index := func(shardOfA, shardOfB string) string {
		content, _ := json.Marshal(shardIndex{WeightMap: map[string]string{"a": shardOfA, "b": shardOfB}})
		return string(content)
	}
	shard := encodeNamedVectors(t, nil, "a")
	directory := writeCheckpoint(t, map[string]string{
		"a": shard, "b": encodeNamedVectors(t, nil, "b"), "ab": encodeNamedVectors(t, nil, "a", "b"),
		"c": encodeNamedVectors(t, nil, "c"), "b.bin": "PK\x03\x04" + shard, "short": encodeHeaderOnly(t, "b", 1),
		"large": encodeHeaderOnly(t, "a", 600_000_000), "half": encodeHeaderOnly(t, "b", 400_000_000),
		"model-00002-of-00010.safetensors": shard, "model.fp16-00001-of-00002.safetensors": shard,
		"model-rank-0-part-0.safetensors": shard, "shard-00001-model-00001-of-00001.safetensors": shard,
		"model.index.json": index("a", "b"), "absent.json": index("a", "absent"), "outside.json": index("a", "../b"),
		"twice.json": index("a", "ab"), "wrong.json": index("a", "c"), "pickle.json": index("a", "b.bin"),
		"large.json": index("a", "half"), "short.json": index("a", "short"), "config.json": `{"vocab_size": 2}`,
	})
	for name, expected := range map[string]string{
		"a":                                            "one of 2 shards: pass their index, " + directory,
		"model-00002-of-00010.safetensors":             "that of one shard",
		"model.fp16-00001-of-00002.safetensors":        "that of one shard",
		"model-rank-0-part-0.safetensors":              "that of one shard",
		"shard-00001-model-00001-of-00001.safetensors": "that of one shard",
		".":            "it is a directory",
		"large":        "600000000 parameters, expected at most",
		"large.json":   "400000001 parameters, expected at most",
		"absent.json":  `shard "absent"`,
		"outside.json": "outside the directory",
		"twice.json":   `tensor "a" is in several shards`,
		"wrong.json":   `shard "c" lacks tensor "b"`,
		"pickle.json":  "as written by torch.save",
		"short.json":   "truncated file",
		"config.json":  "no weight_map",
	} {
		_, err := runModelCommand("inspect", filepath.Join(directory, name))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, expected)
		}
	}
}

// FuzzModelFile reads any content as a model and as an index of shards.
func FuzzModelFile(f *testing.F) {
	f.Add(encodeNamedVectors(f, nil, "a", "b"))
	f.Add("\x02\x00\x00\x00\x00\x00\x00\x00{}")
	f.Add(`{"weight_map": {"a": "model"}}`)
	f.Fuzz(func(t *testing.T, content string) {
		directory := writeCheckpoint(t, map[string]string{"model": content, "model.json": content})
		if actual, err := readModelFile(filepath.Join(directory, "model")); err == nil && string(actual) != content {
			t.Errorf("content is %q, expected %q", actual, content)
		}
		if merged, err := readModelFile(filepath.Join(directory, "model.json")); err == nil {
			t.Errorf("the index gives %q, expected an error because no shard is valid", merged)
		}
	})
}

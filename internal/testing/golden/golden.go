// Package golden compares encodings, digests, signatures and masks with the vectors in a package's testdata.
//
// A changed vector changes the protocol or a stored format. Its own tests hold the vectors of exported functions.
package golden

import (
	"encoding/hex"
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/wire"
)

// Path is the file of a package's vectors. Each line has a name, a space and a value.
const Path = "testdata/golden.txt"

var shouldUpdate = flag.Bool("update-golden", false, "write "+Path+" instead of comparing with it")

// Vectors holds values by name. A string is stored as text, bytes as they are, and any other value in its wire
// encoding. The name "hash/LABEL" marks a value that depends on that label of wire.Domain.Hash.
type Vectors map[string]any

// Compare requires that Path holds exactly vectors.
func Compare(t *testing.T, vectors Vectors) {
	t.Helper()
	var actual []string
	for _, name := range slices.Sorted(maps.Keys(vectors)) {
		actual = append(actual, name+" "+formatValue(vectors[name])+"\n")
	}
	if *shouldUpdate {
		if err := os.WriteFile(Path, []byte(strings.Join(actual, "")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(Path)
	if err != nil {
		t.Fatal(err)
	}
	expected := slices.Collect(strings.Lines(string(stored)))
	reportMissing(t, "expected, but not computed", expected, actual)
	reportMissing(t, "computed, but not expected", actual, expected)
	if t.Failed() {
		t.Log("if the change is intended, run 'make golden'; after a release it also needs a new wire.Version")
	}
}

func reportMissing(t *testing.T, description string, lines, others []string) {
	t.Helper()
	for _, line := range lines {
		if !slices.Contains(others, line) {
			t.Errorf("%s: %.200s", description, strings.TrimSpace(line))
		}
	}
}

func formatValue(value any) string {
	switch value := value.(type) {
	case string:
		return strings.ReplaceAll(value, "\n", `\n`)
	case []byte:
		return hex.EncodeToString(value)
	case wire.Digest:
		return value.String()
	default:
		return hex.EncodeToString(wire.Encode(value))
	}
}

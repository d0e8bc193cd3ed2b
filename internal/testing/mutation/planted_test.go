// Package mutation checks the tests: it plants known bugs, one at a time, and requires that a test fails on each.
//
// `make test-planted` runs it. A bug is applied through `go test -overlay`, so the working tree is never changed.
package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var isEnabled = flag.Bool("planted", false, "compile and test each planted bug")

var failureMessage = regexp.MustCompile(`\w+_test\.go:\d+: .*|panic: .*`)

// bug replaces the only occurrence of original in file. Paths are relative to the directory internal.
type bug struct {
	name, file, original, replacement string
	// detectors lists the tests that must each fail, as PACKAGE.TEST.
	detectors []string
}

func (planted bug) apply(t *testing.T) string {
	source, err := os.ReadFile(filepath.Join("..", planted.file))
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), planted.original); count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1; update bug %q",
			planted.file, count, planted.original, planted.name)
	}
	return strings.Replace(string(source), planted.original, planted.replacement, 1)
}

// writeOverlay returns the path of an overlay file that plants the bug.
func (planted bug) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "planted.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{
		"Replace": {filepath.Join("..", planted.file): sourcePath},
	})
	if err != nil {
		t.Fatal(err)
	}
	for path, content := range map[string][]byte{sourcePath: []byte(planted.apply(t)), overlayPath: overlay} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}

// requireVerdict runs detector and requires its verdict, PASS or FAIL. A build error or a timeout gives neither.
func requireVerdict(t *testing.T, detector, verdict string, flags ...string) {
	separator := strings.LastIndex(detector, ".")
	directory, test := detector[:separator], detector[separator+1:]
	arguments := append([]string{
		"test", "../" + directory, "-v", "-vet=off", "-failfast", "-timeout=2m", "-run=^" + test + "$",
	}, flags...)
	output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput() // The verdict is in the output.
	if !strings.Contains(string(output), "\n--- "+verdict+": "+test+" (") {
		t.Errorf("%s: expected verdict %s, but the output ends with:\n%s",
			detector, verdict, output[max(0, len(output)-2000):])
	} else if verdict == "FAIL" {
		t.Logf("%s: %.200s", detector, failureMessage.Find(output))
	}
}

func TestBugsStillApply(t *testing.T) {
	for _, planted := range bugs {
		planted.apply(t)
	}
}

func TestBugsAreDetected(t *testing.T) {
	if !*isEnabled {
		t.Skip("run `make test-planted`")
	}
	for _, planted := range bugs {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := planted.writeOverlay(t)
			for _, detector := range planted.detectors {
				requireVerdict(t, detector, "PASS")
				requireVerdict(t, detector, "FAIL", "-overlay="+overlayPath)
			}
		})
	}
}

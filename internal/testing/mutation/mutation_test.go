// Package mutation checks the tests: it introduces known bugs, one at a time, and requires that a test fails on each.
//
// `make test-mutations` runs it. A bug is applied through `go test -overlay`, so the working tree is never changed.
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

var isEnabled = flag.Bool("mutations", false, "compile and test each mutation")

var whiteSpace = regexp.MustCompile(`\s+`)

var failureMessage = regexp.MustCompile(`\w+_test\.go:\d+: .*|panic: .*`)

// bug replaces the only occurrence of original in file. Paths are relative to the directory internal.
type bug struct {
	name, file, original, replacement string
	// detectors lists the tests that must each fail, as PACKAGE.TEST.
	detectors []string
}

func (mutation bug) apply(t *testing.T) string {
	source, err := os.ReadFile(filepath.Join("../..", mutation.file))
	if err != nil {
		t.Fatal(err)
	}
	// Any white space matches any other, so that wrapping a line does not break a mutation.
	pattern := whiteSpace.ReplaceAllLiteralString(regexp.QuoteMeta(mutation.original), `\s+`)
	matches := regexp.MustCompile(pattern).FindAllIndex(source, -1)
	if len(matches) != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1; update bug %q",
			mutation.file, len(matches), mutation.original, mutation.name)
	}
	return string(source[:matches[0][0]]) + mutation.replacement + string(source[matches[0][1]:])
}

// writeOverlay returns the path of an overlay file that introduces the bug.
func (mutation bug) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "mutation.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{
		"Replace": {filepath.Join("../..", mutation.file): sourcePath},
	})
	if err != nil {
		t.Fatal(err)
	}
	for path, content := range map[string][]byte{sourcePath: []byte(mutation.apply(t)), overlayPath: overlay} {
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
		"test", "../../" + directory, "-v", "-vet=off", "-failfast", "-timeout=2m", "-run=^" + test + "$",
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
	for _, mutation := range bugs {
		t.Run(mutation.name, func(t *testing.T) { mutation.apply(t) })
	}
}

func TestBugsAreDetected(t *testing.T) {
	if !*isEnabled {
		t.Skip("run `make test-mutations`")
	}
	for _, mutation := range bugs {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := mutation.writeOverlay(t)
			for _, detector := range mutation.detectors {
				requireVerdict(t, detector, "PASS")
				requireVerdict(t, detector, "FAIL", "-overlay="+overlayPath)
			}
		})
	}
}

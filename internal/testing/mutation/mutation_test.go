// Package mutation checks the tests: it introduces known bugs, one at a time, and requires that a test fails on each.
//
// `make test-mutations` runs it. A bug is applied through `go test -overlay`, so the working tree is never changed.
package mutation

import (
	"context"
	"encoding/json"
	"flag"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

var isEnabled = flag.Bool("mutations", false, "compile and test each mutation")

var whiteSpace = regexp.MustCompile(`\s+`)

var failedSeed = regexp.MustCompile(`--- FAIL: \w+(/seed=\d+) `)

var failureMessage = regexp.MustCompile(`\w+_test\.go:\d+: .*|panic: .*`)

var bugs = slices.Concat(
	remoteChainBugs, relayBugs, lateRequestBugs,
	safetyBugs, aggregateBugs, privacyBugs, creditBugs, deadlineBugs, livenessBugs, failoverBugs,
	workstationStudyBugs, consentBugs,
	policyBugs, noiseBugs, studyBugs, studyAccessBugs, policyScheduleBugs, accessBugs,
	modelBugs, governanceBugs, maskLayerBugs, standbyBugs, storageBugs, dataLossBugs, trustBugs, upgradeBugs,
	auditBugs,
)

// bug replaces the only occurrence of original in file. Paths are relative to the directory internal.
type bug struct {
	name, file, original, replacement string
	// detectors lists the tests that must each fail, as PACKAGE.TEST.
	detectors []string
	// sweep, if not empty, is a test with a subtest for each seed. The first to fail must pass without the bug.
	sweep string
	// companions are applied too, where two guards would each prevent the fault.
	companions []bug
}

// apply returns the content of each file that the bug changes.
func (mutation bug) apply(t *testing.T) map[string][]byte {
	sources := map[string][]byte{}
	for _, edit := range append([]bug{mutation}, mutation.companions...) {
		if sources[edit.file] == nil {
			source, err := os.ReadFile(filepath.Join("../..", edit.file))
			if err != nil {
				t.Fatal(err)
			}
			sources[edit.file] = source
		}
		sources[edit.file] = []byte(edit.replaceOriginal(t, sources[edit.file]))
	}
	return sources
}

func (mutation bug) replaceOriginal(t *testing.T, source []byte) string {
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
	writeFile := func(name string, content []byte) (path string) {
		path = filepath.Join(directory, url.PathEscape(name))
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replacements := map[string]string{}
	for file, source := range mutation.apply(t) {
		replacements[filepath.Join("../..", file)] = writeFile(file, source)
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", overlay)
}

// testRunner links the tests of each package at most once, and runs each detector at most once.
type testRunner struct {
	ctx             context.Context
	binaryDirectory string
	buildFlags      []string
	// buildOutputs maps a package, and runOutputs a detector, to the function that returns its output.
	buildOutputs, runOutputs sync.Map
}

func newTestRunner(t *testing.T, buildFlags ...string) *testRunner {
	return &testRunner{ctx: t.Context(), binaryDirectory: t.TempDir(), buildFlags: buildFlags}
}

// runCommandOnce returns the output of the first command that was passed with key. The verdict is in that output.
func runCommandOnce(outputs *sync.Map, key string, command *exec.Cmd) string {
	getOutput, _ := outputs.LoadOrStore(key, sync.OnceValue(func() string {
		output, _ := command.CombinedOutput()
		return string(output)
	}))
	return getOutput.(func() string)()
}

// runDetector returns the output of detector, which may name a subtest.
func (runner *testRunner) runDetector(detector string, testFlags ...string) string {
	separator := strings.LastIndex(detector, ".")
	directory, test := "../../"+detector[:separator], detector[separator+1:]
	binaryPath := filepath.Join(runner.binaryDirectory, url.PathEscape(directory)+".test")
	arguments := slices.Concat([]string{"test", "-c", "-vet=off", "-o", binaryPath}, runner.buildFlags)
	build := exec.CommandContext(runner.ctx, "go", append(arguments, directory)...)
	output := runCommandOnce(&runner.buildOutputs, directory, build)

	pattern := "^" + strings.ReplaceAll(test, "/", "$/^") + "$"
	run := exec.CommandContext(runner.ctx, binaryPath,
		append(testFlags, "-test.v", "-test.failfast", "-test.timeout=10m", "-test.run="+pattern)...)
	run.Dir = directory
	return output + runCommandOnce(&runner.runOutputs, detector, run)
}

// searchSeeds requires a seed of sweep that fails with the runner's bug, and passes on unmutated.
func (runner *testRunner) searchSeeds(t *testing.T, sweep string, unmutated *testRunner) {
	const seedFlag = "-seed-count=100"
	output := runner.runDetector(sweep, seedFlag)
	match := failedSeed.FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("%s: no seed fails, and the output ends with:\n%s", sweep, output[max(0, len(output)-2000):])
	}
	t.Logf("%s: %.200s", sweep, failureMessage.FindString(output))
	unmutated.requireVerdict(t, sweep+match[1], "PASS", seedFlag)
}

// requireVerdict runs detector and requires its verdict, PASS or FAIL. A build error or a timeout gives neither.
func (runner *testRunner) requireVerdict(t *testing.T, detector, verdict string, testFlags ...string) {
	output := runner.runDetector(detector, testFlags...)
	test := detector[strings.LastIndex(detector, ".")+1:]
	if !strings.Contains(output, "--- "+verdict+": "+test+" (") {
		t.Errorf("%s: expected verdict %s, but the output ends with:\n%s",
			detector, verdict, output[max(0, len(output)-2000):])
	} else if verdict == "FAIL" {
		t.Logf("%s: %.200s", detector, failureMessage.FindString(output))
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
	unmutated := newTestRunner(t)
	for _, mutation := range bugs {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			mutated := newTestRunner(t, "-overlay="+mutation.writeOverlay(t))
			if mutation.sweep != "" {
				mutated.searchSeeds(t, mutation.sweep, unmutated)
			}
			for _, detector := range mutation.detectors {
				unmutated.requireVerdict(t, detector, "PASS")
				mutated.requireVerdict(t, detector, "FAIL")
			}
		})
	}
}

package doctor

import (
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/cpu"
)

// `make test` runs this test with and without GOEXPERIMENT=simd.
func TestBuildWithoutSIMDIsReported(t *testing.T) {
	hasExperiment := regexp.MustCompile(`\bsimd\b`).MatchString(runtime.Version())
	expectedSeverity := SeverityOK
	expectedText := "field arithmetic portable, masks portable"
	if runtime.GOARCH == "amd64" && !hasExperiment {
		expectedSeverity = SeverityWarning
		expectedText += "; built without GOEXPERIMENT=simd"
	} else if cpu.X86.HasAVX2 {
		expectedText = "field arithmetic avx"
	}
	finding := CheckKernels()
	if finding.Severity != expectedSeverity || !strings.Contains(finding.Detail, expectedText) {
		t.Errorf("finding=%+v, expected severity %s and %q", finding, expectedSeverity, expectedText)
	}
}

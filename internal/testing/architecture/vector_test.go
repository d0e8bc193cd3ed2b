package architecture

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// listingLine matches an instruction in the compiler's listing: its position, mnemonic and operands.
	listingLine    = regexp.MustCompile(`^\s+0x\w+ \d+ \((\S+)\)\s+(\w+)(.*)`)
	wideRegister   = regexp.MustCompile(`\b[YZ]\d+\b`)
	narrowRegister = regexp.MustCompile(`\bX\d+\b`)
)

// listVectorPackages returns the directories of the packages that import simd/archsimd.
func (source *source) listVectorPackages() []string {
	directories := map[string]bool{}
	for _, files := range source.files {
		for _, file := range files {
			if listImports(file)["archsimd"] != "" {
				directories["./"+path.Dir(source.positions.Position(file.Package).Filename)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(directories))
}

// A legacy SSE instruction among AVX instructions makes a loop up to 100 times slower on some CPUs and costs nothing
// on others (journal/sse-transitions.md), so a benchmark would miss it.
func TestVectorKernelsDoNotMixSSEWithAVX(t *testing.T) {
	var function string
	hasWideState, wideCount := false, 0
	for _, instruction := range listInstructions(t, "amd64", loadSource(t).listVectorPackages()) {
		switch position, mnemonic, operands := instruction.position, instruction.mnemonic, instruction.operands; {
		case mnemonic == "TEXT":
			function, hasWideState = strings.Fields(operands)[0], false
		case mnemonic == "VZEROUPPER":
			hasWideState = false
		case wideRegister.MatchString(operands):
			hasWideState = true
			wideCount++
		case hasWideState && mnemonic[0] != 'V' && narrowRegister.MatchString(operands):
			t.Errorf("%s: %s has the SSE instruction %s%s after an AVX instruction",
				position, function, mnemonic, operands)
		}
	}
	if wideCount == 0 {
		t.Error("the listing has no AVX instruction")
	}
}

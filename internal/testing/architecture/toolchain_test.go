package architecture

import (
	"go/ast"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// unstableMembers matches, by package, the members whose result a Go release may change: those that use Unicode
// tables, choose one of several encodings, order equal elements, or approximate a real function.
var unstableMembers = map[string]string{
	"bytes":         `EqualFold|Fields(Seq)?|TrimSpace|Title|To(Lower|Upper|Title).*`,
	"encoding/json": `Marshal(Indent)?|NewEncoder`,
	"math":          `A?([sS]in|[cC]os|[tT]an).*|Exp.*|Log(|2|10|1p)|Pow|Cbrt|Hypot|Erf.*|Gamma|Lgamma`,
	"net":           `SplitHostPort|Parse.*`,
	"slices":        `Sort(ed)?Func`,
	"sort":          `Slice|Sort`,
	"strconv":       `IsPrint|IsGraphic|(Append)?Quote.*|(Append|Format)Float`,
	"strings":       `EqualFold|Fields(Seq)?|TrimSpace|Title|To(Lower|Upper|Title).*`,
	"time":          `Parse.*|RFC3339.*`,
	"unicode":       `.*`,
}

// unstableUses lists the uses whose result is neither hashed nor compared between validators.
var unstableUses = map[string]bool{
	// The ledger ID is the hash of the charter's CBOR, not of the file.
	"internal/membership/genesis.go encoding/json.MarshalIndent": true,
	// Epsilon is only displayed, or converted by a command before it proposes. The ledger and the audit compare rho.
	"internal/differential/budget.go math.Log":   true,
	"internal/differential/budget.go math.Log1p": true,
}

// listExecutionPackages returns package round and all packages of this module that it depends on.
func (source *source) listExecutionPackages() []string {
	isVisited := map[string]bool{}
	var visit func(name string)
	visit = func(name string) {
		isVisited[name] = true
		for _, file := range source.files[name] {
			for _, importPath := range listImports(file) {
				if imported, isOwn := getPackageName(importPath); isOwn && !isVisited[imported] {
					visit(imported)
				}
			}
		}
	}
	visit("round")
	return slices.Sorted(maps.Keys(isVisited))
}

func TestExecutionAndAuditUseNothingThatAToolchainMayChange(t *testing.T) {
	source := loadSource(t)
	for _, name := range append(source.listExecutionPackages(), "audit") {
		for _, file := range source.files[name] {
			imports := listImports(file)
			for node := range ast.Preorder(file) {
				importPath, member := resolveSelector(imports, node)
				pattern, isRestricted := unstableMembers[importPath]
				if !isRestricted || !regexp.MustCompile("^("+pattern+")$").MatchString(member) {
					continue
				}
				position := source.positions.Position(node.Pos())
				if !unstableUses[position.Filename+" "+importPath+"."+member] {
					t.Errorf("%v: %s.%s may differ between Go versions; use package canonical or a stable sort",
						position, importPath, member)
				}
			}
		}
	}
}

// unstableUses allows the logarithms of epsilon, so nothing else in execution may call the functions that reach them.
func TestExecutionComputesNoEpsilon(t *testing.T) {
	functionName := regexp.MustCompile(
		`^((Compute|Format|expand)Epsilon|FindRho|ExpandBudget|DescribeNoise|Describe)$`)
	definingFiles := []string{"internal/differential/budget.go", "internal/membership/epsilon.go"}
	source := loadSource(t)
	for _, name := range source.listExecutionPackages() {
		for _, file := range source.files[name] {
			for node := range ast.Preorder(file) {
				identifier, isIdentifier := node.(*ast.Ident)
				if !isIdentifier || !functionName.MatchString(identifier.Name) {
					continue
				}
				position := source.positions.Position(node.Pos())
				if !slices.Contains(definingFiles, position.Filename) {
					t.Errorf("%v: %s may differ between Go versions; compare rho instead", position, identifier.Name)
				}
			}
		}
	}
}

// The compiler fuses x*y+z on arm64 and with GOAMD64=v3, which rounds once instead of twice. float64(x*y)+z forbids it.
func TestExecutionHasNoFusedMultiplyAdd(t *testing.T) {
	var importPaths []string
	for _, name := range loadSource(t).listExecutionPackages() {
		importPaths = append(importPaths, modulePrefix+"internal/"+name)
	}
	fusedMnemonic := regexp.MustCompile(`^FN?M(ADD|SUB)[SD]$`)
	multiplicationCount := 0
	for _, instruction := range listInstructions(t, "arm64", importPaths) {
		if fusedMnemonic.MatchString(instruction.mnemonic) {
			t.Errorf("%s compiles to %s on arm64", instruction.position, instruction.mnemonic)
		} else if instruction.mnemonic == "FMULD" {
			multiplicationCount++
		}
	}
	if multiplicationCount == 0 {
		t.Error("the listing has no floating-point multiplication")
	}
}

type instruction struct{ position, mnemonic, operands string }

// listInstructions compiles packages for architecture and returns the compiler's listing.
func listInstructions(t *testing.T, architecture string, packages []string) (instructions []instruction) {
	command := exec.CommandContext(t.Context(), "go", append([]string{"build", "-gcflags=-S"}, packages...)...)
	command.Dir = "../../.."
	command.Env = append(command.Environ(), "GOEXPERIMENT=simd", "GOARCH="+architecture, "CGO_ENABLED=0")
	listing, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, listing)
	}
	for line := range strings.Lines(string(listing)) {
		if match := listingLine.FindStringSubmatch(line); match != nil {
			instructions = append(instructions, instruction{match[1], match[2], match[3]})
		}
	}
	return instructions
}

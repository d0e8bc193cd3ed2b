package architecture

import (
	"go/ast"
	"go/token"
	"maps"
	"regexp"
	"slices"
	"testing"
)

func TestEachPackageImportsOnlyEarlierLayers(t *testing.T) {
	source := loadSource(t)
	unusedLayers := maps.Clone(source.layers)
	for name, files := range source.files {
		own, isListed := source.findLayer(name)
		if !isListed {
			t.Errorf("package %s is missing from the table in docs/architecture.md", name)
			continue
		}
		delete(unusedLayers, own.name)
		for _, file := range files {
			for _, importPath := range listImports(file) {
				imported, isOwn := getPackageName(importPath)
				if other, _ := source.findLayer(imported); isOwn && other.index > own.index {
					t.Errorf("%v: layer %q imports %s from the later layer %q",
						source.positions.Position(file.Pos()), own.name, imported, other.name)
				}
			}
		}
	}
	for name := range unusedLayers {
		t.Errorf("docs/architecture.md lists directory %s, which has no package", name)
	}
}

func TestNodeAndLightImportNothingOfEachOther(t *testing.T) {
	source := loadSource(t)
	for root, forbidden := range map[string]string{"light": "node", "node": "light"} {
		isVisited := map[string]bool{root: true}
		for queue := []string{root}; len(queue) > 0; queue = queue[1:] {
			for _, file := range source.files[queue[0]] {
				for _, importPath := range listImports(file) {
					name, isOwn := getPackageName(importPath)
					if found, _ := source.findLayer(name); isOwn && found.name == forbidden {
						t.Errorf("%v: package %s depends on %s", source.positions.Position(file.Pos()), root, name)
					} else if isOwn && !isVisited[name] {
						isVisited[name] = true
						queue = append(queue, name)
					}
				}
			}
		}
		if !isVisited["core/session"] {
			t.Errorf("package %s depends on %v, expected core/session among them", root, isVisited)
		}
	}
}

func TestProductBinaryHasNoTestPackage(t *testing.T) {
	source, isVisited := loadSource(t), map[string]bool{}
	var visit func(importPath, importer string)
	visit = func(importPath, importer string) {
		name, isOwn := getPackageName(importPath)
		if found, _ := source.findLayer(name); isOwn && found.kind == "test" || name == "testing" ||
			name == "net/http/httptest" {
			t.Errorf("package %s of the fedledger binary imports %s", importer, name)
		} else if isOwn && !isVisited[name] {
			isVisited[name] = true
			for _, file := range source.files[name] {
				for _, next := range listImports(file) {
					visit(next, name)
				}
			}
		}
	}
	visit(modulePrefix+"cmd/fedledger", "")
	if !isVisited["node"] {
		t.Errorf("the binary has packages %v, expected node among them", isVisited)
	}
}

// purePackages matches the libraries that a deterministic package may use without restriction.
var purePackages = regexp.MustCompile(
	`^(bytes|cmp|errors|iter|maps|math|math/big|math/bits|regexp|slices|sort|strconv|strings|unicode(/.*)?|` +
		`encoding(/.*)?|container/.*|hash|hash/crc32|reflect|unsafe|weak|sync/atomic|simd/archsimd|` +
		`crypto/(aes|cipher|ecdh|hpke|sha256|sha3|sha512|subtle)|` +
		`github.com/(fxamacker/cbor/v2|klauspost/compress/zstd|` +
		`oasisprotocol/curve25519-voi/(primitives/ed25519(/extra/cache)?|curve(/scalar)?)|x448/float16)|` +
		`filippo.io/edwards25519(/field)?|` +
		`golang.org/x/mod/sumdb/(note|tlog)|lukechampine.com/blake3)$`)

// pureMembers matches, for each other package that it may import, the members that it may use.
var pureMembers = map[string]string{
	"crypto/ed25519": `.*Size|PrivateKey|NewKeyFromSeed|Sign|Verify`,
	"fmt":            `Errorf|Sprint.*|Append.*|Sscanf|State|Stringer`,
	"io":             `.*`,
	"io/fs":          `ErrNotExist`,
	"log/slog":       `Logger|New|DiscardHandler`,
	"math/rand/v2":   `(New)?ChaCha8|New|Rand`,
	"sync":           `Mutex|RWMutex|Pool|Once.*`,
	"time":           `Time|Duration|Unix.*|UTC|RFC3339.*|.*[sS]econd|Minute|Hour`,
	"parallel":       `ForEach.*`,
	"store":          `Store|Batch|NewKey|Failure`,
}

// randomFiles draw the coefficients of a batch verification and ephemeral keys. No verdict depends on either.
var randomFiles = []string{"internal/secagg/escrow/verification.go", "internal/secagg/escrow/encryption.go"}

func TestDeterministicPackagesHaveNoIOClockOrGoroutine(t *testing.T) {
	source := loadSource(t)
	if source.layers["node"].kind != "deterministic" {
		t.Fatalf("package node is of kind %q, expected deterministic", source.layers["node"].kind)
	}
	for name, files := range source.files {
		for _, file := range files {
			if own, _ := source.findLayer(name); own.kind == "deterministic" {
				source.checkDeterminism(t, file)
			}
		}
	}
}

func (source *source) checkDeterminism(t *testing.T, file *ast.File) {
	imports := listImports(file)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt, *ast.SelectStmt, *ast.SendStmt, *ast.ChanType:
			t.Errorf("%v: a deterministic package has a %T", source.positions.Position(node.Pos()), node)
		case *ast.UnaryExpr:
			if node.Op == token.ARROW {
				t.Errorf("%v: a deterministic package receives from a channel", source.positions.Position(node.Pos()))
			}
		case *ast.SelectorExpr:
			importPath, member := resolveSelector(imports, node)
			position := source.positions.Position(node.Pos())
			if importPath != "" && !source.isPure(importPath, member) &&
				(!slices.Contains(randomFiles, position.Filename) || importPath != "crypto/rand") {
				t.Errorf("%v: a deterministic package uses %s.%s; if that has no I/O, clock or goroutine, list it in "+
					"this test", position, importPath, member)
			}
		}
		return true
	})
}

func (source *source) isPure(importPath, member string) bool {
	name, isOwn := getPackageName(importPath)
	if pattern, isRestricted := pureMembers[name]; isRestricted {
		return regexp.MustCompile("^(" + pattern + ")$").MatchString(member)
	}
	found, _ := source.findLayer(name)
	return isOwn && found.kind == "deterministic" || purePackages.MatchString(importPath)
}

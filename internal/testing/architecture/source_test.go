// Package architecture has only tests. They check the source of all platforms against docs/architecture.md.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

const modulePrefix = "tavora.example/fedledger/"

var (
	repository = os.DirFS("../../..")
	layerRow   = regexp.MustCompile("(?m)^[|] `([^`]+)` [|] (deterministic|product|test) [|]")
)

// layer is one row of the table of packages.
type layer struct {
	index      int
	name, kind string
}

// source is the module without its tests. A package's name is its directory without the prefix "internal/".
type source struct {
	positions *token.FileSet
	files     map[string][]*ast.File
	layers    map[string]layer
}

func loadSource(t *testing.T) *source {
	loaded := &source{positions: token.NewFileSet(), files: map[string][]*ast.File{}, layers: map[string]layer{}}
	manual, err := fs.ReadFile(repository, "docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	for index, row := range layerRow.FindAllStringSubmatch(string(manual), -1) {
		loaded.layers[row[1]] = layer{index: index, name: row[1], kind: row[2]}
	}
	if err := fs.WalkDir(repository, ".", loaded.parseEntry); err != nil {
		t.Fatal(err)
	}
	return loaded
}

func (source *source) parseEntry(filePath string, entry fs.DirEntry, err error) error {
	if err != nil || filePath == "." {
		return err
	}
	isIgnored := strings.ContainsAny(entry.Name()[:1], "._") || entry.Name() == "testdata"
	if isIgnored && entry.IsDir() {
		return fs.SkipDir
	}
	if isIgnored || path.Ext(filePath) != ".go" {
		return nil
	}
	name := strings.TrimPrefix(path.Dir(filePath), "internal/")
	if strings.HasSuffix(filePath, "_test.go") {
		source.files[name] = append([]*ast.File{}, source.files[name]...) // A package may have only tests.
		return nil
	}
	content, err := fs.ReadFile(repository, filePath)
	if err != nil {
		return err
	}
	file, err := parser.ParseFile(source.positions, filePath, content, parser.SkipObjectResolution)
	source.files[name] = append(source.files[name], file)
	return err
}

// findLayer returns the layer of the nearest listed directory that contains package name.
func (source *source) findLayer(name string) (layer, bool) {
	for ; name != "."; name = path.Dir(name) {
		if found, isFound := source.layers[name]; isFound {
			return found, true
		}
	}
	return layer{}, false
}

// getPackageName returns the name of the package at importPath, and whether it belongs to this module.
func getPackageName(importPath string) (string, bool) {
	name, isOwn := strings.CutPrefix(importPath, modulePrefix)
	if isOwn {
		name = strings.TrimPrefix(name, "internal/")
	}
	return name, isOwn
}

// listImports returns the import paths of file by the identifier that refers to each.
func listImports(file *ast.File) map[string]string {
	imports := map[string]string{}
	for _, spec := range file.Imports {
		importPath := strings.Trim(spec.Path.Value, `"`)
		identifier := path.Base(strings.TrimSuffix(importPath, "/v2"))
		if spec.Name != nil && spec.Name.Name != "_" {
			identifier = spec.Name.Name
		}
		imports[identifier] = importPath
	}
	return imports
}

// resolveSelector returns the import path and the member that node names, or empty strings.
func resolveSelector(imports map[string]string, node ast.Node) (importPath, member string) {
	if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
		if qualifier, isIdentifier := selector.X.(*ast.Ident); isIdentifier && imports[qualifier.Name] != "" {
			return imports[qualifier.Name], selector.Sel.Name
		}
	}
	return "", ""
}

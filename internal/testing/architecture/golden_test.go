package architecture

import (
	"cmp"
	"go/ast"
	"go/types"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/testing/golden"
)

var hashMethods = []string{"Hash", "HashBulk", "NewBulkHasher"}

func TestEachHashLabelAndEntryTypeHasAGoldenVector(t *testing.T) {
	source := loadSource(t)
	var stored string
	for name := range source.files {
		for _, directory := range []string{name, "internal/" + name} {
			content, _ := fs.ReadFile(repository, path.Join(directory, golden.Path)) // Most packages have none.
			stored += "\n" + string(content)
		}
	}
	requireVector := func(prefix string, expression ast.Expr) {
		position := source.positions.Position(expression.Pos())
		literal, isLiteral := expression.(*ast.BasicLit)
		if !isLiteral {
			t.Errorf("%v: expected a string constant, so that its golden vector can be found", position)
		} else if name := prefix + strings.Trim(literal.Value, `"`); !strings.Contains(stored, "\n"+name+" ") {
			t.Errorf("%v: no %s has the vector %s", position, golden.Path, name)
		}
	}
	for name, files := range source.files {
		// Package wire passes labels on, and the recorded ledgers of package migration fix its labels.
		layer, _ := source.findLayer(name)
		if layer.kind == "test" || name == "wire" || name == "round/migration" {
			continue
		}
		labels, values := collectLabelsAndValues(files)
		for _, label := range labels {
			requireVector("hash/", cmp.Or(values[types.ExprString(label)], label))
		}
		for identifier, value := range values {
			if name == "auditlog" && strings.HasPrefix(identifier, "Type") {
				requireVector("entry/", value)
			}
		}
	}
}

// collectLabelsAndValues returns the hash labels in files, and the initial value of each constant or variable.
func collectLabelsAndValues(files []*ast.File) (labels []ast.Expr, values map[string]ast.Expr) {
	values = map[string]ast.Expr{}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if label := findHashLabel(node); label != nil {
				labels = append(labels, label)
			}
			if spec, isSpec := node.(*ast.ValueSpec); isSpec && len(spec.Values) > 0 {
				values[spec.Names[0].Name] = spec.Values[0]
			}
		}
	}
	return labels, values
}

// findHashLabel returns the label if node calls a hash method of wire.Domain, and otherwise nil.
func findHashLabel(node ast.Node) ast.Expr {
	call, isCall := node.(*ast.CallExpr)
	if !isCall || len(call.Args) == 0 {
		return nil
	}
	method, isMethod := call.Fun.(*ast.SelectorExpr)
	if !isMethod || !slices.Contains(hashMethods, method.Sel.Name) {
		return nil
	}
	if qualifier, isIdentifier := method.X.(*ast.Ident); isIdentifier && qualifier.Name == "tlog" {
		return nil
	}
	return call.Args[0]
}

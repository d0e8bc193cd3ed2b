package architecture

import (
	"go/ast"
	"slices"
	"strings"
	"testing"
)

// declaration is a type expression or a signature, with the imports of its file.
type declaration struct {
	node    ast.Node
	imports map[string]string
}

// listDeclarations returns what a caller can see through each top-level name. That of a type includes its exported
// methods.
func listDeclarations(files []*ast.File) map[string][]declaration {
	declarations := map[string][]declaration{}
	for _, file := range files {
		imports := listImports(file)
		add := func(name string, node ast.Node) {
			declarations[name] = append(declarations[name], declaration{node, imports})
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.File, *ast.GenDecl:
				return true
			case *ast.TypeSpec:
				add(node.Name.Name, node.Type)
			case *ast.ValueSpec:
				for index, name := range node.Names {
					if node.Type != nil {
						add(name.Name, node.Type)
						// A sentinel has type error.
					} else if index < len(node.Values) && !strings.HasPrefix(name.Name, "Err") {
						add(name.Name, node.Values[index])
					}
				}
			case *ast.FuncDecl:
				if node.Recv == nil {
					add(node.Name.Name, node.Type)
				} else if node.Name.IsExported() {
					add(findFirstIdentifier(node.Recv.List[0].Type), node.Type)
				}
			}
			return false
		})
	}
	return declarations
}

func findFirstIdentifier(root ast.Node) string {
	for node := range ast.Preorder(root) {
		if identifier, isIdentifier := node.(*ast.Ident); isIdentifier {
			return identifier.Name
		}
	}
	return ""
}

func TestPublicPackagesExposeNoInternalType(t *testing.T) {
	source := loadSource(t)
	for _, name := range []string{"audit", "workstation"} {
		declarations, isVisited := listDeclarations(source.files[name]), map[string]bool{}
		var visitName func(name string)
		var visitNode func(root ast.Node, imports map[string]string)
		visitName = func(name string) {
			if !isVisited[name] {
				isVisited[name] = true
				for _, found := range declarations[name] {
					visitNode(found.node, found.imports)
				}
			}
		}
		visitNode = func(root ast.Node, imports map[string]string) {
			ast.Inspect(root, func(node ast.Node) bool {
				switch node := node.(type) {
				case *ast.Ident:
					visitName(node.Name)
				case *ast.SelectorExpr:
					if importPath, member := resolveSelector(imports, node); strings.HasPrefix(importPath,
						modulePrefix+"internal/") {
						t.Errorf("%v: the exported API names %s.%s",
							source.positions.Position(node.Pos()), importPath, member)
					}
				case *ast.Field:
					visitNode(node.Type, imports)
				case *ast.StructType:
					for _, field := range node.Fields.List {
						if field.Names == nil || slices.ContainsFunc(field.Names, (*ast.Ident).IsExported) {
							visitNode(field.Type, imports)
						}
					}
				default:
					return true
				}
				return false
			})
		}
		for name := range declarations {
			if ast.IsExported(name) {
				visitName(name)
			}
		}
		if !isVisited["Genesis"] {
			t.Errorf("the API of package %s has %v, expected Genesis among them", name, isVisited)
		}
	}
}

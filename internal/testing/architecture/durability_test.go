package architecture

import (
	"go/ast"
	"slices"
	"strings"
	"testing"
)

// unsyncedFunctions lists the members of package os that create a directory entry and do not sync it.
var unsyncedFunctions = []string{"Create", "Mkdir", "MkdirAll", "Rename", "WriteFile"}

// unsyncedPathPrefixes lists package durable, and the code whose files are disposable.
var unsyncedPathPrefixes = []string{
	"internal/durable/", "internal/cli/demo/", "internal/cli/localcluster/", "internal/agent/command.go",
}

func TestProductCreatesFilesThroughPackageDurable(t *testing.T) {
	source := loadSource(t)
	for name, files := range source.files {
		own, _ := source.findLayer(name)
		for _, file := range files {
			path := source.positions.Position(file.Pos()).Filename
			hasPrefix := func(prefix string) bool { return strings.HasPrefix(path, prefix) }
			if own.kind == "test" || slices.ContainsFunc(unsyncedPathPrefixes, hasPrefix) {
				continue
			}
			imports := listImports(file)
			for node := range ast.Preorder(file) {
				importPath, member := resolveSelector(imports, node)
				if importPath == "os" && slices.Contains(unsyncedFunctions, member) {
					t.Errorf("%v: os.%s syncs no directory; use package durable",
						source.positions.Position(node.Pos()), member)
				}
			}
		}
	}
}

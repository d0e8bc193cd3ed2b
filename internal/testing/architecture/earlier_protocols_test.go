package architecture

import (
	"go/ast"
	"go/types"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// earlierName matches the identifiers that select or implement a rule of protocols 1 to 4.
var earlierName = regexp.MustCompile(`(?i)legacy|^(is)?migrat|MigratedSnapshot|isProtocol\d|BeforeProtocol5|` +
	`BeforePrivacy|^(newEarlierRound|UseProtocol3Rules|isBlockingProposal|AllowsSeveralReplacements|UpgradePrivacy|` +
	`UpgradeRemoteBatchLimit|submitUpgrade|HasRandomRing|HasInternalEdges|SortRingBySize|RemoveInternalEdges)$`)

// earlierLineCounts holds, by file, the number of live lines that have an earlierName. It may only shrink.
var earlierLineCounts = map[string]int{
	"core/statistics/recorder.go":  1,
	"governance/apply.go":          1,
	"governance/boundary.go":       3,
	"governance/executor.go":       2,
	"governance/large_manifest.go": 1,
	"governance/pin.go":            1,
	"governance/replaced_keys.go":  1,
	"ledger/execution.go":          1,
	"ledger/quota.go":              1,
	"ledger/validation.go":         1,
	"membership/acceptance.go":     2,
	"membership/encoding.go":       1,
	"membership/metrics.go":        2,
	"membership/packing.go":        1,
	"membership/precision.go":      1,
	"membership/privacy.go":        4,
	"membership/update.go":         3,
	"model/encoding.go":            1,
	"model/metrics.go":             6,
	"node/execution.go":            3,
	"node/light_gateways.go":       1,
	"node/node.go":                 1,
	"node/roles.go":                2,
	"protocol/mask_layers.go":      4,
	"protocol/opening.go":          2,
	"round/abort_rule.go":          1,
	"round/budgets.go":             3,
	"round/clipping.go":            1,
	"round/execute.go":             2,
	"round/lineage.go":             2,
	"round/norm_limit.go":          5,
	"round/retention.go":           1,
	"round/roster.go":              2,
	"round/snapshot.go":            8,
	"round/state.go":               6,
	"round/weight.go":              1,
}

// isFrozen reports whether the file at filePath serves only the stored data of protocols 1 to 4.
func isFrozen(filePath string) bool {
	return path.Base(filePath) == "earlier_protocols.go" || strings.HasPrefix(filePath, "round/migration")
}

func TestLiveCodeGainsNoRuleOfAnEarlierProtocol(t *testing.T) {
	source := loadSource(t)
	lines := map[string][]int{}
	for name, files := range source.files {
		if found, _ := source.findLayer(name); found.kind == "test" {
			continue
		}
		for _, file := range files {
			filePath := strings.TrimPrefix(source.positions.Position(file.Pos()).Filename, "internal/")
			ast.Inspect(file, func(node ast.Node) bool {
				if !isFrozen(filePath) && selectsEarlierRule(node) {
					lines[filePath] = append(lines[filePath], source.positions.Position(node.Pos()).Line)
				}
				return true
			})
		}
	}
	filePaths := slices.AppendSeq(slices.Collect(maps.Keys(lines)), maps.Keys(earlierLineCounts))
	slices.Sort(filePaths)
	for _, filePath := range slices.Compact(filePaths) {
		if actual := slices.Compact(lines[filePath]); len(actual) != earlierLineCounts[filePath] {
			t.Errorf("%s refers to an earlier protocol in %d lines %v, expected %d; put a new rule in "+
				"earlier_protocols.go, or lower earlierLineCounts", filePath, len(actual), actual,
				earlierLineCounts[filePath])
		}
	}
}

// selectsEarlierRule reports whether node is an earlierName, or compares the version of a snapshot.
func selectsEarlierRule(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.Ident:
		return earlierName.MatchString(node.Name)
	case *ast.BinaryExpr:
		return isSnapshotVersion(node.X) || isSnapshotVersion(node.Y)
	}
	return false
}

func isSnapshotVersion(expression ast.Expr) bool {
	text := types.ExprString(expression)
	return strings.HasSuffix(strings.ToLower(text), "snapshot.version") || text == "next.Version"
}

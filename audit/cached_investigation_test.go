package audit

import (
	"bytes"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// Any entry can be the last of a segment, so the replay passes through the cache after each.
func TestStateIsCachedDuringAnInvestigation(t *testing.T) {
	useEmptyCache(t)
	const format2Directory = "testdata/format-2-verdicts"
	format2Genesis, err := ParseGenesis(readTestFile(t, format2Directory, "genesis.json"))
	requireSuccess(t, err)
	cluster := nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:3]...)
	cluster.Workstations[3].MaskGarbage(0, 1)
	cluster.Upload(cluster.Workstations...)
	cluster.WaitForInvestigation(1)
	for genesis, log := range map[*Genesis][]byte{
		format2Genesis:            readTestFile(t, format2Directory, entriesFileName),
		{parsed: cluster.Genesis}: fetchLog(cluster.Validators[0]),
	} {
		directory := &logDirectory{genesis: genesis, head: auditlog.Head{Epoch: membership.FirstEpoch}}
		replayed := newReplay(directory)
		for line := range bytes.Lines(log) {
			requireSuccess(t, replayed.applyWindow([][]byte{bytes.TrimSpace(line)}, func(*replay, entry, []byte) {}))
			frontier := replayed.tree.Clone()
			directory.segmentRecords = []segmentRecord{segmentRecord(frontier)}
			replayed.prepareSave()()
			replayed = newReplay(directory)
			if isFound := replayed.loadState(frontier); !isFound {
				t.Fatalf("no state is cached after %s", line)
			}
		}
	}
}

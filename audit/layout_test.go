package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/wire"
)

func TestVerifyCoversEveryFileThatHoldsEntries(t *testing.T) {
	useEmptyCache(t)
	log := newTestLog(newTestGenesis(8)).publishRound(0).padToSegmentEnd(2).publishRound(0, 1)
	forged := newTestLog(log.genesis).publishRound(1).padToSegmentEnd(2).publishRound(0, 1)
	sealed := log.writeDirectory(t)
	requireNewSegments(t, log.genesis, sealed, 1)
	forgedSegment := readTestFile(t, requireNewSegments(t, log.genesis, forged.writeDirectory(t), 1)[0])
	tail := joinLines(log.entries[segment.EntryCount:])
	remainderName := formatRemainderName(segment.EntryCount)
	wrongIndex := formatLines([]segmentRecord{{Size: segment.EntryCount, Hashes: []wire.Digest{{1}}}})
	for name, files := range map[string]map[string][]byte{
		"entries beside a remainder": {remainderName: tail, entriesFileName: joinLines(forged.entries)},
		"entries beside a remainder from 0": {
			segmentIndexFileName: nil, formatRemainderName(0): joinLines(log.entries),
			entriesFileName: joinLines(forged.entries),
		},
		"added entry beside a remainder": {remainderName: tail, entriesFileName: slices.Concat(tail, []byte("{}"))},
		"hash in the index":              {segmentIndexFileName: wrongIndex},
		"segment with another name":      {"segments/extra.jsonl.zst": forgedSegment},
		"plain copy of a segment":        {formatFormat2Name(0, segment.EntryCount): joinLines(forged.entries[:9])},
		"unindexed segment": {
			segmentIndexFileName: nil, entriesFileName: joinLines(log.entries), formatSegmentName(0): forgedSegment,
		},
	} {
		directory := t.TempDir()
		requireSuccess(t, os.CopyFS(directory, os.DirFS(sealed)))
		for fileName, content := range files {
			writeTestFile(t, directory, fileName, content)
		}
		if _, err := Verify(t.Context(), log.genesis, directory); !errors.Is(err, ErrTampered) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrTampered)
		}
	}
}

func TestTruncatedIndexFileIsIncomplete(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newSegmentedLog(fixture.genesis)
	fixture.serveLogs(log)
	fixture.directory = log.writeDirectory(t)
	requireNewSegments(t, log.genesis, fixture.directory, 2)
	index := readTestFile(t, fixture.directory, segmentIndexFileName)
	for name, lengths := range map[string][]int{
		segmentIndexFileName: {0, 20, bytes.IndexByte(index, '\n') + 1}, epochsFileName: {20}, checkpointFileName: {0},
	} {
		content := readTestFile(t, fixture.directory, name)
		for _, length := range lengths {
			writeTestFile(t, fixture.directory, name, content[:length])
			_, err := Verify(t.Context(), log.genesis, fixture.directory)
			requireError(t, err, ErrIncomplete, name)
			_, err = fixture.syncLog(t)
			requireError(t, err, ErrIncomplete, name)
		}
		writeTestFile(t, fixture.directory, name, content)
	}
	for _, name := range []string{segmentIndexFileName, segmentDirectoryName} {
		requireSuccess(t, os.RemoveAll(filepath.Join(fixture.directory, name)))
		_, err := Verify(t.Context(), log.genesis, fixture.directory)
		requireError(t, err, ErrIncomplete, segmentIndexFileName)
	}
}

func TestStatementRefusesAReplacedSegmentWithMoreRounds(t *testing.T) {
	useEmptyCache(t)
	genesis := newTestGenesis(8)
	directory := newTestLog(genesis).publishRound(0).padToSegmentEnd(0).writeDirectory(t)
	path := requireNewSegments(t, genesis, directory, 1)[0]
	_, err := ComputeStatement(t.Context(), genesis, directory, Period{})
	requireSuccess(t, err)
	forged := newTestLog(genesis).publishRound(0).publishRound(0).padToSegmentEnd(0).writeDirectory(t)
	requireSuccess(t, os.Rename(requireNewSegments(t, genesis, forged, 1)[0], path))
	_, err = ComputeStatement(t.Context(), genesis, directory, Period{})
	requireError(t, err, ErrTampered, "root")
}

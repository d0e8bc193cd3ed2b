package audit

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/durable"
)

func readTestFile(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	requireSuccess(t, err)
	return content
}

func formatFormat2Name(start, end int64) string {
	return filepath.Join(segmentDirectoryName, fmt.Sprintf(format2NameFormat, start, end))
}

// compressAsFormat2 moves all of entries.jsonl to a gzip file, as Compress of format 2 did.
func compressAsFormat2(t *testing.T, genesis *Genesis, directory string) (path string) {
	t.Helper()
	local, err := openDirectory(genesis, directory, durable.ExclusiveLock)
	requireSuccess(t, err)
	defer local.close()
	frontier := local.findFrontier(local.head.Size)
	name := formatFormat2Name(frontier.Size, local.head.Size) + gzipSuffix
	lines := readTestFile(t, directory, entriesFileName)
	for line := range bytes.Lines(lines) {
		frontier.Append(bytes.TrimSpace(line))
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = compressor.Write(lines)
	requireSuccess(t, errors.Join(err, compressor.Close(), os.MkdirAll(local.getPath(segmentDirectoryName), 0o700),
		os.Remove(local.getPath(entriesFileName))))
	writeTestFile(t, directory, name, compressed.Bytes())
	index := formatLines(append(local.segmentRecords, segmentRecord(frontier)))
	writeTestFile(t, directory, segmentIndexFileName, index)
	return local.getPath(name)
}

func TestCompressedAndArchivedLogKeepsGrowing(t *testing.T) {
	fixture := newSyncFixture(t)
	lagging := newTestLog(fixture.genesis)
	log := lagging.cloneLog()
	archivedPaths := map[string]string{}
	for round := range 4 {
		fixture.serveLogs(log.publishRound(0, round+1).cloneLog(), lagging)
		_, err := fixture.syncLog(t)
		requireSuccess(t, err)
		if path := compressAsFormat2(t, fixture.genesis, fixture.directory); round%2 == 0 {
			archivedPaths[path] = filepath.Join(t.TempDir(), "archived")
			requireSuccess(t, os.Rename(path, archivedPaths[path]))
		}
	}
	_, err := Verify(t.Context(), fixture.genesis, fixture.directory)
	requireError(t, err, ErrIncomplete, "000000000000-000000000007.jsonl.gz is absent")
	for path, archivedPath := range archivedPaths {
		requireSuccess(t, os.Symlink(archivedPath, path))
	}
	fixture.requireCopy(t, log)
	fixture.serveLogs(log.publishRound(1).cloneLog())
	fixture.requireSync(t, log)
	expected, err := ProveCredit(t.Context(), log.genesis, log.writeDirectory(t), "workstation-0", 2)
	requireSuccess(t, err)
	actual, err := ProveCredit(t.Context(), log.genesis, fixture.directory, "workstation-0", 2)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("proof is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestArchivedCopyStillRefusesAFork(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newTestLog(fixture.genesis).publishRound(0)
	fixture.serveLogs(log)
	fixture.requireSync(t, log)
	requireSuccess(t, os.Remove(compressAsFormat2(t, fixture.genesis, fixture.directory)))
	fork := newTestLog(fixture.genesis)
	for range 2 {
		fixture.serveLogs(fork.publishRound(1).cloneLog())
		_, err := fixture.syncLog(t)
		requireError(t, err, ErrFork, "neither extends")
	}
}

func TestInterruptedCompressOfFormat2LeavesAValidDirectory(t *testing.T) {
	useEmptyCache(t)
	log := newGovernedLog(newTestGenesis(8))
	name := formatFormat2Name(0, int64(len(log.entries)))
	for _, isIndexed := range []bool{false, true} {
		directory := log.writeDirectory(t)
		requireSuccess(t, os.Truncate(compressAsFormat2(t, log.genesis, directory), 100))
		writeTestFile(t, directory, name, joinLines(log.entries))
		if !isIndexed {
			requireSuccess(t, os.Remove(filepath.Join(directory, segmentIndexFileName)))
		}
		_, err := Verify(t.Context(), log.genesis, directory)
		requireSuccess(t, err)
		longer := log.cloneLog().padToSegmentEnd(0)
		writeTestFile(t, directory, entriesFileName, joinLines(longer.entries[len(log.entries):]))
		writeTestFile(t, directory, checkpointFileName, []byte(longer.signCheckpoint()))
		requireNewSegments(t, log.genesis, directory, 1)
		_, err = Verify(t.Context(), log.genesis, directory)
		requireSuccess(t, err)
	}
}

func TestDamagedSegment(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	directory := log.writeDirectory(t)
	compressed := readTestFile(t, compressAsFormat2(t, log.genesis, directory))
	name := formatFormat2Name(0, int64(len(log.entries)))
	requireVerdict := func(name string, content []byte, expected error, expectedText string) {
		t.Helper()
		writeTestFile(t, directory, name, content)
		_, err := Verify(t.Context(), log.genesis, directory)
		requireError(t, err, expected, expectedText)
	}
	requireVerdict(name+gzipSuffix, compressed[:len(compressed)/2], ErrIncomplete, name)
	compressed[len(compressed)-5] ^= 1
	requireVerdict(name+gzipSuffix, compressed, ErrTampered, "checksum")
	requireVerdict(name, append(joinLines(log.entries), "{}\n"...), ErrTampered, "has more than")
	requireVerdict(name, bytes.Replace(joinLines(log.entries), []byte("{"), []byte("{ "), 1), ErrTampered, "signed")
	requireVerdict(segmentIndexFileName, []byte(`{"size":3,"hashes":[]}`), ErrTampered, "segments.jsonl, line 1")
}

func TestConvertedFileIsNotCalledTampered(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	for cause, convert := range map[string]func(string) string{
		"CRLF":            strings.NewReplacer("\n", "\r\n").Replace,
		"are CR,":         strings.NewReplacer("\n", "\r").Replace,
		"white space":     strings.NewReplacer("\n", " \n").Replace,
		"byte order mark": func(text string) string { return "\ufeff" + text },
		"UTF-16":          func(text string) string { return "\xfe\xff" + strings.ReplaceAll(text, "", "\x00") },
		"line is empty":   func(text string) string { return text + "\n" },
	} {
		for _, name := range []string{checkpointFileName, entriesFileName, epochsFileName} {
			directory := log.writeDirectory(t)
			writeTestFile(t, directory, name, []byte(convert(string(readTestFile(t, directory, name)))))
			_, err := Verify(t.Context(), log.genesis, directory)
			requireError(t, err, ErrConvertedFile, cause)
			if !strings.HasPrefix(err.Error(), name) {
				t.Errorf("error is %q, expected it to start with %s", err, name)
			}
		}
	}
}

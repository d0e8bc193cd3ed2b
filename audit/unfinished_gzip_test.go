package audit

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestUnterminatedLineOfARedundantGzipFileIsVerified(t *testing.T) {
	log := newTestLog(newTestGenesis(8)).publishRound(0)
	directory := log.writeDirectory(t)
	requireSuccess(t, os.MkdirAll(filepath.Join(directory, segmentDirectoryName), 0o700))
	name := formatFormat2Name(0, 3) + gzipSuffix
	for _, isStreamComplete := range []bool{false, true} {
		for lastLine, expected := range map[string]error{
			"":                            nil,
			string(log.entries[1][:20]):   nil,
			string(log.entries[2]):        ErrTampered,
			string(log.entries[1]) + "{}": ErrTampered,
		} {
			var compressed bytes.Buffer
			compressor := gzip.NewWriter(&compressed)
			_, err := compressor.Write(slices.Concat(joinLines(log.entries[:1]), []byte(lastLine)))
			requireSuccess(t, errors.Join(err, compressor.Flush()))
			if isStreamComplete {
				requireSuccess(t, compressor.Close())
			}
			writeTestFile(t, directory, name, compressed.Bytes())
			report, err := Verify(t.Context(), log.genesis, directory)
			if !errors.Is(err, expected) || err == nil && !strings.Contains(report.Warning, filepath.Base(name)) {
				t.Errorf("isStreamComplete=%t, lastLine=%q: report is %+v with error %v, expected %v or a warning",
					isStreamComplete, lastLine, report, err, expected)
			}
		}
	}
}

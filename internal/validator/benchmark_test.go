package validator_test

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

var benchmarkEntryCount = flag.Int64("entries", 100_000, "least number of log entries in BenchmarkStart")

// writeLargeLog stores rounds of 2,280 credits with random digests and signatures, and the snapshot after them.
func writeLargeLog(b *testing.B, consortium *testConsortium) (entryCount int64) {
	const creditCount = 2280
	disk, err := store.Open(consortium.GetDataDirectory(0))
	requireSuccess(b, err)
	snapshot, genesisEntry := round.NewGenesisSnapshot(consortium.genesis)
	log := logstore.New(disk)
	log.Append(auditlog.Frontier{}, [][]byte{genesisEntry})
	for ; snapshot.Frontier.Size < *benchmarkEntryCount; snapshot.Domain.Round++ {
		newHeader := func(entryType string) auditlog.Header {
			return auditlog.Header{Type: entryType, Round: snapshot.Domain.Round}
		}
		entries := [][]byte{auditlog.FormatEntry(auditlog.RoundOpen{Header: newHeader(auditlog.TypeRoundOpen)})}
		for index := range creditCount {
			contribution := auditlog.Contribution{
				Header:      newHeader(auditlog.TypeContribution),
				Workstation: localcluster.GetWorkstationName(index),
				Hospital:    localcluster.GetHospitalName(index / 38),
			}
			for _, field := range [][]byte{
				contribution.UpdateDigest[:], contribution.BatchBinding[:], contribution.Signature[:],
			} {
				_, _ = rand.Read(field) // It never fails.
			}
			entries = append(entries, auditlog.FormatEntry(contribution))
		}
		entries = append(entries, auditlog.FormatEntry(auditlog.RoundResult{
			Header:            newHeader(auditlog.TypeRoundResult),
			Outcome:           auditlog.OutcomePublished,
			ContributionCount: creditCount,
		}))
		log.Append(snapshot.Frontier.Clone(), entries)
		for _, entry := range entries {
			snapshot.Frontier.Append(entry)
		}
	}
	disk.WriteSynced(new(store.Batch).Set(store.NewKey("node/v1/snapshot"), wire.Encode(snapshot)))
	requireSuccess(b, disk.Close())
	return snapshot.Frontier.Size
}

// cloneDataDirectory links the immutable tables of source into destination, and copies the other files.
func cloneDataDirectory(source, destination string) error {
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		switch target := destination + strings.TrimPrefix(path, source); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(target, 0o700)
		case filepath.Ext(path) == ".sst":
			return os.Link(path, target)
		default:
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			return os.WriteFile(target, content, 0o600)
		}
	})
}

// BenchmarkStart times a validator process with a large log from its start until /readyz succeeds, after a SIGKILL.
// It also reports the slowest start, the size on disk and the dashboard's requests.
func BenchmarkStart(b *testing.B) {
	consortium := foundTestConsortium(b, nil)
	entryCount := writeLargeLog(b, consortium)
	for index := 1; index < validatorCount; index++ {
		requireSuccess(b, cloneDataDirectory(consortium.GetDataDirectory(0), consortium.GetDataDirectory(index)))
	}
	var tableSizeBytes int64
	// The pattern is valid.
	tablePaths, _ := filepath.Glob(filepath.Join(consortium.GetDataDirectory(0), "records", "*.sst"))
	for _, path := range tablePaths {
		info, err := os.Stat(path)
		requireSuccess(b, err)
		tableSizeBytes += info.Size()
	}
	consortium.startValidators(b)
	var slowestStart time.Duration
	for b.Loop() {
		requireSuccess(b, consortium.commands[0].Process.Kill())
		_ = consortium.commands[0].Wait() // It reports the signal.
		startedAt := time.Now()
		consortium.startValidator(b, 0)
		consortium.waitForStatusCode(b, 0, "/readyz", http.StatusOK)
		slowestStart = max(slowestStart, time.Since(startedAt))
	}
	b.ReportMetric(slowestStart.Seconds(), "slowest-s")
	b.ReportMetric(float64(tableSizeBytes)/1e9, "table-GB")
	for _, path := range []string{
		"/api/state", "/api/state", "/api/state", "/api/state", "/api/state",
		"/api/receipt?round=1&workstation=workstation-7", "/metrics",
	} {
		startedAt := time.Now()
		body := consortium.waitForStatusCode(b, 0, path, http.StatusOK)
		var state struct {
			Status struct {
				LogSize int64 `json:"log_size"`
			}
			Results []json.RawMessage
		}
		elapsed := time.Since(startedAt)
		if path == "/api/state" {
			requireSuccess(b, json.Unmarshal([]byte(body), &state))
			if state.Status.LogSize != entryCount+1 {
				b.Fatalf("log_size is %d, expected %d", state.Status.LogSize, entryCount+1)
			}
		}
		b.Logf("%s: %v, %d bytes, %d rounds of credit", path, elapsed, len(body), len(state.Results))
	}
}

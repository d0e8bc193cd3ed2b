package audit

import (
	"bufio"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
)

var benchmarkEntryCount = flag.Int64("entries", 100_000, "least number of entries in the log of BenchmarkVerify")

// writeLargeLog writes rounds of 2,280 credits, one round in memory at a time.
func writeLargeLog(b *testing.B, genesis *Genesis) (directory string, entryCount int64) {
	const creditCount = 2280
	directory, log := b.TempDir(), newTestLog(genesis)
	file, err := os.Create(filepath.Join(directory, entriesFileName))
	requireSuccess(b, err)
	writer, keys := bufio.NewWriterSize(file, bufferSizeBytes), make([]*identity.PrivateKey, creditCount)
	for index := range keys {
		keys[index] = deriveKey(getWorkstationName(index))
	}
	var frontier auditlog.Frontier
	for frontier.Size < *benchmarkEntryCount {
		contributions := make([][]byte, creditCount)
		parallel.ForEach(creditCount, func(index int) {
			contributions[index] = auditlog.FormatEntry(log.newContribution(getWorkstationName(index),
				getHospitalName(index%4), keys[index]))
		})
		log.sealRoster()
		log.entries, log.creditCount = append(log.entries, contributions...), creditCount
		for _, line := range log.endRound(auditlog.OutcomePublished).openRound().entries {
			frontier.Append(line)
			_, _ = writer.Write(append(line, '\n')) // Flush repeats its error.
		}
		log.entries = nil
	}
	requireSuccess(b, writer.Flush())
	requireSuccess(b, file.Close())
	writeTestFile(b, directory, checkpointFileName, []byte(log.signFrontier(&frontier)))
	return directory, frontier.Size
}

func BenchmarkVerify(b *testing.B) {
	genesis := newTestGenesis(2400)
	directory, entryCount := writeLargeLog(b, genesis)
	for b.Loop() {
		_, err := Verify(b.Context(), genesis, directory)
		requireSuccess(b, err)
	}
	b.ReportMetric(float64(entryCount)*float64(b.N)/b.Elapsed().Seconds(), "entries/s")
}

package agent

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/workstation"
)

// laterFieldsPattern matches what the records of earlier releases lack.
var laterFieldsPattern = regexp.MustCompile(`,"checksum":"\w+"|,"previous_round":\d+`)

func requireCreditOrDamage(t *testing.T, directory Directory, damage string, expectedCount int) {
	t.Helper()
	records := listRecords(t, directory, 0)
	if len(records) != expectedCount {
		t.Fatalf("%s: %d records, expected %d", damage, len(records), expectedCount)
	}
	for _, record := range records {
		isCredit := record.Outcome == workstation.OutcomeFinalized && record.Receipt != nil &&
			record.Receipt.SampleCount == testSampleCount
		if !isCredit && (record.Outcome != workstation.OutcomeUnknown || !strings.Contains(record.Reason, "damaged")) {
			t.Fatalf("%s: record is %+v, expected a credit or damage", damage, record)
		}
	}
}

func TestDamagedRecordsGiveNoFalseOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const roundCount = 6
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		client, _ := startSocketTest(cluster)
		var lines [][]byte
		for round := uint64(1); round <= roundCount; round++ {
			client.requireTask(t, round)
			client.requireOutcome(t, round, encodeModel("", float64(round), 2), workstation.OutcomeFinalized)
			cluster.waitForResult(0, round)
			line, err := os.ReadFile(cluster.getDirectory(0).getRecordPath(round))
			requireNoError(t, err)
			lines = append(lines, line)
		}
		checkDamagedRecords(t, lines)
		directory := newRecordDirectory(t)
		requireNoError(t, os.WriteFile(directory.getArchivePath(), slices.Concat(lines[:2]...), 0o600))
		requireNoError(t, os.WriteFile(directory.getRecordPath(roundCount), lines[roundCount-1], 0o600))
		requireCreditOrDamage(t, directory, "whole lines lost", roundCount)

		for index, line := range lines {
			lines[index] = laterFieldsPattern.ReplaceAll(line, nil)
		}
		checkDamagedRecords(t, lines)
	})
}

func checkDamagedRecords(t *testing.T, lines [][]byte) {
	directory := newRecordDirectory(t)
	requireNoError(t, os.WriteFile(directory.getRecordPath(1), lines[0], 0o600))
	if record := listRecords(t, directory, 0)[0]; record.Outcome != workstation.OutcomeFinalized {
		t.Fatalf("the intact record is %+v, expected a credit", record)
	}
	for index := range lines[0] {
		flipped := bytes.Clone(lines[0])
		flipped[index] ^= 1
		requireNoError(t, os.WriteFile(directory.getRecordPath(1), flipped, 0o600))
		requireCreditOrDamage(t, directory, "flipped bit", 1)
	}
	directory = newRecordDirectory(t)
	requireNoError(t, os.WriteFile(directory.getRecordPath(uint64(len(lines))), lines[len(lines)-1], 0o600))
	archive := slices.Concat(lines[:len(lines)-1]...)
	middle := len(lines[0]) * 3 / 2
	zeroed := bytes.Clone(archive)
	clear(zeroed[middle : middle+2*len(lines[0])])
	for damage, content := range map[string][]byte{"zeroed block": zeroed, "truncation": archive[:middle]} {
		requireNoError(t, os.WriteFile(directory.getArchivePath(), content, 0o600))
		requireCreditOrDamage(t, directory, damage, len(lines))
	}
}

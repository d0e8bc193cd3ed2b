package agent

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/durable"
)

const (
	// keptRecordCount is the number of latest records that have their own files: a week of 10-minute rounds.
	keptRecordCount = 1008
	// archiveBatchSize bounds the free space that moving the records of an earlier version needs.
	archiveBatchSize = 256
)

func (directory Directory) getArchivePath() string {
	return filepath.Join(directory.getRoundsPath(), "archive.jsonl")
}

// archiveRecords moves old records from their files to the archive, except those of pendingRounds and damaged ones.
// A crash leaves each record in its file, in the archive or in both.
func (directory Directory) archiveRecords(ctx context.Context, pendingRounds []uint64) error {
	rounds, err := directory.listRecordRounds()
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(rounds[:max(len(rounds)-keptRecordCount, 0)], archiveBatchSize) {
		batch = slices.DeleteFunc(batch, func(round uint64) bool { return slices.Contains(pendingRounds, round) })
		err := directory.archiveBatch(batch)
		if err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (directory Directory) archiveBatch(rounds []uint64) error {
	var lines []byte
	var paths []string
	for _, round := range rounds {
		path := directory.getRecordPath(round)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		line, isValid := compactRecord(content)
		if isValid && parseArchivedRound(line) == round {
			lines = append(append(lines, line...), '\n')
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	err := appendLines(directory.getArchivePath(), lines)
	for _, path := range paths {
		if err == nil {
			err = os.Remove(path)
		}
	}
	return err
}

func compactRecord(content []byte) (line []byte, isValid bool) {
	var buffer bytes.Buffer
	err := json.Compact(&buffer, content)
	return buffer.Bytes(), err == nil
}

// appendLines is durable on return. It first ends a line that a crash has torn.
func appendLines(path string, lines []byte) (err error) {
	err = durable.CreateFile(path, 0o600, func(io.Writer) error { return nil })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	lastByte := []byte("\n")
	if err == nil && sizeBytes > 0 {
		_, err = file.ReadAt(lastByte, sizeBytes-1)
	}
	if err != nil {
		return err
	}
	if lastByte[0] != '\n' {
		lines = slices.Insert(lines, 0, '\n')
	}
	_, err = file.WriteAt(lines, sizeBytes)
	return errors.Join(err, file.Sync(), durable.SyncDirectory(filepath.Dir(path)))
}

var roundPattern = regexp.MustCompile(`"round":(\d+),`)

// parseArchivedRound returns the round of a record without decoding the rest, which may be damaged, or else 0.
func parseArchivedRound(line []byte) (round uint64) {
	if match := roundPattern.FindSubmatch(line); match != nil {
		round, _ = strconv.ParseUint(string(match[1]), 10, 64)
	}
	return round
}

// archiveReader finds records in the archive, also while an agent extends it. A round's last intact line counts.
type archiveReader struct {
	path         string
	locations    map[uint64]lineLocation
	scannedBytes int64
	// lastRound is that of the last intact line, and isTailDamaged reports other bytes after that line.
	lastRound     uint64
	isTailDamaged bool
	damagedRanges []roundRange
}

// roundRange holds the rounds of the intact lines around damaged ones.
type roundRange struct{ before, after uint64 }

// mayHaveLost reports whether the line of round would be in a damaged part. archive may be nil.
func (archive *archiveReader) mayHaveLost(round uint64) bool {
	isAround := func(damaged roundRange) bool { return damaged.before < round && round < damaged.after }
	return archive != nil &&
		(archive.isTailDamaged && round > archive.lastRound || slices.ContainsFunc(archive.damagedRanges, isAround))
}

func (archive *archiveReader) addLine(line []byte) {
	var record Record
	if json.Unmarshal(line, &record) != nil || !record.isIntact(line) {
		return
	}
	if previous := archive.locations[archive.lastRound]; previous.getEnd() != archive.scannedBytes {
		archive.damagedRanges = append(archive.damagedRanges, roundRange{archive.lastRound, record.Round})
	}
	archive.locations[record.Round] = lineLocation{archive.scannedBytes, len(line)}
	archive.lastRound = record.Round
}

type lineLocation struct {
	offset    int64
	sizeBytes int
}

func (location lineLocation) getEnd() int64 { return location.offset + int64(location.sizeBytes) }

// scanLines locates the lines that have been completed since the previous call.
func (archive *archiveReader) scanLines(file *os.File) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(file, archive.scannedBytes, math.MaxInt64), 64<<10)
	for {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			archiveEnd := archive.scannedBytes + int64(len(line))
			archive.isTailDamaged = archive.locations[archive.lastRound].getEnd() != archiveEnd
			return nil
		} else if err != nil {
			return err
		}
		archive.addLine(line)
		archive.scannedBytes += int64(len(line))
	}
}

// readLine returns the line of round. The error wraps fs.ErrNotExist if there is none.
func (archive *archiveReader) readLine(round uint64) ([]byte, error) {
	file, err := os.Open(archive.path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	err = archive.scanLines(file)
	if err != nil {
		return nil, err
	}
	location, isFound := archive.locations[round]
	if !isFound {
		return nil, fs.ErrNotExist
	}
	line := make([]byte, location.sizeBytes)
	_, err = file.ReadAt(line, location.offset)
	return line, err
}

// findFirstRound returns the least of limit and the archived rounds.
func (archive *archiveReader) findFirstRound(limit uint64) (uint64, error) {
	_, err := archive.readLine(limit)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for round := range archive.locations {
		limit = min(limit, round)
	}
	if limit > 1 && archive.mayHaveLost(limit-1) {
		limit-- // One damaged record stands for the lost start of the archive, whose rounds are unknown.
	}
	return limit, nil
}

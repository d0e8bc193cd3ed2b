package report

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/wire"
)

// Names in the output directory.
const (
	genesisFileName         = "genesis.json"
	keysFileName            = "validator_keys.txt"
	historyFileName         = "history.jsonl"
	reportFileName          = "report.json"
	validatorsDirectoryName = "validators"
	// Only a scenario with studies has the remaining ones.
	statementsDirectoryName = "statements"
	probesFileName          = "probes.jsonl"
	memberFilesFileName     = "member_files.json"
)

// ClearOutput creates directory and removes the files that an earlier run has written to it.
func ClearOutput(directory string) error {
	problems := []error{os.MkdirAll(directory, 0o755)}
	for _, name := range []string{
		genesisFileName, keysFileName, historyFileName, reportFileName, validatorsDirectoryName,
		statementsDirectoryName, probesFileName, memberFilesFileName,
	} {
		problems = append(problems, os.RemoveAll(filepath.Join(directory, name)))
	}
	return errors.Join(problems...)
}

func (run *mergedRun) writeOutput(directory string, report *Report) error {
	genesis, genesisError := run.genesis.Format()
	figures, reportError := json.MarshalIndent(report, "", "  ")
	if err := errors.Join(genesisError, reportError, ClearOutput(directory)); err != nil {
		return err
	}
	var keys strings.Builder
	for _, key := range run.log.committee.Keys {
		keys.WriteString(auditlog.FormatVerifierKey(key) + "\n")
	}
	problems := []error{
		os.WriteFile(filepath.Join(directory, genesisFileName), genesis, 0o644),
		os.WriteFile(filepath.Join(directory, keysFileName), []byte(keys.String()), 0o644),
		os.WriteFile(filepath.Join(directory, reportFileName), append(figures, '\n'), 0o644),
		run.writeHistory(filepath.Join(directory, historyFileName)),
	}
	if run.scenario.HasStudies() {
		problems = append(problems, run.writeStudyOutput(directory))
	}
	files := fileDeduplicator{}
	for _, export := range run.exports {
		problems = append(problems, run.writeExport(filepath.Join(directory, validatorsDirectoryName,
			strconv.Itoa(export.Validator)), export, files))
	}
	return errors.Join(problems...)
}

func (run *mergedRun) writeHistory(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for round := 1; round <= run.scenario.RoundCount; round++ {
		for _, workstation := range run.workstations {
			line := run.history[credit{round, workstation.Index}]
			if err == nil && (line.Study != "" || !run.scenario.HasStudies()) {
				err = encoder.Encode(line)
			}
		}
	}
	return errors.Join(err, buffer.Flush(), file.Close())
}

func (run *mergedRun) writeExport(directory string, export record.Export, files fileDeduplicator) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	problems := []error{
		os.WriteFile(filepath.Join(directory, "checkpoint"), []byte(export.Checkpoint), 0o644),
		files.writeFile(filepath.Join(directory, "entries.jsonl"), export.LogDigest, func() ([]byte, error) {
			return run.log.getExportedText(export)
		}),
	}
	writeArtifact := func(kind, extension string, round int, digest wire.Digest) error {
		path := filepath.Join(directory, fmt.Sprintf("%s-%d.%s", kind, round, extension))
		return files.writeFile(path, digest, func() ([]byte, error) {
			path, err := run.findContent(digest)
			if err != nil {
				return nil, fmt.Errorf("%s of validator %d in round %d: %w", kind, export.Validator, round, err)
			}
			return os.ReadFile(path)
		})
	}
	for round, digest := range export.Aggregates {
		problems = append(problems, writeArtifact("aggregate", "bin", round, digest))
	}
	for round, digest := range export.Models {
		problems = append(problems, writeArtifact("model", "safetensors", round, digest))
	}
	return errors.Join(problems...)
}

// fileDeduplicator holds the first path of each content, to which later files are hard links.
type fileDeduplicator map[wire.Digest]string

func (files fileDeduplicator) writeFile(path string, digest wire.Digest, readContent func() ([]byte, error)) error {
	if firstPath, isWritten := files[digest]; isWritten {
		return os.Link(firstPath, path)
	}
	content, err := readContent()
	if err != nil {
		return err
	}
	if actual := wire.HashBytes(content); actual != digest {
		return fmt.Errorf("the content for %s has digest %s, expected %s", path, actual, digest)
	}
	files[digest] = path
	return os.WriteFile(path, content, 0o644)
}

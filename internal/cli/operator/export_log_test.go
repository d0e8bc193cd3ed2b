package operator

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/store"
)

func TestVersion1LogIsExportedFromDataAndFromABackup(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, restoreBackup(version1DataBackup, directory))
	genesis, err := audit.ParseGenesis(readFile(t, directory, "genesis.json"))
	requireNoError(t, err)
	for _, source := range []string{directory, version1DataBackup} {
		exportLog := ExportLog
		if source == version1DataBackup {
			exportLog = ExportBackupLog
		}
		outputDirectory := filepath.Join(t.TempDir(), "new", "log")
		if source == version1DataBackup {
			// The root of a disk that a file manager has opened.
			requireNoError(t, errors.Join(os.MkdirAll(filepath.Join(outputDirectory, "lost+found", "#12"), 0o700),
				os.WriteFile(filepath.Join(outputDirectory, ".DS_Store"), nil, 0o600)))
		}
		export, err := exportLog(t.Context(), source, outputDirectory)
		requireNoError(t, err)
		report, err := audit.Verify(t.Context(), genesis, outputDirectory)
		requireNoError(t, err)
		if report.Checkpoint.Size != export.EntryCount || report.PublishedRoundCount < 2 {
			t.Errorf("%s gives %+v, expected %d entries and 2 rounds or more", source, report, export.EntryCount)
		}
		_, err = exportLog(t.Context(), source, outputDirectory)
		requireError(t, err, "is not empty")
		siblings, _ := os.ReadDir(filepath.Dir(outputDirectory))
		if extracted, _ := filepath.Glob(outputDirectory + "/.fedledger-*"); len(siblings) != 1 || extracted != nil {
			t.Errorf("%s leaves %v and %v, expected only the output directory", source, siblings, extracted)
		}
	}
	_, err = ExportBackupLog(t.Context(), version1DefaultBackup, t.TempDir())
	requireError(t, err, "holds no ledger")
}

func TestDamagedLogIsNeitherExportedNorBackedUp(t *testing.T) {
	const entryTable = "logstore/v1/entry"
	for expected, damage := range map[string]*store.Batch{
		"entry 3 of":     new(store.Batch).DeleteRange(store.NewKey(entryTable, 3), store.NewKey(entryTable, 4)),
		"does not match": new(store.Batch).Set(store.NewKey(entryTable, 3), []byte("{}")),
	} {
		directory, disk := createValidator(t)
		disk.Write(damage)
		requireNoError(t, disk.Close())
		outputDirectory := t.TempDir()
		_, err := ExportLog(t.Context(), directory, outputDirectory)
		requireError(t, err, expected)
		requireError(t, writeBackup(t, directory, filepath.Join(outputDirectory, "backup.zip"), true), "1 log entries")
		if files, _ := os.ReadDir(outputDirectory); len(files) > 0 {
			t.Errorf("the failed commands leave %v, expected no file", files)
		}
	}
}

func TestExportRefusesAFileNameOutsideTheArchive(t *testing.T) {
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "backup.zip"))
	requireNoError(t, err)
	archive := zip.NewWriter(file)
	requireNoError(t, errors.Join(addContent(archive, "data/../outside/file", strings.NewReader("content")),
		archive.SetComment(backupFormat), archive.Close(), file.Close()))
	_, err = ExportBackupLog(t.Context(), file.Name(), filepath.Join(directory, "log"))
	requireError(t, err, "leaves the archive's root")
}

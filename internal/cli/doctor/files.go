package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/dashboard"
)

// checkKeyPermissions requires that only their owner can use keyDirectory and its files.
func checkKeyPermissions(keyDirectory string) (findings []Finding) {
	const check = "key permissions"
	entries, err := os.ReadDir(keyDirectory)
	if err != nil {
		return []Finding{{check, SeverityFailure, err.Error(),
			"Run this command as the validator's user, or get the key back with 'fedledger validator restore'."}}
	}
	paths := []string{keyDirectory}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(keyDirectory, entry.Name()))
	}
	for _, path := range paths {
		// A share key may have been rotated away since the listing.
		if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
			findings = append(findings, Finding{check, SeverityFailure,
				fmt.Sprintf("%s has mode %04o, which admits other users", path, info.Mode().Perm()),
				fmt.Sprintf("Run: chmod go= %q. If someone may have read the identity key, replace it with "+
					"'fedledger governance propose replace-key'.", path)})
		}
	}
	if findings == nil {
		return []Finding{newSuccess(check, "only their owner can use %s and its %d files", keyDirectory, len(entries))}
	}
	return findings
}

// checkDisk examines dataDirectory, or its nearest parent if the validator has not created it yet.
func checkDisk(dataDirectory string, isLightGateway bool) []Finding {
	directory := dataDirectory
	for directory != filepath.Dir(directory) {
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		directory = filepath.Dir(directory)
	}
	availableBytes, totalBytes, spaceErr := store.MeasureSpace(directory)
	duration, writeErr := timeSyncedWrite(directory)
	if spaceErr != nil {
		return []Finding{gradeWrite(directory, 0, spaceErr)}
	}
	reserveBytes := dashboard.ComputeDiskReserve(totalBytes, isLightGateway)
	return []Finding{gradeSpace(directory, availableBytes, reserveBytes), gradeWrite(directory, duration, writeErr)}
}

func timeSyncedWrite(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, ".doctor-*.tmp")
	if err != nil {
		return 0, err
	}
	startedAt := time.Now()
	_, err = file.Write(make([]byte, 4096))
	err = errors.Join(err, file.Sync())
	return time.Since(startedAt), errors.Join(err, file.Close(), os.Remove(file.Name()))
}

func gradeSpace(directory string, availableBytes, reserveBytes uint64) Finding {
	finding := newSuccess("disk space", "%.1f GiB available in %s", float64(availableBytes)/(1<<30), directory)
	if availableBytes < reserveBytes {
		finding.Severity = SeverityWarning
		finding.Fix = fmt.Sprintf("Make at least %.1f GiB available, or stop the process and move data_directory to "+
			"a larger disk.", float64(reserveBytes)/(1<<30))
	}
	if availableBytes < dashboard.MinAvailableBytes {
		finding.Severity = SeverityFailure
	}
	return finding
}

func gradeWrite(directory string, duration time.Duration, err error) Finding {
	if err != nil {
		return Finding{"disk write", SeverityFailure, err.Error(),
			"Make data_directory a directory that the validator's user can write to, on a healthy disk."}
	}
	finding := newSuccess("disk write", "a synced write in %s took %v", directory, duration.Round(100*time.Microsecond))
	if duration > dashboard.MaxSyncTime {
		finding.Severity = SeverityWarning
		finding.Fix = "Move data_directory to a local SSD that no other heavy writer uses: every vote waits for a sync."
	}
	return finding
}

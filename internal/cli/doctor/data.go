package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

const (
	dataCheck  = "stored data"
	restartFix = "Start or restart the validator, which finds the damage and refills from its peers. Check the disk."
	refillFix  = "Let the validator run with its peers reachable; it fetches what is missing."
)

// checkData reads all records and blobs in dataDirectory.
func checkData(ctx context.Context, dataDirectory string, isLightGateway bool) []Finding {
	var findings []Finding
	if names, _ := fs.Glob(os.DirFS(dataDirectory), store.QuarantinePrefix+"*"); len(names) > 0 {
		findings = append(findings, Finding{dataCheck, SeverityWarning,
			fmt.Sprintf("the validator has moved corrupt records to %q in %s", names, dataDirectory),
			"Check the disk. Delete those directories once the validator is ready and no entry is missing."})
	}
	var report *integrity.Report
	view, err := store.OpenView(dataDirectory)
	if err == nil {
		defer view.Close()
		report, err = integrity.Check(view, ctx.Err)
	}
	switch {
	case errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrRolledBack):
		return append(findings, Finding{dataCheck, SeverityFailure, err.Error(), restartFix})
	case errors.Is(err, store.ErrUnfinishedRestore):
		return append(findings, Finding{dataCheck, SeverityFailure, err.Error(),
			"Remove the cause of the restore's failure, such as a full disk, and run the same command again."})
	case err != nil:
		return append(findings, Finding{dataCheck, SeverityFailure, err.Error(),
			"Run this command as the validator's user. If the data is damaged, stop the validator, " +
				"move data_directory aside and start it again; it refills from its peers."})
	}
	// A standby of format 2 stored a ledger without its models, which no light gateway uses.
	if isLightGateway {
		report.MissingEntryCount, report.MissingArtifacts = 0, nil
	}
	return append(findings, gradeData(report)...)
}

func gradeData(report *integrity.Report) (findings []Finding) {
	addFinding := func(severity Severity, fix, format string, arguments ...any) {
		findings = append(findings, Finding{dataCheck, severity, fmt.Sprintf(format, arguments...), fix})
	}
	if count := report.DamagedEntryCount; count > 0 {
		addFinding(SeverityFailure, restartFix, "%d of %d log entries are damaged", count, report.LogSize)
	}
	if count := report.MissingEntryCount; count > 0 {
		addFinding(SeverityFailure, refillFix, "%d of %d log entries are missing", count, report.LogSize)
	}
	if len(report.DamagedBlobs) > 0 {
		addFinding(SeverityFailure, restartFix, "blobs %q fail their checksums", report.DamagedBlobs)
	}
	// A healthy validator also lacks them for a moment, if a quorum has computed them first.
	if len(report.MissingArtifacts) > 0 {
		addFinding(SeverityWarning, refillFix, "the models or aggregates %v are missing", report.MissingArtifacts)
	}
	if findings == nil {
		addFinding(SeverityOK, "", "all records and blobs are intact, with %d log entries", report.LogSize)
		if count := report.UnreadSegmentCount; count > 0 {
			findings[0].Detail += fmt.Sprintf("; %d older segments exist, which 'validator verify' reads", count)
		}
	}
	return findings
}

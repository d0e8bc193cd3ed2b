package doctor

import (
	"fmt"
	"path/filepath"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/trustfile"
)

// checkHistory reads files only, so it also reports a conflict while the validator is stopped.
func checkHistory(directory string) Finding {
	const check = "history"
	conflict, err := trustfile.Directory(directory).LoadConflict()
	if conflict != nil {
		err = fmt.Errorf("the ledger has two certified histories: %s", conflict.Reason)
	}
	if err != nil {
		return Finding{check, SeverityFailure, err.Error(), fmt.Sprintf("Keep the data directory, and send %s to the "+
			"other hospitals and the auditors. Then follow 'Two certified histories' in docs/recovery.md.",
			filepath.Join(directory, trustfile.ConflictFileName))}
	}
	_, verifier, err := founding.LoadTrust(directory)
	if err != nil {
		return Finding{check, SeverityFailure, err.Error(), "Move " + trustfile.EpochsFileName + " away, and run " +
			"'fedledger genesis install' with a file from another hospital's 'fedledger genesis export'."}
	}
	return newSuccess(check, "no conflict is known, and epoch %d is trusted, with fingerprint %v",
		verifier.GetEpoch(), verifier.ComputeFingerprint())
}

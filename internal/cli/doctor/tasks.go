package doctor

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/host"
)

// checkTasks reports the background tasks of the running process.
func checkTasks(failures []host.TaskFailure) (findings []Finding) {
	for _, failure := range failures {
		detail := fmt.Sprintf("failing since %s: %s", failure.Since.UTC().Format(time.RFC3339), failure.Cause)
		findings = append(findings, Finding{failure.FormatTitle(), SeverityWarning, detail, failure.Fix})
	}
	return findings
}

// checkKeyDirectory finds the cause of a failed rotation before one is due, and while the validator is stopped.
func checkKeyDirectory(keyDirectory string) []Finding {
	if _, err := timeSyncedWrite(keyDirectory); err != nil {
		detail := fmt.Sprintf("the share key cannot rotate: %v", err)
		return []Finding{{"key directory", SeverityWarning, detail, host.TaskShareKeyRotation.Fix}}
	}
	return nil
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/durable/textfile"
)

const auditorKeyUsage = "directory with the identity.key of an enrolled auditor"

// auditVerdicts gives each negative verdict an exit code. Code 2 is that of a Go panic.
var auditVerdicts = map[error]int{audit.ErrTampered: 3, audit.ErrIncomplete: 4, audit.ErrRollback: 5, audit.ErrFork: 6}

// classifyError returns the exit code of a command that failed with err, and the audit verdict that err wraps, if any.
func classifyError(err error) (exitCode int, verdictName string) {
	for verdict, exitCode := range auditVerdicts {
		if errors.Is(err, verdict) {
			return exitCode, verdict.Error()
		}
	}
	return 1, ""
}

func newAuditCommand() *cobra.Command {
	return newGroupCommand("audit", "Copy the ledger's log, verify it offline and account by it",
		newAuditSyncCommand(), newAuditVerifyCommand(), newAuditStatementCommand(), newAuditProveCommand(),
		newAuditLineageCommand(),
		newAuditQueryCommand(), newAuditReceiptCommand(), newAuditCompressCommand(), newAuditWitnessCommand(),
		newAuditLogKeyCommand())
}

// configureAuditCommand adds the flags and the output that all audit commands share.
type auditAction func(genesis *audit.Genesis, arguments []string) (*report, error)

// configureAuditCommand is configureReportCommand with a genesis file. A negative verdict has a JSON form too.
func configureAuditCommand(command *cobra.Command, action auditAction) *cobra.Command {
	genesisPath := command.Flags().String("genesis", "genesis.json",
		"the ledger's genesis file, from a source that you trust")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		genesis, err := textfile.ParseFile(*genesisPath, audit.ParseGenesis)
		if err != nil {
			return nil, fmt.Errorf("--genesis: %w", err)
		}
		result, err := action(genesis, arguments)
		if _, verdictName := classifyError(err); verdictName != "" {
			result = &report{map[string]string{"verdict": verdictName, "reason": err.Error()}, func(io.Writer) {}}
		}
		return result, err
	})
}

func newAuditSyncCommand() *cobra.Command {
	var options audit.SyncOptions
	command := &cobra.Command{
		Use:   "sync DIRECTORY",
		Args:  cobra.ExactArgs(1),
		Short: "Copy the log from the validators, or bring a copy up to date",
		Long: `Copy the log from the validators into DIRECTORY. An interrupted copy resumes. The local checkpoint
only moves forward: a rollback (exit code 5) or a fork (6) is refused, and both checkpoints are saved in
DIRECTORY/conflicts.`,
	}
	command.Flags().StringVar(&options.KeyDirectory, "key-directory", ".", auditorKeyUsage)
	command.Flags().StringArrayVar(&options.Validators, "validator", nil,
		"ask only this source: the name of a hospital with a validator, or KEY@HOST:PORT (repeatable)")
	return configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		result, err := audit.Sync(command.Context(), genesis, paths[0], options)
		if err != nil {
			return nil, err
		}
		printFailures(command, result.Failures)
		command.PrintErrf("trusting the validators of epoch %d and later; ", result.TrustedEpoch.Number)
		command.PrintErrf("compare the fingerprint of epoch %d with a hospital's: %s\n",
			result.LatestEpoch.Number, result.LatestEpoch.Fingerprint)
		return newReport(result, "%d new entries from %s\ncheckpoint: %s",
			result.NewEntryCount, result.Validator, result.Checkpoint), nil
	})
}

func printFailures(command *cobra.Command, failures map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		command.PrintErrf("warning: %s: %q\n", name, failures[name])
	}
}

func newAuditCompressCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compress DIRECTORY",
		Short: "Move the entries of a copy of the log into compressed segments, as 'sync' does",
		Long: `Move each 65,536 entries of DIRECTORY/entries.jsonl into a Zstandard file in DIRECTORY/segments.
All commands read segments. 'verify' needs them all,
and the others work without archived ones that they do not read.`,
		Args: cobra.ExactArgs(1),
	}
	return configureAuditCommand(command, func(genesis *audit.Genesis, arguments []string) (*report, error) {
		paths, err := audit.Compress(command.Context(), genesis, arguments[0])
		if err != nil {
			return nil, err
		}
		return newReport(map[string][]string{"segments": append([]string{}, paths...)},
			"new segments: %s", cmp.Or(strings.Join(paths, ", "), "none")), nil
	})
}

func newAuditVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify DIRECTORY",
		Args:  cobra.ExactArgs(1),
		Short: "Verify a copy of the log offline",
		Long: `Verify the quorums across all changes of validators, the Merkle root, each workstation's own
signature, one credit for each workstation and round, each round's counts, and the evidence for each verdict.

Exit codes: 0 valid, 3 tampered, 4 incomplete, 6 a witness has cosigned another log, 1 any other error.`,
	}
	return configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		verified, err := audit.Verify(command.Context(), genesis, paths[0])
		if err != nil {
			return nil, err
		}
		result := struct {
			Verdict string `json:"verdict"`
			*audit.Report
		}{"valid", verified}
		var furtherLines string
		if privacy := verified.Privacy; privacy != nil {
			furtherLines = "\nprivacy: " + describePrivacyReport(privacy)
		}
		for _, study := range verified.Studies {
			furtherLines += fmt.Sprintf("\nstudy %s: %d releases", study.Name, study.ReleaseCount)
			if study.Privacy != nil {
				furtherLines += ", " + describePrivacyReport(study.Privacy)
			}
		}
		if verified.Warning != "" {
			furtherLines += "\nwarning: " + verified.Warning
		}
		return newReport(result, "valid: %s, %d contributions; signed in epoch %d\ncheckpoint: %s\nwitnessed: %s%s",
			describeRoundCounts(verified), verified.ContributionCount, verified.Epoch, verified.Checkpoint,
			describeWitnessedEntries(verified), furtherLines), nil
	})
}

func describeWitnessedEntries(report *audit.Report) string {
	if report.WitnessedEntryCount == 0 {
		return "not checked; only --witness-policy detects a rewrite by a quorum before this copy's first sync"
	}
	return fmt.Sprintf("the first %d of %d entries", report.WitnessedEntryCount, report.Checkpoint.Size)
}

func describeRoundCounts(report *audit.Report) string {
	text := fmt.Sprintf("%d published rounds, %d aborted rounds", report.PublishedRoundCount, report.AbortedRoundCount)
	if report.FailedRoundCount > 0 {
		text += fmt.Sprintf(", %d failed rounds", report.FailedRoundCount)
	}
	if report.SkippedRoundCount+report.GuiltyVerdictCount+report.OverdueVerdictCount > 0 {
		text += fmt.Sprintf(", %d skipped aggregates, %d guilty and %d overdue verdicts",
			report.SkippedRoundCount, report.GuiltyVerdictCount, report.OverdueVerdictCount)
	}
	return text
}

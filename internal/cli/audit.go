package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
)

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
		newAuditSyncCommand(), newAuditVerifyCommand(), newAuditStatementCommand(), newAuditProveCommand())
}

// auditAction returns the JSON form of a command's result, and a function that prints its text form.
type auditAction func(genesis *audit.Genesis, directory string) (result any, printText func() error, err error)

// configureAuditCommand adds the argument, the flags and the output that all audit commands share.
func configureAuditCommand(command *cobra.Command, action auditAction) *cobra.Command {
	genesisPath := command.Flags().String("genesis", "genesis.json",
		"the ledger's genesis file, from a source that you trust")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.Use, command.Args = command.Use+" DIRECTORY", cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesisFile, err := os.ReadFile(*genesisPath)
		if err != nil {
			return fmt.Errorf("--genesis: %w", err)
		}
		genesis, err := audit.ParseGenesis(genesisFile)
		if err != nil {
			return fmt.Errorf("%s: %w", *genesisPath, err)
		}
		result, printText, err := action(genesis, arguments[0])
		switch _, verdictName := classifyError(err); {
		case verdictName != "" && *isJSON:
			return errors.Join(err, writeJSON(command.OutOrStdout(),
				map[string]string{"verdict": verdictName, "reason": err.Error()}))
		case err != nil:
			return err
		case *isJSON:
			return writeJSON(command.OutOrStdout(), result)
		default:
			return printText()
		}
	}
	return command
}

func newAuditSyncCommand() *cobra.Command {
	var options audit.SyncOptions
	command := &cobra.Command{
		Use:   "sync",
		Short: "Copy the log from the validators, or bring a copy up to date",
		Long: `Copy the log from the validators into DIRECTORY. An interrupted copy resumes. The local checkpoint
only moves forward: a rollback (exit code 5) or a fork (6) is refused, and both checkpoints are saved in
DIRECTORY/conflicts.`,
	}
	command.Flags().StringVar(&options.KeyDirectory,
		"key-directory", ".", "directory with the identity.key of an enrolled auditor")
	command.Flags().StringArrayVar(&options.Validators, "validator", nil,
		"ask only this validator: a hospital's name or KEY@HOST:PORT (repeatable)")
	return configureAuditCommand(command, func(genesis *audit.Genesis, directory string) (any, func() error, error) {
		result, err := audit.Sync(command.Context(), genesis, directory, options)
		return result, func() error {
			for _, name := range slices.Sorted(maps.Keys(result.Failures)) {
				command.PrintErrf("warning: %s: %q\n", name, result.Failures[name])
			}
			command.PrintErrf("trusting the validators of epoch %d and later; ", result.TrustedEpoch.Number)
			command.PrintErrf("compare the fingerprint of epoch %d with a hospital's: %s\n",
				result.LatestEpoch.Number, result.LatestEpoch.Fingerprint)
			_, err := fmt.Fprintf(command.OutOrStdout(), "%d new entries from %s\ncheckpoint: %s\n",
				result.NewEntryCount, result.Validator, result.Checkpoint)
			return err
		}, err
	})
}

func newAuditVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Verify a copy of the log offline",
		Long: `Verify the quorums across all changes of validators, the Merkle root, each workstation's own
signature, one credit for each workstation and round, each round's counts, and the evidence for each verdict.

Exit codes: 0 valid, 3 tampered, 4 incomplete, 1 any other error.`,
	}
	return configureAuditCommand(command, func(genesis *audit.Genesis, directory string) (any, func() error, error) {
		report, err := audit.Verify(command.Context(), genesis, directory)
		result := struct {
			Verdict string `json:"verdict"`
			*audit.Report
		}{"valid", report}
		return result, func() error {
			_, err := fmt.Fprintf(command.OutOrStdout(),
				"valid: %s, %d contributions; signed in epoch %d\ncheckpoint: %s\n",
				describeRoundCounts(report), report.ContributionCount, report.Epoch, report.Checkpoint)
			return err
		}, err
	})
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

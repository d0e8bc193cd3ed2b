package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
)

func newAuditStatementCommand() *cobra.Command {
	var period audit.Period
	command := &cobra.Command{
		Use:   "statement",
		Short: "Verify a copy of the log and print each hospital's credit as CSV",
		Long: `Verify a copy of the log and print each hospital's credit as CSV. A round belongs to the period
[--from, --to) that holds the agreed time of its result. A time is a UTC date (2027-01-31) or
RFC 3339 (2027-01-31T12:00:00Z).`,
		Example: "  fedledger audit statement --genesis genesis.json --from 2027-01-01 --to 2027-02-01 log/",
	}
	timeFormats := []string{time.DateOnly, time.RFC3339Nano}
	command.Flags().TimeVar(&period.From, "from", time.Time{}, timeFormats, "start of the period, included")
	command.Flags().TimeVar(&period.To, "to", time.Time{}, timeFormats, "end of the period, excluded")
	return configureAuditCommand(command, func(genesis *audit.Genesis, directory string) (any, func() error, error) {
		statement, err := audit.ComputeStatement(command.Context(), genesis, directory, period)
		if err == nil && !period.To.IsZero() && !statement.IsFinal {
			command.PrintErrln("warning: no round in this copy ended at or after --to, so the statement is not final")
		}
		return statement, func() error { return statement.WriteCSV(command.OutOrStdout()) }, err
	})
}

func newAuditProveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prove --workstation NAME --round NUMBER",
		Short: "Show that a workstation was credited in a round, or that it was not",
		Long: `Verify a copy of the log and show that a workstation was credited in a round, or that it was not. Both
answers have exit code 0. With --json, the proof of a credit is a receipt that needs only a genesis file.`,
	}
	workstation := command.Flags().String("workstation", "", "the workstation's enrolled name")
	round := command.Flags().Uint64("round", 0, "the round's number")
	return configureAuditCommand(command, func(genesis *audit.Genesis, directory string) (any, func() error, error) {
		if *workstation == "" || *round == 0 {
			return nil, nil, errors.New("--workstation and --round are required, and rounds start at 1")
		}
		proof, err := audit.ProveCredit(command.Context(), genesis, directory, *workstation, *round)
		return proof, func() error { return writeCreditProof(command.OutOrStdout(), proof) }, err
	})
}

func writeCreditProof(output io.Writer, proof *audit.CreditProof) error {
	answer, evidence := "credited", fmt.Sprintf("Entry %d credits it with %d samples:", proof.Index, proof.SampleCount)
	if !proof.IsCredited {
		answer, evidence = "not credited", fmt.Sprintf("None of the round's entries, %d to %d, credits it. The last "+
			"is the result:", proof.FirstIndex, proof.Index)
	}
	_, err := fmt.Fprintf(output, "%s: %q of %q in round %d (%s)\n%s\n\n%s\n\n%s",
		answer, proof.Workstation, proof.Hospital, proof.Round,
		cmp.Or(proof.Outcome, "in progress"), evidence, proof.Entry, proof.Proof)
	return err
}

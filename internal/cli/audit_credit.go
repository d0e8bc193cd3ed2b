package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
)

func newAuditStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement DIRECTORY",
		Args:  cobra.ExactArgs(1),
		Short: "Verify a copy of the log and print each hospital's or workstation's credit as CSV",
		Long: `Verify a copy of the log and print each hospital's credit as CSV. A round belongs to the --month, or the
period [--from, --to), that holds the agreed time of its result. A time is a date (2027-01-31) in --time-zone, or
RFC 3339 (2027-01-31T12:00:00Z). --rounds selects by number, as the dashboard does.`,
		Example: "  fedledger audit statement --genesis genesis.json --month 2027-01 --time-zone Europe/Berlin log/",
	}
	var flags periodFlags
	flags.registerFlags(command)
	isByWorkstation := command.Flags().Bool("by-workstation", false, "print one row for each workstation")
	isForExcel := command.Flags().Bool("excel", false,
		"start with a UTF-8 byte order mark, without which Excel garbles accented names")
	return configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		if isJSON, _ := command.Flags().GetBool("json"); isJSON && *isForExcel {
			return nil, errors.New("--excel excludes --json")
		}
		statement, err := flags.computeStatement(command, genesis, paths[0])
		if err != nil {
			return nil, err
		}
		if statement.LastRound > 0 && !statement.IsFinal {
			command.PrintErrf("warning: the statement is not final until round %d has ended in this copy, witnessed "+
				"under --witness-policy. It counts only the rounds that have ended\n", statement.LastRound+1)
		} else if !statement.To.IsZero() && !statement.IsFinal {
			command.PrintErrln("warning: the statement is not final until this copy has a round that ended after the " +
				"period. After a gap of over 5 minutes between rounds, it also needs a round that is later by that " +
				"gap, or by 7 days. Under --witness-policy, only witnessed rounds count")
		}
		writeCSV := statement.WriteWorkstationCSV
		if !*isByWorkstation {
			writeCSV = statement.WriteCSV
			statement.Workstations = nil
		}
		// The table's Flush reports a failed write.
		return &report{statement, func(output io.Writer) {
			if *isForExcel {
				_, _ = io.WriteString(output, "\ufeff")
			}
			_ = writeCSV(output)
		}}, nil
	})
}

func newAuditProveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prove --workstation NAME --round NUMBER DIRECTORY",
		Args:  cobra.ExactArgs(1),
		Short: "Show that a workstation was credited in a round, or that it was not",
		Long: `Verify a copy of the log and show that a workstation was credited in a round, or that it was not. Both
answers have exit code 0. With --json, the proof of a credit is a receipt that needs only a genesis file.`,
	}
	workstation := command.Flags().String("workstation", "", "the workstation's enrolled name")
	round := command.Flags().Uint64("round", 0, "the round's number")
	return configureWitnessedCommand(command, func(genesis *audit.Genesis, paths []string) (*report, error) {
		if *workstation == "" || *round == 0 {
			return nil, errors.New("--workstation and --round are required, and rounds start at 1")
		}
		proof, err := audit.ProveCredit(command.Context(), genesis, paths[0], *workstation, *round)
		if err != nil {
			return nil, err
		}
		return newCreditReport(proof), nil
	})
}

func newCreditReport(proof *audit.CreditProof) *report {
	answer, evidence := "credited", fmt.Sprintf("Entry %d credits it with %d samples:", proof.Index, proof.SampleCount)
	if !proof.IsCredited {
		answer, evidence = "not credited", fmt.Sprintf("None of the round's entries, %d to %d, credits it. The last "+
			"is the result:", proof.FirstIndex, proof.Index)
	}
	return newReport(proof, "%s: %q of %q in round %d (%s)\n%s\n\n%s\n\n%s",
		answer, proof.Workstation, proof.Hospital, proof.Round,
		cmp.Or(proof.Outcome, "in progress"), evidence, proof.Entry, strings.TrimSuffix(proof.Proof, "\n"))
}

package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/doctor"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check a validator's configuration, keys, disk, peers and clock, and name each fix",
		Long: "Check a validator's configuration, key permissions, disk, peers and clock, and name the fix for each " +
			"problem.\n" +
			"Run it as the validator's user and with its HTTPS_PROXY. The exit code is 1 after a failure, and 0 " +
			"after warnings alone.",
		Args: cobra.NoArgs,
	}
	directory := addValidatorDirectoryFlag(command)
	return configureReportCommand(command, func([]string) (_ *report, err error) {
		findings, failureCount := doctor.RunChecks(command.Context(), *directory), 0
		for _, finding := range findings {
			if finding.Severity == doctor.SeverityFailure {
				failureCount++
				err = fmt.Errorf("%d of %d findings are failures", failureCount, len(findings))
			}
		}
		return &report{map[string]any{"ok": err == nil, "findings": findings}, func(table io.Writer) {
			for _, finding := range findings {
				fmt.Fprintf(table, "%s\t%s\t%s\n", finding.Severity, finding.Check, finding.Detail)
				if finding.Fix != "" {
					fmt.Fprintf(table, "\t\tFix: %s\n", finding.Fix)
				}
			}
		}}, err
	})
}

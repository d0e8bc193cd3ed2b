package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
)

func newAuditLogKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log-key",
		Short: "Print the origin and the key with which a witness accepts 'audit witness'",
		Args:  cobra.NoArgs,
	}
	keyDirectory := command.Flags().String("key-directory", ".", auditorKeyUsage)
	return configureAuditOutput(command, func(genesis *audit.Genesis, _ []string) (any, func() error, error) {
		key, err := audit.ComputeLogKey(genesis, *keyDirectory)
		return key, func() error {
			_, err := fmt.Fprintln(command.OutOrStdout(), key.Origin, key.VerifierKey)
			return err
		}, err
	})
}

func newAuditWitnessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "witness --witness-policy FILE DIRECTORY",
		Short: "Have outside witnesses cosign a copy of the log",
		Long: `Submit the checkpoint of DIRECTORY to each witness of the policy, by C2SP tlog-witness, and write the
cosignatures to DIRECTORY/witnessed.json. Run it after each 'audit sync', and publish that file to other auditors.

Exit codes: 0 the policy is satisfied, 5 a witness has cosigned a longer log, 6 another log, 1 any other error.`,
		Args: cobra.ExactArgs(1),
	}
	keyDirectory := command.Flags().String("key-directory", ".", auditorKeyUsage)
	policyPath := command.Flags().String("witness-policy", "", "C2SP tlog-policy file with the witnesses' URLs")
	return configureAuditOutput(command, func(genesis *audit.Genesis, arguments []string) (any, func() error, error) {
		if *policyPath == "" {
			return nil, nil, errors.New("--witness-policy is required")
		}
		policy, err := loadAuditFile("--witness-policy", *policyPath, audit.ParseWitnessPolicy)
		if err != nil {
			return nil, nil, err
		}
		result, err := audit.SubmitCheckpoint(command.Context(), genesis, arguments[0], *keyDirectory, policy)
		return result, func() error {
			printFailures(command, result.Failures)
			_, err := fmt.Fprintf(command.OutOrStdout(), "cosigned by %s; publish %s\ncheckpoint: %s\n",
				strings.Join(result.Witnesses, ", "), result.Path, result.Checkpoint)
			return err
		}, err
	})
}

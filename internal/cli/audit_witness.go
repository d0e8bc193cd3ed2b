package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/durable/textfile"
)

func newAuditLogKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log-key",
		Short: "Print the origin and the key with which a witness accepts 'audit witness'",
		Args:  cobra.NoArgs,
	}
	keyDirectory := command.Flags().String("key-directory", ".", auditorKeyUsage)
	return configureAuditCommand(command, func(genesis *audit.Genesis, _ []string) (*report, error) {
		key, err := audit.ComputeLogKey(genesis, *keyDirectory)
		if err != nil {
			return nil, err
		}
		return newReport(key, "%s %s", key.Origin, key.VerifierKey), nil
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
	return configureAuditCommand(command, func(genesis *audit.Genesis, arguments []string) (*report, error) {
		policy, err := loadWitnessPolicy(*policyPath)
		if err != nil {
			return nil, err
		}
		result, err := audit.SubmitCheckpoint(command.Context(), genesis, arguments[0], *keyDirectory, policy)
		if err != nil {
			return nil, err
		}
		printFailures(command, result.Failures)
		return newReport(result, "cosigned by %s; publish %s\ncheckpoint: %s",
			strings.Join(result.Witnesses, ", "), result.Path, result.Checkpoint), nil
	})
}

// loadWitnessPolicy reads the file of --witness-policy.
func loadWitnessPolicy(path string) (*audit.WitnessPolicy, error) {
	if path == "" {
		return nil, errors.New("--witness-policy is required")
	}
	policy, err := textfile.ParseFile(path, audit.ParseWitnessPolicy)
	if err != nil {
		return nil, fmt.Errorf("--witness-policy: %w", err)
	}
	return policy, nil
}

// witnessFlags holds the options of each command that compares a log with the witnesses.
type witnessFlags struct {
	policyPath     string
	witnessedPaths []string
	maxAge         time.Duration
}

// configureWitnessedCommand is configureAuditCommand with the flags that add witnesses to the root of trust.
func configureWitnessedCommand(command *cobra.Command, action auditAction) *cobra.Command {
	var flags witnessFlags
	command.Flags().StringVar(&flags.policyPath, "witness-policy", "",
		"require the cosignatures that this C2SP tlog-policy file states")
	command.Flags().StringArrayVar(&flags.witnessedPaths, "witnessed", nil,
		"the witnessed.json that a witness's operator publishes; fetch it before the sync (repeatable)")
	command.Flags().DurationVar(&flags.maxAge, "witness-max-age", time.Hour,
		"the greatest age of the cosignatures, and of a round without any")
	return configureAuditCommand(command, func(genesis *audit.Genesis, arguments []string) (*report, error) {
		genesis, err := flags.requireWitnesses(command, genesis)
		if err != nil {
			return nil, err
		}
		return action(genesis, arguments)
	})
}

func (flags *witnessFlags) requireWitnesses(command *cobra.Command, genesis *audit.Genesis) (*audit.Genesis, error) {
	// An empty value, as from an unset shell variable, must not turn the check off.
	if !slices.ContainsFunc([]string{"witness-policy", "witnessed", "witness-max-age"}, command.Flags().Changed) {
		return genesis, nil
	}
	if flags.policyPath == "" || len(flags.witnessedPaths) == 0 {
		return nil, errors.New("--witness-policy and --witnessed are both required to compare the log with witnesses")
	}
	if flags.maxAge <= 0 {
		return nil, fmt.Errorf("--witness-max-age is %v, expected a positive duration", flags.maxAge)
	}
	policy, err := loadWitnessPolicy(flags.policyPath)
	if err != nil {
		return nil, err
	}
	options := audit.WitnessOptions{Policy: policy, Files: map[string][]byte{}}
	options.NotBefore = time.Now().Add(-flags.maxAge)
	for _, path := range flags.witnessedPaths {
		options.Files[path], err = textfile.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("--witnessed: %w", err)
		}
	}
	return genesis.RequireWitnesses(options)
}

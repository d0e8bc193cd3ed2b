package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/durable/textfile"
)

// loadAuditFile parses the file at path, which is the value of flagName.
func loadAuditFile[T any](flagName, path string, parse func([]byte) (*T, error)) (*T, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	parsed, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// witnessFlags holds the options of each command that compares a log with the witnesses.
type witnessFlags struct {
	policyPath     string
	witnessedPaths []string
	maxAge         time.Duration
}

func (flags *witnessFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&flags.policyPath, "witness-policy", "",
		"require the cosignatures that this C2SP tlog-policy file states")
	command.Flags().StringArrayVar(&flags.witnessedPaths, "witnessed", nil,
		"the witnessed.json that a witness's operator publishes; fetch it before the sync (repeatable)")
	command.Flags().DurationVar(&flags.maxAge, "witness-max-age", time.Hour,
		"the greatest age of the cosignatures, and of a round without any")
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
	policy, err := loadAuditFile("--witness-policy", flags.policyPath, audit.ParseWitnessPolicy)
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

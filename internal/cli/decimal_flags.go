package cli

import (
	"errors"
	"math/big"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerTypePattern = regexp.MustCompile(`^u?int\d*$`)

// decimalValue wraps an integer flag of pflag, which would parse a number with a leading zero as octal.
type decimalValue struct{ pflag.Value }

// Set parses text in base 10. The wrapped value checks the range.
func (value decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(strings.ReplaceAll(text, "_", ""), 10)
	if !isValid {
		return errors.New("expected a decimal integer")
	}
	return value.Value.Set(number.String())
}

// RequireDecimalFlags makes the integer flags of command and of all its subcommands decimal.
func RequireDecimalFlags(command *cobra.Command) {
	wrapValue := func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	}
	command.Flags().VisitAll(wrapValue)
	command.PersistentFlags().VisitAll(wrapValue)
	for _, subcommand := range command.Commands() {
		RequireDecimalFlags(subcommand)
	}
}

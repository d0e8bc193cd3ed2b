package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{NewRootCommand()}; len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = append(commands, command.Commands()...)
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
				return
			}
			flagCount++
			name := command.CommandPath() + " --" + flag.Name
			for text, expected := range map[string]string{
				"12": "12", "000000012": "12", "09": "9", "000": "0", "05000": "5000", "5_000": "5000", "0_10": "10",
			} {
				if err := flag.Value.Set(text); err != nil || flag.Value.String() != expected {
					t.Errorf("%s %s: value=%s, error=%v, expected %s", name, text, flag.Value, err, expected)
				}
			}
			for _, text := range []string{"", "0x10", "0o10", "0b10", "1.5", "99999999999999999999"} {
				if flag.Value.Set(text) == nil {
					t.Errorf("%s %q: value=%s, expected an error", name, text, flag.Value)
				}
			}
		})
	}
	if flagCount == 0 {
		t.Error("no command has an integer flag")
	}
}

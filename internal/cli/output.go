package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/durable"
)

// report is a command's result: value for --json, and otherwise what printText writes, with tab-separated columns.
type report struct {
	value     any
	printText func(table io.Writer)
}

// newReport returns the report of value whose text is the formatted arguments and a line end.
func newReport(value any, format string, arguments ...any) *report {
	return &report{value, func(table io.Writer) { fmt.Fprintln(table, fmt.Sprintf(format, arguments...)) }}
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// configureReportCommand adds --json to command and makes it print the report of run, also one that comes with an
// error.
func configureReportCommand(command *cobra.Command, run func(arguments []string) (*report, error)) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := run(arguments)
		switch {
		case result == nil:
			return err
		case *isJSON:
			return cmp.Or(err, writeJSON(command.OutOrStdout(), result.value))
		}
		table := newTable(command.OutOrStdout())
		result.printText(table)
		return cmp.Or(err, table.Flush())
	}
	return command
}

// writeOutputFile saves content at a path that the user gave. If that is standard output, the report of command goes to
// standard error, where it cannot corrupt content.
func writeOutputFile(command *cobra.Command, path string, content []byte) error {
	if output, isFile := command.OutOrStdout().(*os.File); isFile {
		outputInfo, outputErr := output.Stat()
		pathInfo, pathErr := os.Stat(path)
		if outputErr == nil && pathErr == nil && os.SameFile(outputInfo, pathInfo) {
			command.SetOut(command.ErrOrStderr())
		}
	}
	return durable.WriteOutputFile(path, content)
}

// writeJSON prints the output of a command that was given --json.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func printKeptPaths(command *cobra.Command, paths ...string) {
	for _, path := range paths {
		command.PrintErrf("%s exists and is unchanged\n", path)
	}
}

package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestCommandsReportVersionAndMistakes(t *testing.T) {
	for _, test := range []struct{ arguments, expectedOutput, expectedError string }{
		{"version", "protocol fedledger/6, data format 6", ""},
		{"validator", "Available Commands", ""},
		{
			"validator start",
			"",
			`unknown command "start" for "fedledger validator"; expected one of ` +
				`allow-first-start, backup, confirm-loss, export-log, restore, run, status`,
		},
		{"model inspect", "", "received 0; usage: fedledger model inspect FILE"},
		{"hospital init --name north --address 0.0.0.0:7400 --directory /dev/null/absent", "", "only a listener"},
		{"validator run --dir x", "", "see 'fedledger validator run --help'"},
		{"validator run --directory testdata/absent", "", "testdata/absent/config.toml"},
	} {
		var output strings.Builder
		root := NewRootCommand()
		root.SetOut(&output)
		root.SetArgs(strings.Fields(test.arguments))
		err := root.ExecuteContext(t.Context())
		if (err == nil) != (test.expectedError == "") ||
			(err != nil && !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%s: error %v, expected %q", test.arguments, err, test.expectedError)
		}
		if !strings.Contains(output.String(), test.expectedOutput) {
			t.Errorf("%s: output %q, expected %q", test.arguments, output.String(), test.expectedOutput)
		}
	}
}

func TestReportFailsIfItsOutputFails(t *testing.T) {
	reader, writer := io.Pipe()
	_ = reader.Close()
	for _, flag := range []string{"--json=false", "--json"} {
		root := NewRootCommand()
		root.SetArgs([]string{"auditor", "init", "--directory", t.TempDir(), flag})
		root.SetOut(writer)
		if err := root.Execute(); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("with %s the error is %v, expected %v", flag, err, io.ErrClosedPipe)
		}
	}
}

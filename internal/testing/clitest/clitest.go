// Package clitest lets a test binary act as fedledger, so that a test can start the command without building it.
package clitest

import (
	"os"
	"testing"

	"tavora.example/fedledger/internal/cli"
)

// CommandVariable is the environment variable that makes the test binary, and those that it starts, act as fedledger.
const CommandVariable = "FEDLEDGER_TEST_RUN_COMMAND"

// RunMain is the body of TestMain. It does not return.
func RunMain(m *testing.M) {
	if os.Getenv(CommandVariable) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// cancelingWriter ends a command once its output contains expected.
type cancelingWriter struct {
	text, expected string
	cancel         context.CancelFunc
}

func (writer *cancelingWriter) Write(data []byte) (int, error) {
	writer.text += string(data)
	if strings.Contains(writer.text, writer.expected) {
		writer.cancel()
	}
	return len(data), nil
}

func TestCommandReportsThatItsActionWaitsForTheNextRound(t *testing.T) {
	t.Parallel()
	_, layout, _ := startStandbyCluster(t, func(consortium *localcluster.Consortium) {
		consortium.Settings.CheckInTimeout = membership.Duration(10 * time.Minute)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	genesis, err := workstation.ParseGenesis([]byte(readFile(t, layout.GetGenesisPath())))
	requireNoError(t, err)
	key, err := workstation.LoadKey(layout.GetWorkstationDirectory(1))
	requireNoError(t, err)
	client, err := workstation.NewClient(workstation.Config{Genesis: genesis, Key: key})
	requireNoError(t, err)
	defer client.Close()
	round, err := client.WaitForRound(ctx, 1)
	requireNoError(t, err)
	requireNoError(t, round.CheckIn(ctx, 1)) // Round 1 now stays open until check_in_timeout.

	const expected = "limit of actions in round 1; waiting for round 2"
	errorOutput := &cancelingWriter{cancel: cancel, expected: expected}
	for count := 0; count <= governance.MaxActionsPerRound && err == nil; count++ {
		command := cli.NewRootCommand()
		command.SetOut(io.Discard)
		command.SetErr(errorOutput)
		command.SetArgs([]string{
			"hospital", "revoke", localcluster.GetWorkstationName(0), "--directory", layout.GetValidatorDirectory(0),
		})
		err = command.ExecuteContext(ctx)
	}
	if !strings.Contains(errorOutput.text, expected) {
		t.Errorf("the command prints %q and returns %v, expected %q", errorOutput.text, err, expected)
	}
}

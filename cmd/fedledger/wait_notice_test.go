package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/cli/localcluster"
)

func TestCommandReportsThatItsActionLacksAQuorum(t *testing.T) {
	t.Parallel()
	cluster, layout, _ := startStandbyCluster(t)
	for index := 1; index <= 2; index++ {
		cluster.GetProcess(index).Kill()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	errorOutput := &cancelingWriter{cancel: cancel, expected: "a quorum of validators"}
	command := cli.NewRootCommand()
	command.SetOut(io.Discard)
	command.SetErr(errorOutput)
	command.SetArgs([]string{
		"hospital", "revoke", localcluster.GetWorkstationName(0), "--directory", layout.GetValidatorDirectory(0),
	})
	err := command.ExecuteContext(ctx)
	if !strings.Contains(errorOutput.text, errorOutput.expected) {
		t.Errorf("the command prints %q and returns %v, expected %q", errorOutput.text, err, errorOutput.expected)
	}
}

package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/testing/querytest"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/validator"
)

// startMemoryValidators runs validators on in-memory connections until ctx ends. It replaces
// transport.DialContext, so its test must not be parallel.
func startMemoryValidators(ctx context.Context, t *testing.T) localcluster.Layout {
	layout := localcluster.Layout{Directory: t.TempDir()}
	consortium := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 1,
	}
	consortium.Manifest, consortium.Model = model.NewFlatModel(2)
	for range membership.MinValidators {
		consortium.Hospitals = append(consortium.Hospitals,
			localcluster.Hospital{Address: memorynet.NewAddress(), WorkstationCount: 1})
	}
	if _, err := localcluster.Found(layout, consortium); err != nil {
		t.Fatal(err)
	}
	previousDial := transport.DialContext
	transport.DialContext = memorynet.DialContext
	var validators sync.WaitGroup
	t.Cleanup(func() {
		validators.Wait()
		time.Sleep(2 * time.Minute) // The goroutines of closed connections must end before the virtual clock stops.
		transport.DialContext = previousDial
	})
	for index, hospital := range consortium.Hospitals {
		options := validator.Options{
			Directory: layout.GetValidatorDirectory(index), Logger: slog.New(slog.DiscardHandler),
			Listener: memorynet.Listen(hospital.Address, 10*time.Millisecond),
		}
		validators.Go(func() {
			if err := validator.Run(ctx, options); err != nil {
				t.Error(err)
			}
		})
	}
	return layout
}

func executeCommand(ctx context.Context, directory string, arguments ...string) error {
	root := NewRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(append(arguments, "--directory", directory))
	return root.ExecuteContext(ctx)
}

// createCountQuery has a quorum approve the query "ages".
func createCountQuery(t *testing.T, layout localcluster.Layout) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "query.toml")
	definition := "name = 'ages'\n" + querytest.Exact + "questions = [{kind = 'count'}]"
	requireSuccess(os.WriteFile(path, []byte(definition), 0o600))
	proposer := layout.GetValidatorDirectory(0)
	requireSuccess(executeCommand(t.Context(), proposer, "validator", "status", "--wait"))
	requireSuccess(executeCommand(t.Context(), proposer, "governance", "propose", "query", path))
	time.Sleep(time.Second)
	for _, index := range []int{1, 2} {
		client, err := operator.NewClient(layout.GetValidatorDirectory(index), "")
		requireSuccess(err)
		t.Cleanup(client.Close)
		requireSuccess(client.ApproveProposal(t.Context(), 1, nil))
	}
	requireSuccess(executeCommand(t.Context(), proposer, "governance", "show", "1", "--wait"))
}

func TestQueryResultWaitsForAPendingJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := startMemoryValidators(t.Context(), t)
		createCountQuery(t, layout)
		// No workstation runs, so a command that waits for the answer ends at its timeout.
		checkWait := func(index int, joinFlag string) error {
			directory := layout.GetValidatorDirectory(index)
			if err := executeCommand(t.Context(), directory, "study", "join", "ages", joinFlag); err != nil {
				t.Fatal(err)
			}
			err := executeCommand(t.Context(), directory, "query", "result", "ages", "--wait", "--timeout=10s")
			if strings.Contains(fmt.Sprint(err), "--timeout of 10s has passed") {
				return nil
			} else if !strings.Contains(fmt.Sprint(err), "not_joined") {
				t.Fatalf("error is %v, expected the timeout or not_joined", err)
			}
			return err
		}
		if err := checkWait(0, "--wait=true"); err != nil {
			t.Fatal(err)
		}
		// This join opens a new round for the next one, and that round cannot end before its idle timeout.
		if err := executeCommand(t.Context(), layout.GetValidatorDirectory(1), "study", "join", "ages",
			"--wait"); err != nil {
			t.Fatal(err)
		}
		if err := checkWait(2, "--wait=false"); err != nil {
			t.Error(err)
		}
		directory := layout.GetValidatorDirectory(3)
		startedAt := time.Now()
		err := executeCommand(t.Context(), directory, "query", "result", "ages", "--wait")
		if !strings.Contains(fmt.Sprint(err), "not_joined") || time.Since(startedAt) > time.Second {
			t.Errorf("error is %v after %v without a join, expected not_joined at once", err, time.Since(startedAt))
		}
	})
}

func TestModelCommandsNameAPendingJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := startMemoryValidators(t.Context(), t)
		createCountQuery(t, layout)
		directory := layout.GetValidatorDirectory(0)
		if err := executeCommand(t.Context(), directory, "study", "join", "ages"); err != nil {
			t.Fatal(err)
		}
		for _, arguments := range [][]string{{"query", "result", "ages"}, {"model", "history", "--study=ages"}} {
			err := executeCommand(t.Context(), directory, arguments...)
			if expected := "takes effect at the end of round"; !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("%q gives error %v, expected %q", arguments, err, expected)
			}
		}
	})
}

func TestQueryResultWaitsThroughAnOutageOfItsValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stopValidators := context.WithCancel(t.Context())
		defer stopValidators()
		layout := startMemoryValidators(ctx, t)
		createCountQuery(t, layout)
		directory := layout.GetValidatorDirectory(0)
		if err := executeCommand(t.Context(), directory, "study", "join", "ages", "--wait"); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(5*time.Second, stopValidators)
		err := executeCommand(t.Context(), directory, "query", "result", "ages", "--wait", "--timeout=30s")
		if !strings.Contains(fmt.Sprint(err), "--timeout of 30s has passed") {
			t.Errorf("error is %v, expected the timeout", err)
		}
	})
}

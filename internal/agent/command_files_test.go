//go:build linux

package agent

import (
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
)

// saveOnSignalScript writes its output after SIGTERM.
const saveOnSignalScript = `trap 'echo late > "$FEDLEDGER_OUTPUT"; : > saved; exit' TERM; : > started; sleep 180 & wait`

// newScriptTrainer returns a trainer that runs script in directory.
func newScriptTrainer(t *testing.T, directory Directory, script string) *commandTrainer {
	requireNoError(t, os.MkdirAll(directory.getExchangePath(), 0o700))
	trainer, err := newCommandTrainer(Options{
		Directory:   directory,
		StudyConfig: StudyConfig{Command: []string{"sh", "-c", `cd "$0"; ` + script, string(directory)}},
		Stdout:      io.Discard, Stderr: io.Discard,
	})
	requireNoError(t, err)
	t.Cleanup(trainer.close)
	return trainer
}

func waitForFile(t *testing.T, path string) {
	waitUntil(t, path+" exists", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func waitForDeletionOfLateOutput(t *testing.T, directory Directory) {
	waitForFile(t, directory.joinPath("saved"))
	waitUntil(t, "exchange/ is empty", func() bool {
		entries, err := os.ReadDir(directory.getExchangePath())
		return err == nil && len(entries) == 0
	})
}

// The second run writes to the first run's path, as the command of a killed agent does when it ends late.
func TestOutputOfAnEarlierAgentsCommandIsNotSubmitted(t *testing.T) {
	t.Parallel()
	directory := Directory(t.TempDir())
	const script = `printf own > "$FEDLEDGER_OUTPUT"; [ ! -e earlier ] || printf stale > "$(cat earlier)"
echo "$FEDLEDGER_OUTPUT" > earlier`
	for range 2 {
		trainer := newScriptTrainer(t, directory, script)
		trained, err := trainer.train(t.Context(), task{})
		trainer.close()
		if err != nil || string(trained) != "own" {
			t.Fatalf("trained=%q, error=%v, expected the run's own output", trained, err)
		}
	}
}

func TestOutputWrittenAfterTheRoundIsDeleted(t *testing.T) {
	t.Parallel()
	directory := Directory(t.TempDir())
	trainer := newScriptTrainer(t, directory, saveOnSignalScript)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		_, err := trainer.train(ctx, task{})
		ended <- err
	}()
	waitForFile(t, directory.joinPath("started"))
	cancel()
	if <-ended == nil {
		t.Error("train succeeded, expected the error of its context")
	}
	waitForDeletionOfLateOutput(t, directory)
}

func TestOutputWrittenAfterTheAgentIsKilledIsDeleted(t *testing.T) {
	t.Parallel()
	const directoryVariable = "FEDLEDGER_TEST_AGENT_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		_, err := newScriptTrainer(t, Directory(directory), saveOnSignalScript).train(t.Context(), task{})
		t.Fatalf("train returned %v, expected SIGKILL before that", err)
	}
	directory := Directory(t.TempDir())
	agent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	agent.Env = append(os.Environ(), directoryVariable+"="+string(directory))
	requireNoError(t, agent.Start())
	waitForFile(t, directory.joinPath("started"))
	requireNoError(t, agent.Process.Kill())
	_ = agent.Wait() // It reports the signal.
	waitForDeletionOfLateOutput(t, directory)
}

//go:build linux

package agent

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
)

// workerScript starts an orphan with its own session and no environment, which notes SIGTERM and keeps running.
const workerScript = `cd "$0" && (setsid env -i sh -c 'trap ": > terminated" TERM; echo $$ > pid
for step in $(seq 1800); do sleep 0.1; done' > /dev/null 2>&1 &); until [ -s pid ]; do sleep 0.1; done; `

func runWorkerScript(ctx context.Context, t *testing.T, directory, lastCommand string) {
	requireNoError(t, os.Mkdir(Directory(directory).getExchangePath(), 0o700))
	trainer, err := newCommandTrainer(Options{
		Directory:   Directory(directory),
		StudyConfig: StudyConfig{Command: []string{"sh", "-c", workerScript + lastCommand, directory}},
		Stdout:      io.Discard, Stderr: io.Discard,
	})
	requireNoError(t, err)
	defer trainer.close()
	_, err = trainer.train(ctx, task{})
	if err == nil {
		t.Error("train succeeded, expected an error for a command without output")
	}
}

func waitForWorkerStart(t *testing.T, directory string) (processID int) {
	waitUntil(t, "the worker has started", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "pid"))
		processID, _ = strconv.Atoi(string(bytes.TrimSpace(content)))
		return processID != 0
	})
	return processID
}

func checkWorkerEnded(t *testing.T, directory string, processID int) {
	if syscall.Kill(processID, 0) == nil {
		t.Errorf("worker %d still runs", processID)
		requireNoError(t, syscall.Kill(processID, syscall.SIGKILL))
	}
	_, err := os.Stat(filepath.Join(directory, "terminated"))
	if err != nil {
		t.Errorf("the worker got no SIGTERM: %v", err)
	}
}

func TestDescendantsEndWithTheCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runWorkerScript(t.Context(), t, directory, "exit 1")
	checkWorkerEnded(t, directory, waitForWorkerStart(t, directory))
}

func TestDescendantsEndWithTheRound(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		runWorkerScript(ctx, t, directory, "sleep 180")
	}()
	processID := waitForWorkerStart(t, directory)
	cancel()
	<-ended
	checkWorkerEnded(t, directory, processID)
}

func TestDescendantsEndWhenTheAgentIsKilled(t *testing.T) {
	t.Parallel()
	const directoryVariable = "FEDLEDGER_TEST_AGENT_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		runWorkerScript(t.Context(), t, directory, "sleep 180")
		return
	}
	directory := t.TempDir()
	agent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	agent.Env = append(os.Environ(), directoryVariable+"="+directory)
	requireNoError(t, agent.Start())
	processID := waitForWorkerStart(t, directory)
	requireNoError(t, agent.Process.Kill())
	_ = agent.Wait() // It reports the signal.
	waitUntil(t, "the worker has ended", func() bool { return syscall.Kill(processID, 0) != nil })
	checkWorkerEnded(t, directory, processID)
}

// Package processtree runs a command so that none of its descendants outlives it or the calling process.
//
// On Unix, the program starts itself again as a supervisor, which is the command's parent. On Windows, a job object
// holds the processes.
package processtree

import (
	"context"
	"io"
	"time"
)

const (
	// gracePeriod separates the request to end from the kill.
	gracePeriod  = 3 * time.Second
	pollInterval = 50 * time.Millisecond
	// outputDrainTimeout bounds the wait for output pipes that a descendant holds open.
	outputDrainTimeout = time.Second
)

// Command describes the root of a tree.
type Command struct {
	// Arguments starts with the program.
	Arguments      []string
	Environment    []string
	Stdout, Stderr io.Writer
	// WorkingDirectory is the caller's if it is empty.
	WorkingDirectory string
	// OutputDirectory is deleted on Unix after a command that was interrupted, also if the calling process has died.
	OutputDirectory string
}

// Tree is a started command with its descendants.
type Tree struct {
	// exited receives the command's result, and ended is closed once all processes and their output have ended.
	exited chan error
	ended  chan struct{}
	// terminate starts to end all processes.
	terminate func()
}

// Start starts command. The caller must call WaitForCommand.
func Start(command Command) (*Tree, error) {
	tree := &Tree{exited: make(chan error, 1), ended: make(chan struct{})}
	err := tree.startProcesses(command)
	if err != nil {
		return nil, err
	}
	return tree, nil
}

// WaitForCommand returns nil if the command exits with status 0 before ctx ends. In every case, the remaining processes
// get SIGTERM (Ctrl+Break on Windows) and are killed after gracePeriod, in the background.
func (tree *Tree) WaitForCommand(ctx context.Context) error {
	defer tree.terminate()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case err := <-tree.exited:
		select {
		case <-tree.ended:
		case <-time.After(outputDrainTimeout):
		}
		return err
	}
}

// GetEnded returns a channel that is closed once all processes have ended.
func (tree *Tree) GetEnded() <-chan struct{} { return tree.ended }

// pollUntil calls isDone until it returns true or timeout has elapsed.
func pollUntil(timeout time.Duration, isDone func() bool) {
	deadline := time.Now().Add(timeout)
	for !isDone() && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
}

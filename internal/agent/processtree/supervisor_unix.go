//go:build linux || darwin

package processtree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"syscall"
)

const (
	// supervisorName is the supervisor's argument 0. Command.OutputDirectory and Command.Arguments follow.
	supervisorName = "fedledger-supervisor"
	// reportDescriptor is the pipe on which the supervisor states how the command ended.
	reportDescriptor = 3
	successReport    = "exit status 0"
)

// The check is here and not in main, so that it holds for every program that can call Start.
func init() {
	if len(os.Args) > 2 && os.Args[0] == supervisorName {
		runSupervisor(os.Args[1], os.Args[2:])
		os.Exit(0)
	}
}

// runSupervisor runs a command until it exits or standard input ends, as it does when the parent dies. It then ends
// all descendants.
func runSupervisor(outputDirectory string, arguments []string) {
	syscall.CloseOnExec(reportDescriptor)
	report := os.NewFile(reportDescriptor, "report")
	signaled, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	ctx, cancel := context.WithCancel(signaled)
	defer cancel()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	err := startRoot(command)
	if err != nil {
		fmt.Fprint(report, err)
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	var hasExited atomic.Bool
	go reapChildren(func(processID int, status syscall.WaitStatus) {
		if processID == command.Process.Pid {
			hasExited.Store(true)
			fmt.Fprint(report, describeStatus(status))
			_ = report.Close()
			cancel()
		}
	})
	<-ctx.Done()
	if !hasExited.Load() {
		defer func() { _ = os.RemoveAll(outputDirectory) }() // No caller may be left to receive an error.
	}
	tracker := descendantTracker{rootID: command.Process.Pid, known: map[processKey]bool{}}
	tracker.sendSignal(syscall.SIGTERM)
	pollUntil(gracePeriod, func() bool { return tracker.sendSignal(0) == 0 })
	// A process in an uninterruptible system call outlasts SIGKILL, and must not delay every later round.
	pollUntil(gracePeriod, func() bool { return tracker.sendSignal(syscall.SIGKILL) == 0 })
}

// reapChildren calls handleExit for each child that ends, including adopted ones, until there is none.
func reapChildren(handleExit func(processID int, status syscall.WaitStatus)) {
	for {
		var status syscall.WaitStatus
		processID, err := syscall.Wait4(-1, &status, 0, nil)
		if err == nil {
			handleExit(processID, status)
		} else if !errors.Is(err, syscall.EINTR) {
			return
		}
	}
}

func describeStatus(status syscall.WaitStatus) string {
	if status.Signaled() {
		return fmt.Sprint("signal: ", status.Signal())
	}
	return fmt.Sprint("exit status ", status.ExitStatus())
}

package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	shutdownTimeout = 10 * time.Second
	logTailBytes    = 4096
)

// Process is a child process whose output goes to a log file. On Linux it cannot outlive its parent.
type Process struct {
	command    *exec.Cmd
	logPath    string
	exited     chan struct{}
	isStopping atomic.Bool
}

// StartProcess starts command and appends its output to logPath, unless command directs it elsewhere.
// It calls reportExit if the process ends without Kill or Stop.
func StartProcess(command *exec.Cmd, logPath string, reportExit func(error)) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	if command.Stdout == nil {
		command.Stdout = logFile
	}
	command.Stderr, command.SysProcAttr = logFile, newProcessAttributes()
	process, started := &Process{command: command, logPath: logPath, exited: make(chan struct{})}, make(chan error)
	go func() {
		// The parent-death signal is sent when the thread that started the process ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // ProcessState holds the result.
		if !process.isStopping.Load() {
			reportExit(fmt.Errorf("process ended with %v; the end of %s is:\n%s",
				command.ProcessState, logPath, process.readLogTail()))
		}
		close(process.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// GetPID returns the process ID.
func (process *Process) GetPID() int { return process.command.Process.Pid }

// Signal sends signal to the process, unless it has ended.
func (process *Process) Signal(signal syscall.Signal) { _ = process.command.Process.Signal(signal) }

// Kill sends SIGKILL and waits for the process to end.
func (process *Process) Kill() {
	process.isStopping.Store(true)
	process.Signal(syscall.SIGKILL)
	<-process.exited
}

// Stop asks the process to shut down, even if it is paused, and kills it after shutdownTimeout.
func (process *Process) Stop() {
	process.isStopping.Store(true)
	process.requestShutdown()
	select {
	case <-process.exited:
	case <-time.After(shutdownTimeout):
		process.Kill()
	}
}

// readLogTail returns the start of the last Go panic in the log, or else its last bytes.
func (process *Process) readLogTail() []byte {
	file, err := os.Open(process.logPath)
	if err != nil {
		return []byte(err.Error())
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-256*logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	start := max(bytes.LastIndex(tail, []byte("panic: ")), bytes.LastIndex(tail, []byte("fatal error: ")))
	if start < 0 {
		start = max(0, len(tail)-logTailBytes)
	}
	return tail[start:min(len(tail), start+logTailBytes)]
}

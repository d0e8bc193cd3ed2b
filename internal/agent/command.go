package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

const (
	// outputDrainTimeout bounds the wait for output pipes that a child of the command holds open.
	outputDrainTimeout = time.Second
	maxStderrTailBytes = 500
)

// commandTrainer runs a command once a round, with safetensors files in and out.
type commandTrainer struct {
	options               Options
	inputPath, outputPath string
}

func newCommandTrainer(options Options) (*commandTrainer, error) {
	if _, err := exec.LookPath(options.Command[0]); err != nil {
		return nil, fmt.Errorf("trainer command: %w", err)
	}
	exchangePath, err := filepath.Abs(options.Directory.getExchangePath())
	return &commandTrainer{
		options, filepath.Join(exchangePath, "global.safetensors"), filepath.Join(exchangePath, "trained.safetensors"),
	}, err
}

func (*commandTrainer) waitUntilAvailable(context.Context) error { return nil }
func (*commandTrainer) reportOutcome(uint64)                     {}
func (*commandTrainer) close()                                   {}

func (trainer *commandTrainer) train(ctx context.Context, task task) (trained []byte, err error) {
	defer func() { err = errors.Join(err, os.RemoveAll(trainer.inputPath), os.RemoveAll(trainer.outputPath)) }()
	if err := os.WriteFile(trainer.inputPath, task.model, 0o600); err != nil {
		return nil, err
	}
	if err := trainer.runCommand(ctx, task); err != nil {
		return nil, err
	}
	file, err := os.Open(trainer.outputPath)
	if err != nil {
		return nil, fmt.Errorf("the command exited with status 0 but did not write $FEDLEDGER_OUTPUT: %w", err)
	}
	defer func() { _ = file.Close() }()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return task.readTrainedFile(file, information.Size())
}

// runCommand leaves no process of the command's process group running.
func (trainer *commandTrainer) runCommand(ctx context.Context, task task) error {
	var stderrTail tailWriter
	command := exec.CommandContext(ctx, trainer.options.Command[0], trainer.options.Command[1:]...)
	command.Env = append(command.Environ(),
		"FEDLEDGER_INPUT="+trainer.inputPath, "FEDLEDGER_OUTPUT="+trainer.outputPath,
		fmt.Sprint("FEDLEDGER_ROUND=", task.round), fmt.Sprint("FEDLEDGER_SEED=", task.seed),
		fmt.Sprint("FEDLEDGER_DEADLINE=", task.deadline.Unix()))
	for _, field := range task.studyFields {
		command.Env = append(command.Env, field.variable+"="+field.value)
	}
	command.Stdout, command.Stderr = trainer.options.Stdout, io.MultiWriter(&stderrTail, trainer.options.Stderr)
	command.SysProcAttr, command.WaitDelay = newProcessAttributes(), outputDrainTimeout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	// The parent-death signal is sent when the thread that started the process ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start the command: %w", err)
	}
	err := command.Wait()
	_ = command.Cancel() // It fails if the group is empty, as is usual.
	if command.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("the command ended with %w; last line of stderr: %q", err, stderrTail.getLastLine())
}

// tailWriter keeps the last maxStderrTailBytes bytes.
type tailWriter struct{ tail string }

func (writer *tailWriter) Write(data []byte) (int, error) {
	writer.tail += string(data)
	writer.tail = writer.tail[max(0, len(writer.tail)-maxStderrTailBytes):]
	return len(data), nil
}

func (writer *tailWriter) getLastLine() string {
	text := strings.TrimSpace(writer.tail)
	return text[strings.LastIndexByte(text, '\n')+1:]
}

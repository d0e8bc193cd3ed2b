//go:build linux || darwin

package processtree

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
)

func (tree *Tree) startProcesses(command Command) error {
	executablePath, err := findOwnExecutable()
	if err != nil {
		return err
	}
	reportReader, reportWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer func() { _ = reportWriter.Close() }()
	supervisor := &exec.Cmd{
		Path: executablePath, Env: command.Environment, Dir: command.WorkingDirectory,
		Args:   append([]string{supervisorName, command.OutputDirectory}, command.Arguments...),
		Stdout: command.Stdout, Stderr: command.Stderr, ExtraFiles: []*os.File{reportWriter},
		// In its own group, the supervisor survives a signal to the caller's group.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
		WaitDelay:   outputDrainTimeout,
	}
	input, err := supervisor.StdinPipe()
	if err == nil {
		err = supervisor.Start()
	}
	if err != nil {
		return errors.Join(err, reportReader.Close())
	}
	tree.terminate = func() { _ = input.Close() }
	go func() {
		tree.exited <- readReport(reportReader)
		_ = reportReader.Close()
		_ = supervisor.Wait() // The report holds the result.
		close(tree.ended)
	}()
	return nil
}

func readReport(reader io.Reader) error {
	report, err := io.ReadAll(reader)
	switch {
	case string(report) == successReport:
		return nil
	case err != nil || len(report) == 0:
		return errors.New("the loss of its supervisor process")
	}
	return errors.New(string(report))
}

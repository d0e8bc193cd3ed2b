package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"tavora.example/fedledger/internal/agent/processtree"
)

const maxStderrTailBytes = 500

// commandTrainer runs a command once a round, with safetensors files in and out.
type commandTrainer struct {
	options                          Options
	inputPath, outputPath, statePath string
	// previous holds the processes of the latest run, which may still be ending. It is nil before the first.
	previous *processtree.Tree
}

func newCommandTrainer(options Options) (*commandTrainer, error) {
	if _, err := exec.LookPath(options.Command[0]); err != nil {
		return nil, fmt.Errorf("trainer command: %w", err)
	}
	absolutePath, err := filepath.Abs(string(options.Directory))
	directory := Directory(absolutePath)
	return &commandTrainer{
		options:    options,
		inputPath:  filepath.Join(directory.getExchangePath(), "global.safetensors"),
		outputPath: filepath.Join(directory.getExchangePath(), "trained.safetensors"),
		statePath:  directory.getStatePath(),
	}, err
}

func (*commandTrainer) waitUntilAvailable(context.Context) (bool, error) { return false, nil }
func (*commandTrainer) reportOutcome(uint64)                             {}
func (trainer *commandTrainer) close()                                   { trainer.waitForPreviousRun() }

func (trainer *commandTrainer) waitForPreviousRun() {
	if trainer.previous != nil {
		<-trainer.previous.GetEnded()
	}
}

func (trainer *commandTrainer) train(ctx context.Context, task task) (trained []byte, err error) {
	// The previous run ends beside this round's check-in. Until then it may hold the GPU and write its output.
	trainer.waitForPreviousRun()
	// On Windows the removal fails while a descendant has a file open. The next round or the agent's end repeats it.
	defer func() { _ = errors.Join(os.RemoveAll(trainer.inputPath), os.RemoveAll(trainer.outputPath)) }()
	err = errors.Join(os.RemoveAll(trainer.inputPath), os.RemoveAll(trainer.outputPath),
		os.WriteFile(trainer.inputPath, task.model, 0o600))
	if err != nil {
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

// runCommand returns once the command has exited or ctx has ended. All its processes then end in the background.
func (trainer *commandTrainer) runCommand(ctx context.Context, task task) error {
	environment := append(os.Environ(),
		"FEDLEDGER_INPUT="+trainer.inputPath, "FEDLEDGER_OUTPUT="+trainer.outputPath,
		fmt.Sprint("FEDLEDGER_ROUND=", task.round), fmt.Sprint("FEDLEDGER_SEED=", task.seed),
		fmt.Sprint("FEDLEDGER_DEADLINE=", task.deadline.Unix()), "FEDLEDGER_STATE_DIRECTORY="+trainer.statePath)
	for _, field := range task.studyFields {
		environment = append(environment, field.variable+"="+field.value)
	}
	var stderrTail tailWriter
	tree, err := processtree.Start(processtree.Command{
		Arguments: trainer.options.Command, Environment: environment,
		Stdout: trainer.options.Stdout, Stderr: io.MultiWriter(&stderrTail, trainer.options.Stderr),
	})
	if err != nil {
		return fmt.Errorf("start the command: %w", err)
	}
	trainer.previous = tree
	err = tree.WaitForCommand(ctx)
	if err != nil {
		return fmt.Errorf("the command ended with %w; last line of stderr: %q", err, stderrTail.getLastLine())
	}
	return nil
}

// tailWriter keeps the last maxStderrTailBytes bytes.
type tailWriter struct {
	mutex sync.Mutex
	tail  string
}

func (writer *tailWriter) Write(data []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.tail += string(data)
	writer.tail = writer.tail[max(0, len(writer.tail)-maxStderrTailBytes):]
	return len(data), nil
}

func (writer *tailWriter) getLastLine() string {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	text := strings.TrimSpace(writer.tail)
	return text[strings.LastIndexByte(text, '\n')+1:]
}

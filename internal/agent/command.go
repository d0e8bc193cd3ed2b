package agent

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tavora.example/fedledger/internal/agent/processtree"
	"tavora.example/fedledger/internal/agent/trainerarchive"
)

const (
	maxStderrTailBytes = 500
	inputFileName      = "global.safetensors"
	evaluatedFileName  = "evaluated.safetensors"
	codeDirectoryName  = "code"
	outputFileName     = "trained.safetensors"
)

// commandTrainer runs a command once a round, with safetensors files in and out.
type commandTrainer struct {
	options Options
	// directory is absolute, because the command may change its working directory.
	directory Directory
	// previous holds the processes of the latest run, which may still be ending. It is nil before the first.
	previous *processtree.Tree
	// cleanup holds the call of removeFiles for that run.
	cleanup sync.WaitGroup
	// exitReserve is the time that the deadline leaves the command between its output and its exit.
	exitReserve time.Duration

	timerMutex sync.Mutex
	timer      runTimer
}

func newCommandTrainer(options Options) (*commandTrainer, error) {
	isDelivered := options.AllowedTrainer != "" && strings.HasPrefix(filepath.ToSlash(options.Command[0]), "./")
	if _, err := exec.LookPath(options.Command[0]); err != nil && !isDelivered {
		return nil, fmt.Errorf("trainer command: %w", err)
	}
	absolutePath, err := filepath.Abs(string(options.Directory))
	return &commandTrainer{options: options, directory: Directory(absolutePath)}, err
}

func (*commandTrainer) waitUntilAvailable(context.Context) (bool, error) { return false, nil }
func (*commandTrainer) reportOutcome(resultUse)                          {}
func (trainer *commandTrainer) waitUntilIdle()                           { trainer.cleanup.Wait() }
func (trainer *commandTrainer) close()                                   { trainer.cleanup.Wait() }

func (trainer *commandTrainer) accessTimer(access func(*runTimer)) {
	trainer.timerMutex.Lock()
	defer trainer.timerMutex.Unlock()
	access(&trainer.timer)
}

// removeFiles empties the exchange directory once no process of the latest run can write to it.
func (trainer *commandTrainer) removeFiles() {
	if trainer.previous != nil {
		<-trainer.previous.GetEnded()
	}
	// After an error, the next run or the agent's end repeats the removal.
	_ = trainer.directory.removeExchangeFiles()
}

func (trainer *commandTrainer) train(ctx context.Context, task task) (trained []byte, err error) {
	// The previous run ends beside this round's check-in. Until then it may hold the GPU and write its output.
	trainer.cleanup.Wait()
	if request := task.slotRequest; request != nil {
		var release func()
		task.deadline, release, err = request.acquire(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
		defer trainer.waitUntilIdle()
	}
	trainer.accessTimer(func(timer *runTimer) { timer.startRun(task) })
	// Each run has its own paths, because the command of a killed agent may still write to its own.
	runDirectory, err := os.MkdirTemp(trainer.directory.getExchangePath(), "run-")
	if err != nil {
		return nil, err
	}
	defer trainer.cleanup.Go(trainer.removeFiles)
	if err := task.writeFiles(runDirectory); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	task.deadline = task.deadline.Add(-min(trainer.exitReserve, max(0, task.deadline.Sub(startedAt)/2)))
	err = trainer.runCommand(ctx, task, runDirectory)
	trainer.updateExitReserve(filepath.Join(runDirectory, outputFileName), startedAt)
	if err != nil {
		return nil, err
	}
	trainer.accessTimer(func(timer *runTimer) { timer.finishRun(task.round, false) })
	file, err := os.Open(filepath.Join(runDirectory, outputFileName))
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

// updateExitReserve follows a run, also one that the round's end has interrupted. Only the exit shows that the output
// is final, and a busy machine needs seconds to end an interpreter (journal/bug-slow-exit-costs-credit.md).
func (trainer *commandTrainer) updateExitReserve(outputPath string, startedAt time.Time) {
	const exitTimeFactor = 3
	if information, err := os.Stat(outputPath); err == nil {
		exitTime := min(time.Since(information.ModTime()), time.Since(startedAt))
		trainer.exitReserve = max(exitTimeFactor*exitTime, trainer.exitReserve*3/4)
	}
}

// writeFiles unpacks the archive for each run, so that no run changes the code of the next.
func (task task) writeFiles(runDirectory string) error {
	err := os.WriteFile(filepath.Join(runDirectory, inputFileName), task.model, 0o600)
	if err == nil && task.evaluatedModel != nil {
		err = os.WriteFile(filepath.Join(runDirectory, evaluatedFileName), task.evaluatedModel, 0o600)
	}
	if err != nil || task.archive == nil {
		return err
	}
	codeDirectory := filepath.Join(runDirectory, codeDirectoryName)
	if err := os.Mkdir(codeDirectory, 0o700); err != nil {
		return err
	}
	return trainerarchive.Unpack(task.archive, codeDirectory)
}

// runCommand returns once the command has exited or ctx has ended. All its processes then end in the background.
func (trainer *commandTrainer) runCommand(ctx context.Context, task task, runDirectory string) error {
	environment := append(os.Environ(),
		"FEDLEDGER_INPUT="+filepath.Join(runDirectory, inputFileName),
		"FEDLEDGER_OUTPUT="+filepath.Join(runDirectory, outputFileName),
		fmt.Sprint("FEDLEDGER_ROUND=", task.round), fmt.Sprint("FEDLEDGER_SEED=", task.seed),
		fmt.Sprint("FEDLEDGER_DEADLINE=", task.deadline.Unix()),
		"FEDLEDGER_STATE_DIRECTORY="+trainer.directory.getStatePath())
	for _, field := range task.studyFields {
		environment = append(environment, field.variable+"="+field.value)
	}
	if task.evaluatedModel != nil {
		environment = append(environment, "FEDLEDGER_EVALUATED_MODEL="+filepath.Join(runDirectory, evaluatedFileName))
	}
	workingDirectory := ""
	if task.archive != nil {
		workingDirectory = filepath.Join(runDirectory, codeDirectoryName)
	}
	var stderrTail tailWriter
	tree, err := processtree.Start(processtree.Command{
		Arguments: trainer.options.Command, Environment: environment, OutputDirectory: runDirectory,
		WorkingDirectory: workingDirectory,
		Stdout:           trainer.options.Stdout, Stderr: io.MultiWriter(&stderrTail, trainer.options.Stderr),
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

package demo

import (
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/term"
)

const eraseLine = "\r\x1b[K"

// progress shows the current step: on a terminal in one line that it rewrites, and otherwise in one line for each step.
// It is safe for concurrent use.
type progress struct {
	output     io.Writer
	isTerminal bool

	mutex                      sync.Mutex
	step                       string
	completedCount, totalCount int
}

func newProgress(output io.Writer) *progress {
	file, isFile := output.(*os.File)
	return &progress{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

// startStep begins a step that ends after totalCount calls of countCompletion.
func (progress *progress) startStep(step string, totalCount int) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.step, progress.completedCount, progress.totalCount = step, 0, totalCount
	if progress.isTerminal {
		fmt.Fprintf(progress.output, "%s%s ...", eraseLine, step)
	} else {
		fmt.Fprintln(progress.output, step, "...")
	}
}

func (progress *progress) countCompletion() {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.completedCount++
	if progress.isTerminal {
		fmt.Fprintf(progress.output, "%s%s %d/%d",
			eraseLine, progress.step, progress.completedCount, progress.totalCount)
	}
}

// clearLine must precede other output to the same terminal.
func (progress *progress) clearLine() {
	if progress.isTerminal {
		fmt.Fprint(progress.output, eraseLine)
	}
}

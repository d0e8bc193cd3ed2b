//go:build linux

package agent

import (
	"context"
	"strconv"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
)

func TestDeadlineOfACommandLeavesTheTimeOfItsLastExit(t *testing.T) {
	t.Parallel()
	trainer := newScriptTrainer(t, Directory(t.TempDir()), `printf $FEDLEDGER_DEADLINE > "$FEDLEDGER_OUTPUT"; sleep 1`)
	defer trainer.close()
	deadline := time.Now().Add(time.Hour).Truncate(time.Second)
	for index, isReserved := range []bool{false, true} {
		output, err := trainer.train(t.Context(), task{deadline: deadline})
		requireNoError(t, err)
		stated, err := strconv.ParseInt(string(output), 10, 64)
		requireNoError(t, err)
		if reserve := deadline.Unix() - stated; isReserved && reserve < 3 || !isReserved && reserve != 0 {
			t.Errorf("run %d has a reserve of %d s, expected 0 s in the first and then at least 3 s", index, reserve)
		}
	}
}

func TestFirstOutputOfACommandThatExitsLateIsSubmitted(t *testing.T) {
	t.Parallel()
	directory := Directory(t.TempDir())
	trainer := newScriptTrainer(t, directory, `printf own > "$FEDLEDGER_OUTPUT"; : > written; sleep 600`)
	defer trainer.close()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		_, err := trainer.train(ctx, task{deadline: time.Now()})
		ended <- err
	}()
	waitForFile(t, directory.joinPath("written"))
	time.AfterFunc(time.Second, cancel)
	err := <-ended
	knownissue.ExpectFailure(t, "only the exit shows that a command's output is final", func() error { return err })
}

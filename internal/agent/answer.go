package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

// lastAnswerTimeout ends an agent after its last round even if no validator takes its answer, as after a revocation.
const lastAnswerTimeout = 10 * time.Minute

func (directory Directory) getUpdatesPath() string { return directory.joinPath("updates") }

// getAnswerPath returns the file of Record.Answer, which changes while other goroutines write the rest of the record.
func (directory Directory) getAnswerPath(round uint64) string {
	return filepath.Join(directory.getRoundsPath(), fmt.Sprintf("%09d.answer", round))
}

// configureAnswers lets only the agent that holds the directory's lock answer and delete the stored updates.
func (options Options) configureAnswers(config workstation.Config) workstation.Config {
	if !options.isDirectoryOwner {
		config.KeepsUpdatesInMemory = true
		return config
	}
	config.UpdateDirectory = options.Directory.getUpdatesPath()
	config.OnAnswerChange = func(status workstation.AnswerStatus) {
		err := options.Directory.saveAnswerStatus(status)
		if err != nil {
			config.Logger.Error("cannot save the status of an answer", "round", status.Round, "error", err)
		}
	}
	return config
}

// saveAnswerStatus writes no file for a round that never asked for an answer.
func (directory Directory) saveAnswerStatus(status workstation.AnswerStatus) error {
	path := directory.getAnswerPath(status.Round)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && status.State == workstation.AnswerReleased {
		return nil
	}
	content, err := json.Marshal(status)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, append(content, '\n'), 0o600)
}

// loadAnswerStatus returns nil if round has asked for no answer.
func (directory Directory) loadAnswerStatus(round uint64) (status *workstation.AnswerStatus, err error) {
	path := directory.getAnswerPath(round)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &status)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return status, nil
}

// waitForLastAnswers keeps an agent that has reached Options.LastRound running until it owes nothing.
func (agent *agent) waitForLastAnswers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lastAnswerTimeout)
	defer cancel()
	err := agent.client.WaitForAnswers(ctx)
	if err != nil {
		return fmt.Errorf("round %d was the last, but an answer is still owed, which the next start retries: %w",
			agent.LastRound, err)
	}
	return nil
}

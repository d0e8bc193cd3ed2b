package agent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/durable"
)

// Values of LoadStudyState.
const (
	stateActive        = "active"
	statePaused        = "paused"
	stateHalted        = "halted for an upgrade"
	stateWaiting       = "waiting for more hospitals to join"
	stateRefusedPrefix = "refused: "
	stateEnded         = "ended"
)

// getStudyStatePath is in the exchange directory, because it tells a trainer that the agent will not return.
func (directory Directory) getStudyStatePath() string {
	return filepath.Join(directory.getExchangePath(), "study-state")
}

// LoadStudyState returns the state of the directory's study as its agent last saw it, or "" if it has seen none.
func (directory Directory) LoadStudyState() (string, error) {
	content, err := os.ReadFile(directory.getStudyStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(content)), err
}

// recordStudyState logs and stores each change. Of study 0, which never ends, it stores only a refusal.
func (agent *agent) recordStudyState(state string) {
	agent.studyStateMutex.Lock()
	defer agent.studyStateMutex.Unlock()
	previous := agent.studyState
	if state == previous || previous == stateEnded {
		return
	}
	agent.studyState = state
	isRefused := strings.HasPrefix(state, stateRefusedPrefix)
	level := slog.LevelInfo
	if isRefused {
		level = slog.LevelWarn
	}
	if agent.Study != "" || state != stateActive || previous != "" {
		agent.logger.Log(context.Background(), level, "the study's state has changed", "state", state)
	}
	var err error
	if path := agent.Directory.getStudyStatePath(); agent.Study != "" || isRefused {
		err = durable.ReplaceFile(path, []byte(state+"\n"), 0o600)
	} else if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err != nil {
		agent.logger.Warn("cannot record the study's state", "error", err)
	}
}

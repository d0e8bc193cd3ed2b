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

// recordStudyState logs each change, and stores it unless the study is study 0, which never ends.
func (agent *agent) recordStudyState(state string) {
	if state == agent.studyState || agent.Study == "" && state == stateActive && agent.studyState == "" {
		return
	}
	agent.studyState = state
	level := slog.LevelInfo
	if strings.HasPrefix(state, stateRefusedPrefix) {
		level = slog.LevelWarn
	}
	agent.logger.Log(context.Background(), level, "the study's state has changed", "state", state)
	if agent.Study == "" {
		return
	}
	if err := durable.ReplaceFile(agent.Directory.getStudyStatePath(), []byte(state+"\n"), 0o600); err != nil {
		agent.logger.Warn("cannot record the study's state", "error", err)
	}
}

package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"tavora.example/fedledger/internal/durable"
)

// exchangeNamePattern matches what an agent of any release creates in exchange/. A volume may hold other files, such
// as lost+found.
var exchangeNamePattern = regexp.MustCompile(`^(trainer\.sock|run-\d+|(global|trained)\.safetensors)$`)

// prepareExchange creates or empties exchange/. It never replaces it, because it may be a volume, or be mounted in the
// trainer's container.
func (directory Directory) prepareExchange() error {
	path := directory.getExchangePath()
	if err := durable.CreateDirectory(path, 0o700); err != nil {
		return err
	}
	information, err := os.Lstat(path)
	if err != nil {
		return err
	}
	// The mode of another user's volume or of a link's target stays. Each entry of the agent has its own mode.
	if information.IsDir() {
		err := os.Chmod(path, 0o700)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	// Stale files go first, because they may have filled the volume.
	if err := directory.removeExchangeFiles(); err != nil {
		return err
	}
	probePath, err := os.MkdirTemp(path, "run-")
	if err != nil {
		return fmt.Errorf("the agent's user needs write access to %s: %w", path, err)
	}
	return os.Remove(probePath)
}

// removeExchangeFiles only logs a run's directory that remains, such as one that a container has filled as root. Each
// run has a new directory, so that must not stop the agent.
func (directory Directory) removeExchangeFiles() error {
	entries, err := os.ReadDir(directory.getExchangePath())
	for _, entry := range entries {
		if !exchangeNamePattern.MatchString(entry.Name()) {
			continue
		}
		path := filepath.Join(directory.getExchangePath(), entry.Name())
		removalErr := removeTree(path)
		if removalErr != nil && entry.IsDir() && strings.HasPrefix(entry.Name(), "run-") {
			slog.Warn("a trainer's files remain, and may hold patients' data; delete them as their owner",
				"path", path, "error", removalErr)
		} else {
			err = errors.Join(err, removalErr)
		}
	}
	return err
}

// removeTree is os.RemoveAll, also for the read-only directories that a copy of a data set has.
func removeTree(path string) error {
	if err := os.RemoveAll(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	// The walk follows no link, and visits a directory before it reads it. The second removal reports any failure.
	_ = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
	return os.RemoveAll(path)
}

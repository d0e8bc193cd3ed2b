package workstation

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
)

// storedUpdateName matches the file in which format 2 kept an unmasked update, and that file's temporary name.
var storedUpdateName = regexp.MustCompile(`\d+-[0-9a-f]{16}\.update`)

// eraseStoredUpdates removes the unmasked updates that format 2 has left in the default directories of key.
func (client *Client) eraseStoredUpdates(key *Key) {
	for _, directory := range listDefaultDirectories(key) {
		entries, err := os.ReadDir(directory)
		// Format 2 could not write below a home directory that is inaccessible or, like /dev/null, is none.
		isUnused := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) ||
			errors.Is(err, syscall.ENOTDIR)
		if err != nil && !isUnused {
			client.logger.Error("cannot search for unmasked updates of an earlier version", "error", err)
		}
		for _, entry := range entries {
			if !storedUpdateName.MatchString(entry.Name()) {
				continue
			}
			err := os.Remove(filepath.Join(directory, entry.Name()))
			if err != nil {
				client.logger.Error("cannot erase an unmasked update of an earlier version", "error", err)
			}
		}
	}
}

// listDefaultDirectories returns the directories in which format 2 stored the updates of key by default.
func listDefaultDirectories(key *Key) (directories []string) {
	if key.directory != "" {
		directories = append(directories, filepath.Join(key.directory, "updates"))
	}
	state, err := findStateDirectory()
	if err == nil {
		directories = append(directories, filepath.Join(state, "fedledger", "updates", key.GetPublicKey()))
	}
	return directories
}

// findStateDirectory returns the user's directory for files that outlive a process and stay on this machine.
func findStateDirectory() (string, error) {
	// On Windows this is %LocalAppData%. Unlike the configuration directory, it does not roam to a server.
	if runtime.GOOS == "windows" {
		return os.UserCacheDir()
	}
	if directory := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(directory) {
		return directory, nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state"), err
}

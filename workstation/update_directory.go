package workstation

import (
	"os"
	"path/filepath"
	"runtime"
)

// listDefaultDirectories returns the defaults of Config.UpdateDirectory.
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

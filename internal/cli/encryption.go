package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/agent"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/store"
)

func newEncryptionCommand() *cobra.Command {
	return newGroupCommand("encryption", "Encrypt keys and backups at rest",
		newEncryptionInitCommand(), newEncryptionApplyCommand())
}

func newEncryptionInitCommand() *cobra.Command {
	return configureReportCommand(&cobra.Command{
		Use:   "init FILE",
		Short: "Create an encryption key in the age format, and print its public key",
		Long: "Create an encryption key in the age format, and print its public key.\n" +
			"While " + encryption.KeyFileVariable + " names FILE, new keys and backups are encrypted for it.",
		Args: cobra.ExactArgs(1),
	}, func(arguments []string) (*report, error) {
		recipient, err := encryption.CreateKeyFile(arguments[0])
		if err != nil {
			return nil, err
		}
		return newReport(map[string]any{"recipient": recipient}, "%s", recipient), nil
	})
}

func newEncryptionApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply",
		Short: "Encrypt a stopped process's existing keys for the first key in " + encryption.KeyFileVariable,
		Args:  cobra.NoArgs,
	}
	directory := command.Flags().String("directory", ".", "directory of a validator, standby, workstation or auditor")
	return configureReportCommand(command, func([]string) (*report, error) {
		paths, err := encryptDirectory(*directory)
		if err != nil {
			return nil, err
		}
		return &report{map[string]any{"paths": paths}, func(output io.Writer) {
			for _, path := range paths {
				fmt.Fprintln(output, "encrypted", path)
			}
		}}, nil
	})
}

// encryptDirectory takes the lock of the directory's process. A running validator may lack the encryption key, and
// a share key that it deletes meanwhile would be written again. It includes the standby that a workstation runs.
func encryptDirectory(directory string) ([]string, error) {
	keyDirectory, unlock, err := lockKeyDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("lock %s, whose process must be stopped: %w", directory, err)
	}
	defer unlock()
	var standbyPaths []string
	standby := agent.Directory(directory).GetStandbyDirectory()
	if _, err := os.Stat(filepath.Join(config.GetKeyDirectory(standby), keyfile.IdentityFileName)); err == nil {
		if standbyPaths, err = encryptDirectory(standby); err != nil {
			return nil, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	paths, err := keyfile.EncryptKeys(keyDirectory)
	return append(paths, standbyPaths...), err
}

func lockKeyDirectory(directory string) (keyDirectory string, unlock func(), err error) {
	keyDirectory = config.GetKeyDirectory(directory)
	if _, err := os.Stat(keyDirectory); errors.Is(err, fs.ErrNotExist) {
		serviceDirectory, isFound := findServiceDirectory(directory)
		if !isFound {
			unlock, err = durable.LockDirectory(directory, durable.ExclusiveLock)
			return directory, unlock, err
		}
		keyDirectory, directory = directory, serviceDirectory
	}
	dataDirectory, err := config.LoadDataDirectory(directory)
	if err != nil {
		return "", nil, err
	}
	// A process of an earlier release locks only its records.
	unlockRecords, err := store.LockRecords(dataDirectory)
	if err != nil {
		return "", nil, err
	}
	unlockKeys, err := durable.LockDirectory(keyDirectory, durable.ExclusiveLock)
	if err != nil {
		unlockRecords()
		return "", nil, err
	}
	return keyDirectory, func() { unlockKeys(); unlockRecords() }, nil
}

// findServiceDirectory returns the directory of the validator or gateway that owns keyDirectory. It tries the lexical
// and the physical parent, which differ if keyDirectory is a symbolic link.
func findServiceDirectory(keyDirectory string) (directory string, isFound bool) {
	absolutePath, absoluteError := filepath.Abs(keyDirectory)
	targetPath, targetError := filepath.EvalSymlinks(absolutePath)
	if absoluteError != nil || targetError != nil {
		return "", false
	}
	for _, parent := range []string{filepath.Dir(absolutePath), filepath.Dir(targetPath)} {
		if path, err := filepath.EvalSymlinks(config.GetKeyDirectory(parent)); err != nil || path != targetPath {
			continue
		}
		if _, err := os.Stat(filepath.Join(parent, config.FileName)); !errors.Is(err, fs.ErrNotExist) {
			return parent, true
		}
	}
	return "", false
}

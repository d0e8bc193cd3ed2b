package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator"
	"tavora.example/fedledger/internal/validator/heap"
)

func newValidatorCommand() *cobra.Command {
	return newGroupCommand("validator", "Operate a hospital's validator",
		newRunCommand("validator"),
		newValidatorStatusCommand(),
		newValidatorBackupCommand(),
		newValidatorRestoreCommand(),
		newValidatorConfirmLossCommand(),
		newValidatorVerifyCommand(),
		newValidatorExportLogCommand(),
		newValidatorAllowFirstStartCommand(),
	)
}

// isLightGateway lets the directory decide, so that either 'run' command works in it. The command of role decides only
// if the directory has neither the file of a light gateway nor a share key.
func isLightGateway(role, directory string) (bool, error) {
	directoryRole, err := founding.LoadRole(directory)
	if err != nil {
		return false, err
	}
	_, err = keyfile.LoadShareKeys(config.GetKeyDirectory(directory))
	return directoryRole != founding.RoleValidator || role == "gateway" && errors.Is(err, fs.ErrNotExist), nil
}

func newRunCommand(role string) *cobra.Command {
	options := validator.Options{ReadSchedulerTimes: validator.ReadSchedulerTimes}
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the " + role + " until SIGINT or SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			heap.Manage()
			options.IsLightGateway, err = isLightGateway(role, options.Directory)
			if err != nil {
				return explainPermissionError(err, options.Directory)
			}
			if !options.IsLightGateway && founding.IsRoleUnknown(options.Directory) {
				command.PrintErrln("note:", founding.FormatUnknownRoleAdvice(options.Directory))
			}
			err = validator.Run(command.Context(), options)
			if errors.Is(err, store.ErrCorrupt) && command.Context().Err() == nil {
				command.PrintErrf("restarting to refill the records from peers, after %v\n", err)
				return errors.Join(err, restartProcess())
			}
			return explainPermissionError(err, options.Directory)
		},
	}
	command.Flags().StringVar(&options.Directory, "directory", ".", role+" directory, with config.toml and keys/")
	command.Flags().StringVar(&options.ProbeAddress, "probe-address", "",
		"also serve /healthz and /readyz, and nothing else, at this local `HOST:PORT`")
	return command
}

// explainPermissionError names the fix for the files that a run under another user leaves in directory.
func explainPermissionError(err error, directory string) error {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	if !isPathError || !errors.Is(pathError, fs.ErrPermission) {
		return err
	}
	return fmt.Errorf("%w; run this command as the owner of %q, who must own all its files (chown -R)", err, directory)
}

// restartProcess runs the same command under the same process ID, and returns only on failure. After a storage failure
// Pebble's locks are released only with the process image.
func restartProcess() error {
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executablePath, os.Args, os.Environ())
}

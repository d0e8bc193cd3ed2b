package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile/encryption"
)

func newValidatorBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup PATH",
		Short: "Check the ledger, the log and the models, and write them with the identity key to a new archive",
		Long: `Write the identity key, the configuration, the genesis file, the ledger, the log and the retained
models to a new archive. The validator may be running. Data that is damaged or incomplete is refused.
With --incremental, PATH is a directory whose archives share the segments of the log, so only new ones are copied.
Whoever can read the archive can act as the hospital. It is encrypted for each --recipient and for the key
in ` + encryption.KeyFileVariable + ". Without either, it needs --plaintext.",
		Args: cobra.ExactArgs(1),
	}
	directory := addValidatorDirectoryFlag(command)
	includesData := command.Flags().Bool("include-data", true,
		"with =false, omit the ledger, the log and the models, which the peers must then supply")
	recipients := command.Flags().StringArray("recipient", nil,
		"also encrypt for this `PUBLIC_KEY` of 'fedledger encryption init' or age-keygen; repeatable")
	allowsPlaintext := command.Flags().Bool("plaintext", false,
		"without a key to encrypt for, write the archive and the identity key in it unencrypted")
	isIncremental := command.Flags().Bool("incremental", false, "add an archive to the directory PATH")
	keptCount := command.Flags().Int("keep", 7,
		"with --incremental, keep the `COUNT` latest archives, and as many with the most entries")
	allowsMissingModels := command.Flags().Bool("allow-missing-models", false,
		"save the ledger although retained models are missing, if no peer has them")
	command.MarkFlagsMutuallyExclusive("recipient", "plaintext")
	command.MarkFlagsMutuallyExclusive("incremental", "include-data")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		keyring, err := encryption.LoadKeyring()
		if err != nil {
			return nil, err
		}
		for _, recipient := range *recipients {
			if err := keyring.AddRecipient(recipient); err != nil {
				return nil, fmt.Errorf("--recipient: %w", err)
			}
		}
		if !keyring.HasRecipients() && !*allowsPlaintext {
			return nil, errors.New("a backup holds the identity key, so it needs --recipient with a public key of " +
				"'fedledger encryption init', or " + encryption.KeyFileVariable + ", or else --plaintext")
		}
		if keyring.HasRecipients() && *allowsPlaintext {
			return nil, fmt.Errorf("--plaintext conflicts with %s, which encrypts backups", encryption.KeyFileVariable)
		}
		if keyring.IsMixed() {
			command.PrintErrln("note: a classic key also opens this backup, so it is not post-quantum secure")
		}
		options := operator.BackupOptions{
			Keyring: keyring, OmitsData: !*includesData, AllowsMissingArtifacts: *allowsMissingModels,
		}
		var contents operator.BackupContents
		switch path := arguments[0]; {
		case *isIncremental:
			contents, err = operator.WriteIncrementalBackup(command.Context(), *directory, path, *keptCount, options)
		case command.Flags().Changed("keep"):
			err = errors.New("--keep needs --incremental")
		default:
			contents, err = operator.WriteBackup(command.Context(), *directory, path, options)
		}
		if err != nil {
			return nil, err
		}
		if contents.LongerArchiveCount > 0 {
			command.PrintErrf("warning: %d earlier archives have more entries. If the consortium has returned to "+
				"older backups, they hold the abandoned history; move them away\n", contents.LongerArchiveCount)
		}
		return newReport(contents,
			"saved %v, in %s", contents, contents.Path), nil
	})
}

func newValidatorVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [--backup FILE...]",
		Short: "Check every file of a validator or a backup, and each log entry against the stored checkpoint",
	}
	directory := addValidatorDirectoryFlag(command)
	backupPaths := command.Flags().StringArray("backup", nil,
		"read this backup `FILE`, and each further argument, instead of the validator directory")
	allowsMissingModels := command.Flags().Bool("allow-missing-models", false,
		"succeed although retained models are missing, if no peer has them")
	command.MarkFlagsMutuallyExclusive("directory", "backup")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(*backupPaths) > 0 {
			return nil
		}
		return cobra.NoArgs(command, arguments)
	}
	var linePrefix string
	verifyOne := configureReportCommand(command, func(paths []string) (_ *report, err error) {
		var contents operator.BackupContents
		if len(paths) > 0 {
			contents, err = operator.VerifyBackup(command.Context(), paths[0], *allowsMissingModels)
			contents.Path = paths[0]
		} else {
			contents, err = operator.VerifyData(command.Context(), *directory, *allowsMissingModels)
		}
		if err != nil {
			return nil, err
		}
		if contents.Round == 0 || contents.MissingArtifactCount > 0 {
			return newReport(contents, "%sverified %v", linePrefix, contents), nil
		}
		return newReport(contents,
			"%sintact, with %d log entries up to round %d", linePrefix, contents.EntryCount, contents.Round), nil
	}).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(*backupPaths) == 0 {
			return verifyOne(command, nil)
		}
		var failures []error
		paths := slices.Concat(*backupPaths, arguments)
		for _, path := range paths {
			if len(paths) > 1 {
				linePrefix = path + ": "
			}
			if err := verifyOne(command, []string{path}); err != nil {
				failures = append(failures, fmt.Errorf("%s%w", linePrefix, err))
			}
		}
		return errors.Join(failures...)
	}
	return command
}

func newValidatorRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a validator directory from a backup of any age, without overwriting a file",
		Args:  cobra.ExactArgs(1),
	}
	directory := addValidatorDirectoryFlag(command)
	includesData := command.Flags().Bool("include-data", true,
		"with =false, omit the ledger, the log and the models, and leave the data directory unchanged")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		contents, err := operator.RestoreBackup(arguments[0], *directory, !*includesData)
		if err != nil {
			return nil, err
		}
		if keyPath := os.Getenv(encryption.KeyFileVariable); keyPath != "" {
			command.PrintErrf("note: a restored identity key is encrypted for the first key in %s. If the service "+
				"has another key, run 'fedledger encryption apply' with a file that has both, the service's first\n",
				keyPath)
		}
		if founding.IsRoleUnknown(*directory) {
			command.PrintErrln("note:", founding.FormatUnknownRoleAdvice(*directory))
		}
		return &report{contents, func(output io.Writer) {
			fmt.Fprintf(output, "restored %v\n", contents)
			if contents.LostSegmentCount > 0 {
				fmt.Fprintf(output, "warning: %d segments of the log are absent or damaged, so peers must "+
					"supply them. An incremental archive needs the directory segments beside it.\n",
					contents.LostSegmentCount)
			}
			switch {
			case founding.IsLightGateway(*directory):
				fmt.Fprintln(output, "A member or a standby needs no ledger.")
			case contents.Round == 0:
				fmt.Fprintln(output, "A validator without data waits until a peer supplies the ledger.")
			default:
				fmt.Fprintln(output, "Later entries come from the peers. If a quorum has lost its data, the "+
					"validator waits until it has heard from all, and the ledger continues from the longest log.")
			}
		}}, nil
	})
}

func newValidatorExportLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-log OUTPUT_DIRECTORY",
		Short: "Copy the hospital's own log from its data directory or a backup, for the audit commands",
		Long: `Copy the hospital's own log, up to its latest checkpoint, into the new directory OUTPUT_DIRECTORY,
which 'fedledger audit verify' accepts. It needs no network, quorum or membership. The validator may be running.`,
		Args: cobra.ExactArgs(1),
	}
	directory := addValidatorDirectoryFlag(command)
	backupPath := command.Flags().String("backup", "", "read this backup `FILE` instead of the validator directory")
	command.MarkFlagsMutuallyExclusive("directory", "backup")
	return configureReportCommand(command, func(arguments []string) (_ *report, err error) {
		var export *operator.LogExport
		if *backupPath != "" {
			export, err = operator.ExportBackupLog(command.Context(), *backupPath, arguments[0])
		} else {
			export, err = operator.ExportLog(command.Context(), *directory, arguments[0])
		}
		if err != nil {
			return nil, err
		}
		return &report{export, func(output io.Writer) {
			fmt.Fprintf(output, "exported %d entries to %s\n", export.EntryCount, arguments[0])
			if export.UncertifiedCount > 0 {
				fmt.Fprintf(output, "omitted %d later entries, which no stored checkpoint covers\n",
					export.UncertifiedCount)
			}
			if export.Warning != "" {
				fmt.Fprintln(output, "warning:", export.Warning)
			}
		}}, nil
	})
}

func newValidatorAllowFirstStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "allow-first-start",
		Short: "Let a restored founder take part in the first round of a ledger that has never run",
		Long: `A validator without data waits for a peer that has the ledger, unless its key is new. This command
lets it begin the ledger from the genesis file at its next start. Use it only if the consortium has never run a round:
a ledger that begins twice has two histories under one ledger ID. After a total loss, found a new consortium instead.`,
		Args: cobra.NoArgs,
	}
	directory := addValidatorDirectoryFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		if _, err := config.Load(*directory); err != nil {
			return err
		}
		return config.AllowFirstStart(*directory)
	}
	return command
}

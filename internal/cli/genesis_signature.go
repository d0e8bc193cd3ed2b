package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// addFingerprintFlag returns a function that loads a genesis file or draft and compares it with --fingerprint.
func addFingerprintFlag(command *cobra.Command) (load func(path string) (*membership.Genesis, error)) {
	expected := command.Flags().String("fingerprint", "",
		"the fingerprint that the other hospitals have confirmed to you")
	requireFlags(command, "fingerprint")
	return func(path string) (*membership.Genesis, error) {
		genesis, actual, err := loadFingerprintedDraft(path)
		if err != nil {
			return nil, err
		}
		if !strings.EqualFold(actual.String(), strings.TrimSpace(*expected)) {
			return nil, fmt.Errorf("%s has fingerprint %v, expected %s", path, actual, *expected)
		}
		return genesis, nil
	}
}

// loadFirstModel returns the canonical file of the model at path, which must be the one that charter names.
func loadFirstModel(path string, charter *membership.Charter) ([]byte, error) {
	_, canonical, err := loadCanonicalModel(path, &charter.Membership.Manifest, model.InferOptions{})
	if err != nil {
		return nil, err
	}
	if err := founding.CheckFirstModel(charter, canonical); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return canonical, nil
}

func newGenesisSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign DRAFT --fingerprint FINGERPRINT --model FILE",
		Short: "Sign a draft that holds this hospital's request unchanged, and print the signature",
		Args:  cobra.ExactArgs(1),
	}
	directory, loadDraft := addValidatorDirectoryFlag(command), addFingerprintFlag(command)
	modelPath := command.Flags().String("model", "", "the first model, to compare with the draft")
	requireFlags(command, "model")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		draft, err := loadDraft(arguments[0])
		if err != nil {
			return err
		}
		if _, err := loadFirstModel(*modelPath, &draft.Charter); err != nil {
			return err
		}
		file := founding.SignatureFile{Version: founding.SignatureVersion, Fingerprint: draft.ComputeLedgerID()}
		if file.Hospital, file.Signature, err = founding.SignDraft(*directory, &draft.Charter); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "with this signature, hospital %q accepts privacy=%s\n",
			file.Hospital, describeFoundingPrivacy(&draft.Membership))
		return writeJSON(command.OutOrStdout(), file)
	}
	return command
}

func newGenesisCombineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "combine DRAFT SIGNATURE...",
		Short: "Write the genesis file from a draft and every hospital's signature",
		Args:  cobra.MinimumNArgs(2),
	}
	outputPath := command.Flags().String("output", "genesis.json", "the file to write")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		draft, err := founding.LoadDraft(arguments[0])
		if err != nil {
			return nil, err
		}
		signatures := map[string]identity.Signature{}
		for _, path := range arguments[1:] {
			file, err := founding.LoadSignature(path, &draft.Charter)
			if err != nil {
				return nil, err
			}
			signatures[file.Hospital] = file.Signature
		}
		genesis, err := founding.CombineSignatures(&draft.Charter, signatures)
		if err != nil {
			return nil, err
		}
		return replaceGenesis(command, *outputPath, genesis)
	})
}

func newGenesisInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install GENESIS --fingerprint FINGERPRINT",
		Short: "Check a genesis file and copy it into the validator directory",
		Args:  cobra.ExactArgs(1),
	}
	directory, loadGenesis := addValidatorDirectoryFlag(command), addFingerprintFlag(command)
	modelPath := command.Flags().String("model", "",
		"the first model; a hospital that joins later fetches the current one from its peers")
	bootstrapPeer := command.Flags().String("bootstrap-peer", "",
		"a current validator as `KEY@HOST:PORT`, in case the founders have moved")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		genesis, err := loadGenesis(arguments[0])
		if err != nil {
			return err
		}
		var firstModel []byte
		if *modelPath != "" {
			if firstModel, err = loadFirstModel(*modelPath, &genesis.Charter); err != nil {
				return err
			}
		}
		return founding.PrepareValidator(*directory, genesis, firstModel, *bootstrapPeer)
	}
	return command
}

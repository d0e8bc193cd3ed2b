package cli

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

var privacyChoiceHelp = "The founders must choose a privacy policy with --set, because no default is both accurate " +
	"and safe:\n" + membership.DescribePrivacyChoices() +
	"\nOnly the last adds noise. docs/privacy-and-finance.md compares them."

func newGenesisCommand() *cobra.Command {
	return newGroupCommand("genesis", "Assemble, check and sign the file that founds a consortium",
		newGenesisAssembleCommand(), newGenesisShowCommand(), newGenesisFingerprintCommand(), newGenesisSignCommand(),
		newGenesisCombineCommand(), newGenesisInstallCommand(), newGenesisExportCommand())
}

func newGenesisAssembleCommand() *cobra.Command {
	terms := founding.Terms{Settings: membership.GetDefaultSettings(membership.PrivacyUndecided)}
	command := &cobra.Command{
		Use:   "assemble --name NAME --model FILE --set privacy=POLICY REQUEST...",
		Short: "Write the unsigned draft of a genesis file from the hospitals' requests",
		Long:  "Write the unsigned draft of a genesis file from the hospitals' requests.\n\n" + privacyChoiceHelp,
		Args:  cobra.MinimumNArgs(1),
	}
	loadModel, flags := addManifestFlags(command), command.Flags()
	flags.StringVar(&terms.Name, "name", "", "the consortium's name")
	modelPath := flags.String("model", "", "the first model, as a safetensors file")
	settings := flags.StringArray("set", nil, "privacy or another setting, as `NAME=VALUE` (repeatable)")
	configuration := flags.StringArray("configuration", nil, "a value for all trainers, as `KEY=VALUE` (repeatable)")
	auditors := flags.StringArray("auditor", nil, "an auditor, who may read the log, as `NAME=KEY` (repeatable)")
	modelAuditors := flags.StringArray("model-auditor", nil,
		"an auditor who may also download the models and aggregates of the study default, as `NAME=KEY` (repeatable)")
	outputPath := flags.String("output", "draft.json", "the file to write")
	requireFlags(command, "name", "model")
	return configureReportCommand(command, func(requestPaths []string) (*report, error) {
		values, err := parseAssignments(*settings)
		if err == nil {
			values, err = terms.Settings.ExpandBudget(values, 0)
		}
		if err == nil {
			err = terms.Settings.UpdateExplicitly(values)
		}
		if err != nil {
			return nil, fmt.Errorf("--set: %w", err)
		}
		if terms.Settings.Privacy == membership.PrivacyUndecided {
			return nil, fmt.Errorf("the setting privacy is missing. %s", privacyChoiceHelp)
		}
		terms.Configuration, err = parseAssignments(*configuration)
		if err != nil {
			return nil, fmt.Errorf("--configuration: %w", err)
		}
		terms.Auditors, err = parseAuditors(*auditors, *modelAuditors)
		if err != nil {
			return nil, fmt.Errorf("--model-auditor or --auditor: %w", err)
		}
		if terms.Manifest, terms.Model, err = loadModel(*modelPath, nil); err != nil {
			return nil, err
		}
		requests := make([]*founding.Request, len(requestPaths))
		for index, path := range requestPaths {
			if requests[index], err = founding.LoadRequest(path); err != nil {
				return nil, err
			}
		}
		terms.FoundedAt = time.Now()
		draft, err := founding.AssembleDraft(terms, requests)
		if err != nil {
			return nil, err
		}
		for _, hospital := range draft.Membership.Hospitals {
			if err := config.CheckHospitalAddresses(hospital, draft.Membership.Hospitals); err != nil {
				return nil, err
			}
		}
		if draft.Membership.Settings.IsDifferential() {
			command.PrintErrf("privacy=%s\n", describeFoundingPrivacy(&draft.Membership))
		}
		return writeGenesis(command, *outputPath, draft)
	})
}

func parseAuditors(logReaders, modelReaders []string) (auditors []membership.Auditor, err error) {
	keys, err := parseAssignments(slices.Concat(logReaders, modelReaders))
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		auditor := membership.Auditor{Name: name, IsLogOnly: !slices.Contains(modelReaders, name+"="+keys[name])}
		var err error
		auditor.Key, err = identity.ParsePublicKey(keys[name])
		if err != nil {
			return nil, fmt.Errorf("the key of auditor %q: %w", name, err)
		}
		auditors = append(auditors, auditor)
	}
	return auditors, err
}

// parseAssignments returns the values of NAME=VALUE arguments by name.
func parseAssignments(assignments []string) (map[string]string, error) {
	values := map[string]string{}
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if _, isRepeated := values[name]; !hasValue || isRepeated {
			return nil, fmt.Errorf("the argument is %q, expected NAME=VALUE with a name that is not repeated",
				assignment)
		}
		values[name] = value
	}
	return values, nil
}

// replaceGenesis is writeGenesis that overwrites only a genesis file of the same ledger.
func replaceGenesis(command *cobra.Command, path string, genesis *membership.Genesis) (*report, error) {
	// An empty file, a device or a pipe holds nothing to lose, and reading a pipe would block.
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		existing, err := founding.LoadDraft(path)
		if err != nil || existing.ComputeLedgerID() != genesis.ComputeLedgerID() {
			return nil, fmt.Errorf("%s exists and is not this ledger's genesis file; choose another path", path)
		}
	}
	return writeGenesis(command, path, genesis)
}

func writeGenesis(command *cobra.Command, path string, genesis *membership.Genesis) (*report, error) {
	fingerprint, err := founding.ComputeFingerprint(genesis)
	if err != nil {
		return nil, err
	}
	content, err := genesis.Format()
	if err == nil {
		err = writeOutputFile(command, path, content)
	}
	if err != nil {
		return nil, err
	}
	return newReport(map[string]any{"path": path, "fingerprint": fingerprint},
		"wrote %s with fingerprint %v", path, fingerprint), nil
}

func loadFingerprintedDraft(path string) (*membership.Genesis, wire.Digest, error) {
	genesis, err := founding.LoadDraft(path)
	if err != nil {
		return nil, wire.Digest{}, err
	}
	fingerprint, err := founding.ComputeFingerprint(genesis)
	return genesis, fingerprint, err
}

func newGenesisShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show FILE", Short: "Print the terms of a genesis file or its draft", Args: cobra.ExactArgs(1),
	}
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		genesis, fingerprint, err := loadFingerprintedDraft(arguments[0])
		if err != nil {
			return nil, err
		}
		isSigned := genesis.VerifySignatures() == nil
		members := &genesis.Membership
		hospitals := members.ResolveSampleQuotas()
		enrolledSamples := members.SumEnrolledSamples()
		description := map[string]any{
			"fingerprint": fingerprint, "signed": isSigned, "charter": genesis.Charter,
			"hospitals": hospitals, "enrolled_samples": enrolledSamples,
			"privacy": describeFoundingPrivacy(members),
		}
		return &report{description, func(table io.Writer) {
			fmt.Fprintf(table, "consortium\t%s\nfingerprint\t%v\nsigned by all\t%t\nquorum\t%d of %d\n"+
				"workstations\t%d\nmodel\t%v, %d averaged parameters\n",
				genesis.Name, fingerprint, isSigned, identity.GetQuorum(members.CountValidators()),
				members.CountValidators(), len(members.Workstations),
				genesis.Model, members.Manifest.CountParameters())
			fmt.Fprintf(table, "privacy\t%s\n", describeFoundingPrivacy(members))
			writeMembers(table, hospitals, enrolledSamples, members.Auditors, &members.Settings)
			writeValues(table, "configuration", members.Configuration)
		}}, nil
	})
}

func newGenesisFingerprintCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "fingerprint FILE", Short: "Print the fingerprint of a genesis file or its draft",
		Args: cobra.ExactArgs(1),
	}
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		_, fingerprint, err := loadFingerprintedDraft(arguments[0])
		if err != nil {
			return nil, err
		}
		return newReport(map[string]any{"fingerprint": fingerprint}, "%v", fingerprint), nil
	})
}

func newGenesisExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the genesis file with the checkpoint of each change of validators so far",
		Long: `Write the genesis file with the checkpoint of each change of validators that this validator has accepted.
Give it to new hospitals, workstations and auditors: they then refuse whatever earlier validators sign.
The fingerprint changes with the validators, and is the same at every hospital. The validator may be running.`,
		Args: cobra.ExactArgs(1),
	}
	directory := addValidatorDirectoryFlag(command)
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		genesis, err := founding.ExportGenesis(*directory)
		if err != nil {
			return nil, err
		}
		return replaceGenesis(command, arguments[0], genesis)
	})
}

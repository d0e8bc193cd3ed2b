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
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func newGenesisCommand() *cobra.Command {
	return newGroupCommand("genesis", "Assemble, check and sign the file that founds a consortium",
		newGenesisAssembleCommand(), newGenesisShowCommand(), newGenesisFingerprintCommand(), newGenesisSignCommand(),
		newGenesisCombineCommand(), newGenesisInstallCommand(), newGenesisExportCommand())
}

func newGenesisAssembleCommand() *cobra.Command {
	terms := founding.Terms{Settings: membership.GetDefaultSettings()}
	command := &cobra.Command{
		Use:   "assemble --name NAME --model FILE REQUEST...",
		Short: "Write the unsigned draft of a genesis file from the hospitals' requests",
		Args:  cobra.MinimumNArgs(1),
	}
	loadModel, flags := addManifestFlags(command), command.Flags()
	flags.StringVar(&terms.Name, "name", "", "the consortium's name")
	modelPath := flags.String("model", "", "the first model, as a safetensors file")
	settings := flags.StringArray("set", nil, "a setting that differs from its default, as `NAME=VALUE` (repeatable)")
	configuration := flags.StringArray("configuration", nil, "a value for all trainers, as `KEY=VALUE` (repeatable)")
	auditors := flags.StringArray("auditor", nil, "an auditor, who may read the log, as `NAME=KEY` (repeatable)")
	modelAuditors := flags.StringArray("model-auditor", nil,
		"an auditor who may also download all models and aggregates, as `NAME=KEY` (repeatable)")
	outputPath := flags.String("output", "draft.json", "the file to write")
	requireFlags(command, "name", "model")
	return configureReportCommand(command, func(requestPaths []string) (*report, error) {
		values, err := parseAssignments(*settings)
		if err == nil {
			err = terms.Settings.Update(values)
		}
		if err != nil {
			return nil, fmt.Errorf("--set: %w", err)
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
		draft, err := founding.Assemble(terms, requests)
		if err != nil {
			return nil, err
		}
		return writeGenesis(*outputPath, draft)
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
func replaceGenesis(path string, genesis *membership.Genesis) (*report, error) {
	existing, err := founding.LoadDraft(path)
	if !os.IsNotExist(err) && (err != nil || existing.ComputeLedgerID() != genesis.ComputeLedgerID()) {
		return nil, fmt.Errorf("%s exists and is not this ledger's genesis file; choose another path", path)
	}
	return writeGenesis(path, genesis)
}

func writeGenesis(path string, genesis *membership.Genesis) (*report, error) {
	content, err := genesis.Format()
	if err == nil {
		err = durable.WriteOutputFile(path, content)
	}
	if err != nil {
		return nil, err
	}
	fingerprint, err := founding.ComputeFingerprint(genesis)
	if err != nil {
		return nil, err
	}
	return &report{map[string]any{"path": path, "fingerprint": fingerprint}, func(table io.Writer) {
		fmt.Fprintf(table, "wrote %s with fingerprint %v\n", path, fingerprint)
	}}, nil
}

func newGenesisShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show FILE", Short: "Print the terms of a genesis file or its draft", Args: cobra.ExactArgs(1),
	}
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		genesis, err := founding.LoadDraft(arguments[0])
		if err != nil {
			return nil, err
		}
		fingerprint, err := founding.ComputeFingerprint(genesis)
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
		}
		return &report{description, func(table io.Writer) {
			fmt.Fprintf(table, "consortium\t%s\nfingerprint\t%v\nsigned by all\t%t\nquorum\t%d of "+
				"%d\nworkstations\t%d\nmodel\t%v, %d averaged parameters\n",
				genesis.Name, fingerprint, isSigned, identity.GetQuorum(members.CountValidators()),
				members.CountValidators(), len(members.Workstations),
				genesis.Model, members.Manifest.CountParameters())
			writeMembers(table, hospitals, enrolledSamples, members.Auditors, &members.Settings)
			writeConfiguration(table, members.Configuration)
		}}, nil
	})
}

func sumSampleQuotas(hospitals []membership.Hospital) (total uint64) {
	for _, hospital := range hospitals {
		total += hospital.SampleQuota
	}
	return total
}

func formatSampleQuota(quota, total uint64) string {
	return fmt.Sprintf("%d (%.1f%%)", quota, 100*float64(quota)/float64(total))
}

func writeMembers(
	table io.Writer, hospitals []membership.Hospital, enrolledSamples map[string]uint64,
	auditors []membership.Auditor, settings *membership.Settings,
) {
	totalQuota := sumSampleQuotas(hospitals)
	fmt.Fprintln(table, "\nhospital\tquota\tsuspended\tkey@address\tsample quota\tenrolled samples")
	for _, hospital := range hospitals {
		var role string
		if hospital.IsMember {
			role = "\tmember"
		}
		fmt.Fprintf(table, "%s\t%d\t%t\t%v@%s\t%s\t%d%s\n",
			hospital.Name, hospital.Quota, hospital.IsSuspended, hospital.Key.FormatWithChecksum(), hospital.Address,
			formatSampleQuota(hospital.SampleQuota, totalQuota), enrolledSamples[hospital.Name], role)
	}
	if len(auditors) > 0 {
		fmt.Fprintln(table, "\nauditor\tkey\treads")
	}
	for _, auditor := range auditors {
		rights := "log, models and aggregates"
		if auditor.IsLogOnly {
			rights = "log"
		}
		fmt.Fprintf(table, "%s\t%v\t%s\n", auditor.Name, auditor.Key.FormatWithChecksum(), rights)
	}
	fmt.Fprintln(table, "\nsetting\tvalue")
	values := settings.ListValues()
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(table, "%s\t%s\n", name, values[name])
	}
}

func newGenesisFingerprintCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "fingerprint FILE", Short: "Print the fingerprint of a genesis file or its draft",
		Args: cobra.ExactArgs(1),
	}
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		genesis, err := founding.LoadDraft(arguments[0])
		if err != nil {
			return nil, err
		}
		fingerprint, err := founding.ComputeFingerprint(genesis)
		if err != nil {
			return nil, err
		}
		return &report{
			map[string]any{"fingerprint": fingerprint}, func(table io.Writer) { fmt.Fprintln(table, fingerprint) },
		}, nil
	})
}

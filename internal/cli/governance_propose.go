package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
)

// changeParser fills change, whose Kind is set, from a command's arguments. It returns the file of a proposed model,
// whose rules carry over from current.
type changeParser func(change *governance.Change, arguments []string, current *model.Manifest) ([]byte, error)

func newProposeCommand() *cobra.Command {
	var loadModel modelLoader
	modelCommand := newChangeCommand("model FILE", "Replace the global model and its manifest", governance.SetModel,
		func(change *governance.Change, arguments []string, current *model.Manifest) ([]byte, error) {
			manifest, file, err := loadModel(arguments[0], current)
			if err == nil {
				*change = governance.NewModelChange(manifest, file)
			}
			return file, err
		})
	loadModel = addManifestFlags(modelCommand)
	return newGroupCommand("propose", "Propose a change, which counts as this hospital's approval",
		newChangeCommand("add-hospital REQUEST", "Add the hospital of a request.json", governance.AddHospital,
			parseHospitalRequest),
		newChangeCommand("add-member REQUEST", "Add a hospital without a validator, from 'hospital init --member'",
			governance.AddMember, parseHospitalRequest),
		newChangeCommand("promote-member REQUEST", "Replace a member's gateway by the validator of a request.json",
			governance.PromoteMember, parseHospitalRequest),
		newChangeCommand("remove-hospital NAME", "Remove a hospital and revoke its workstations",
			governance.RemoveHospital, parseNamedChange),
		newChangeCommand("suspend-hospital NAME", "Keep a hospital's workstations out of rounds; its validator "+
			"still votes", governance.SuspendHospital, parseNamedChange),
		newChangeCommand("resume-hospital NAME", "End a suspension", governance.ResumeHospital, parseNamedChange),
		newChangeCommand("replace-key REQUEST", "Give a hospital the validator key and address of a new request.json",
			governance.ReplaceKey, parseHospitalRequest),
		newChangeCommand("address NAME HOST:PORT", "Change the address of a hospital's validator",
			governance.SetAddress, parseNamedChange),
		newChangeCommand("quota NAME COUNT", "Change a hospital's quota of workstations", governance.SetQuota,
			parseNamedChange),
		newChangeCommand("sample-quota NAME COUNT", "Change the most samples that a hospital may claim in a round",
			governance.SetSampleQuota, parseNamedChange),
		newChangeCommand("settings NAME=VALUE...", "Change settings", governance.SetSettings, parseSettingsChange),
		newChangeCommand("configuration KEY=VALUE...", "Change what every trainer receives; KEY= removes a key",
			governance.SetConfiguration, parseSettingsChange),
		modelCommand,
		newRollbackCommand(),
		newChangeCommand("pin-model DIGEST", "Keep a model whatever its age", governance.PinModel, parsePinChange),
		newChangeCommand("unpin-model DIGEST", "Remove the pin of a model", governance.UnpinModel, parsePinChange),
		newChangeCommand("pause", "Pause training", governance.PauseTraining, parseNamedChange),
		newChangeCommand("resume", "Resume training", governance.ResumeTraining, parseNamedChange),
		newAddAuditorCommand(),
		newChangeCommand("remove-auditor NAME", "Remove an auditor", governance.RemoveAuditor, parseNamedChange),
	)
}

func newAddAuditorCommand() *cobra.Command {
	var canReadModels bool
	command := newChangeCommand("add-auditor NAME KEY", "Let an auditor read the log", governance.AddAuditor,
		func(change *governance.Change, arguments []string, current *model.Manifest) ([]byte, error) {
			change.CanReadModels = canReadModels
			return parseNamedChange(change, arguments, current)
		})
	command.Flags().BoolVar(&canReadModels, "models", false, "also let it download all models and aggregates")
	return command
}

// newChangeCommand returns the command that proposes a change of kind. usage gives the number of its arguments.
func newChangeCommand(usage, summary string, kind governance.Kind, parse changeParser) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " "))}
	if strings.HasSuffix(usage, "...") {
		command.Args = cobra.MinimumNArgs(1)
	}
	lifetime := command.Flags().Duration("expires-in", 7*24*time.Hour,
		"the time within which the proposal must be approved and applied")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		motion := &governance.Motion{
			Change: governance.Change{Kind: kind}, ExpiresUnixMillis: time.Now().Add(*lifetime).UnixMilli(),
		}
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return nil, err
		}
		modelFile, err := parse(&motion.Change, arguments, overview.Manifest)
		if err != nil {
			return nil, err
		}
		outcome, err := client.Submit(ctx, &governance.Action{Propose: motion}, modelFile)
		if err != nil {
			return nil, err
		}
		_ = client.WaitForPeers(ctx) // The proposal stands, and the next query reports a failure of the validator.
		return reportProposal(ctx, client, outcome.Proposal, false)
	})
}

// parseNamedChange reads a name and then the one value that the change's kind needs, as far as there are arguments.
func parseNamedChange(change *governance.Change, arguments []string, _ *model.Manifest) (_ []byte, err error) {
	if len(arguments) > 0 {
		change.Name = arguments[0]
	}
	switch change.Kind {
	case governance.SetAddress:
		change.Address = arguments[1]
	case governance.SetQuota:
		if change.Quota, err = strconv.Atoi(arguments[1]); err != nil {
			return nil, fmt.Errorf("the quota is %q, expected a whole number", arguments[1])
		}
	case governance.SetSampleQuota:
		change.SampleQuota, err = strconv.ParseUint(arguments[1], 10, 64)
		if err != nil {
			return nil, fmt.Errorf("the sample quota is %q, expected a positive whole number", arguments[1])
		}
	case governance.AddAuditor:
		var err error
		change.Key, err = identity.ParsePublicKey(arguments[1])
		if err != nil {
			return nil, fmt.Errorf("the auditor's key: %w", err)
		}
	}
	return nil, nil
}

func parseSettingsChange(change *governance.Change, arguments []string, _ *model.Manifest) (_ []byte, err error) {
	change.Settings, err = parseAssignments(arguments)
	return nil, err
}

func parseHospitalRequest(change *governance.Change, arguments []string, _ *model.Manifest) ([]byte, error) {
	request, err := founding.LoadRequest(arguments[0])
	if err != nil {
		return nil, err
	}
	if count := len(request.Workstations); count > 0 {
		return nil, fmt.Errorf("%s lists %d workstations, which only a founder's request may; run 'fedledger "+
			"hospital init' again without --workstations, and enroll them afterwards", arguments[0], count)
	}
	if change.Kind != governance.ReplaceKey && request.Hospital.IsMember != (change.Kind == governance.AddMember) {
		return nil, fmt.Errorf("%s has member=%t; only add-member takes a request from 'hospital init --member', "+
			"and it takes no other", arguments[0], request.Hospital.IsMember)
	}
	*change = governance.NewValidatorChange(change.Kind, request.Hospital, request.Signature)
	return nil, nil
}

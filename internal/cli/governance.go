package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func newGovernanceCommand() *cobra.Command {
	return newGroupCommand("governance", "Change the consortium with a quorum of hospitals",
		newProposeCommand(), newGovernanceShowCommand(), newApproveCommand(), newRejectCommand(), newWithdrawCommand(),
		newEndHaltCommand())
}

func newEndHaltCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "end-halt",
		Short: "Vote to end the halt without an upgrade; the vote is final",
		Args:  cobra.NoArgs,
	}
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, _ []string,
	) (*report, error) {
		if _, err := client.SubmitAction(ctx, &governance.Action{EndHalt: true}, nil); err != nil {
			return nil, err
		}
		status, err := client.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		return &report{status, func(table io.Writer) { writeValidatorStatus(table, status) }}, nil
	})
}

func parseProposalID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("the proposal's ID is %q, expected a number from 1", text)
	}
	return id, nil
}

func newGovernanceShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show [ID]",
		Short: "Print the members, settings and proposals, or one proposal",
		Args:  cobra.MaximumNArgs(1),
	}
	waits := command.Flags().Bool("wait", false, "wait until proposal ID is closed, and fail unless it is applied")
	modelPath := command.Flags().String("save-model", "", "write the model of proposal ID to this file")
	trainerPath := command.Flags().String("save-trainer", "", "write the trainer's archive of proposal ID to this file")
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		if len(arguments) == 0 && (*waits || *modelPath+*trainerPath != "") {
			return nil, errors.New("--wait, --save-model and --save-trainer need a proposal's ID")
		}
		if len(arguments) == 0 {
			return reportOverview(ctx, client)
		}
		id, err := parseProposalID(arguments[0])
		if err != nil {
			return nil, err
		}
		if *modelPath+*trainerPath != "" {
			if err := saveProposedFiles(ctx, command, client, id, *modelPath, *trainerPath); err != nil {
				return nil, err
			}
		}
		return reportProposal(ctx, client, id, *waits)
	})
}

// saveProposedFiles skips a file whose path is empty.
func saveProposedFiles(
	ctx context.Context, command *cobra.Command, client *operator.Client, id uint64, modelPath, trainerPath string,
) error {
	content, err := client.GetProposedModel(ctx, id)
	if err != nil {
		return err
	}
	proposal, _, err := client.GetProposal(ctx, id, false)
	if err != nil {
		return err
	}
	modelSizeBytes := len(content)
	if plan := proposal.Change.Plan; plan != nil {
		modelSizeBytes -= min(plan.TrainerSizeBytes, len(content))
	}
	if modelPath != "" && modelSizeBytes == 0 || trainerPath != "" && modelSizeBytes == len(content) {
		return fmt.Errorf("proposal %d does not have the file that is to be saved", id)
	}
	if trainerPath != "" {
		err = writeOutputFile(command, trainerPath, content[modelSizeBytes:])
	}
	if err != nil || modelPath == "" {
		return err
	}
	file, err := model.ExportFile(content[:modelSizeBytes])
	if err != nil {
		return err
	}
	return writeOutputFile(command, modelPath, file)
}

func reportOverview(ctx context.Context, client *operator.Client) (*report, error) {
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	return &report{overview, func(table io.Writer) {
		fmt.Fprintf(table, "round\t%d\nepoch\t%d\nquorum\t%d of %d\npaused\t%t\nmodel\t%v\n",
			overview.Round, overview.Epoch, overview.Quorum, len(membership.ListValidators(overview.Hospitals)),
			overview.IsPaused, overview.Model)
		if overview.IsHalted {
			fmt.Fprintf(table, "upgrade\t%v\n", governance.ErrHalted)
		}
		fmt.Fprintf(table, "privacy\t%s\n", describePrivacy(overview.Settings.GetPrivacy()))
		if noise := describeNoise(overview, nil); noise != "" {
			fmt.Fprintf(table, "budget\t%s\n", noise)
		}
		if len(overview.RefusingHospitals) > 0 {
			fmt.Fprintf(table, "not accepted by\t%q\n", overview.RefusingHospitals)
		}
		writeMembers(table, overview.Hospitals, overview.EnrolledSamples, overview.Auditors, &overview.Settings)
		writeValues(table, "configuration", overview.Configuration)
		if len(overview.Proposals) > 0 {
			fmt.Fprintln(table, "\nproposal\tproposer\tstate\tchange")
		}
		for _, proposal := range overview.Proposals {
			fmt.Fprintf(table, "%d\t%s\t%s\t%v\n",
				proposal.ID, proposal.Proposer, describeProposalState(&proposal, overview.Quorum),
				formatChange(proposal.Change))
		}
	}}, nil
}

// proposalDescription is the JSON output for one proposal.
type proposalDescription struct {
	*governance.Proposal
	Digest wire.Digest `json:"digest"`
	// Study is the name of the study that the proposal changes, and absent for study 0.
	Study string `json:"study,omitzero"`
	// Wait states the delays that a proposed study suffers and causes.
	Wait string `json:"wait,omitzero"`
	// Privacy states the policy under which the ledger trains if an open proposal is applied.
	Privacy string `json:"privacy,omitzero"`
	// Budget states the budget and the noise of differential privacy after an open proposal.
	Budget string `json:"budget,omitzero"`
	// Exposure states whose updates an open proposal can expose.
	Exposure string `json:"exposure,omitzero"`
	// Acceptance states what the hospital would newly accept by approving it.
	Acceptance string `json:"acceptance,omitzero"`
	// ManifestDifferences compares the manifest of an open proposal with the current one.
	ManifestDifferences []string `json:"manifest_differences,omitzero"`
}

// describeProposal takes the overview that Client.GetProposal has returned with proposal.
func describeProposal(proposal *governance.Proposal, overview *governance.Overview) proposalDescription {
	change := &proposal.Change
	description := proposalDescription{Proposal: proposal, Digest: proposal.ComputeDigest()}
	for _, study := range overview.Studies {
		if study.ID == change.Study && study.ID != 0 {
			description.Study = study.Name
		}
	}
	policy, setsPolicy := change.GetPolicy()
	if setsPolicy {
		description.Privacy = describeStudyPrivacy(policy.Privacy, change.Plan)
	}
	if proposal.Round != 0 {
		return description
	}
	if change.Kind == governance.CreateStudy {
		description.Wait, description.Budget = describeNewStudy(change, overview)
		return description
	}
	description.Privacy = cmp.Or(description.Privacy, describePrivacy(overview.Settings.GetPrivacy()))
	description.Budget = describeNoise(overview, change)
	description.Exposure = cmp.Or(describeExposure(change, &overview.Settings), describeLoweredLimits(change, overview))
	if overview.Study == nil {
		description.Acceptance = describeAcceptance(change, overview.Acceptance.Policy)
	} else if change.Kind == governance.SetTerms || setsPolicy && policy != overview.Study.Terms.Policy ||
		change.ReplacesModel() && change.ManifestDigest != overview.Study.Terms.Manifest {
		description.Acceptance = "this changes the study's terms, so it stops until its hospitals have joined again"
	}
	if change.Manifest != nil {
		description.ManifestDifferences = change.Manifest.ListDifferences(overview.Manifest)
	}
	return description
}

func reportProposal(ctx context.Context, client *operator.Client, id uint64, waitsForDecision bool) (*report, error) {
	proposal, overview, err := client.GetProposal(ctx, id, waitsForDecision)
	if err != nil {
		return nil, err
	}
	if waitsForDecision && proposal.Outcome != auditlog.OutcomeApplied {
		err = fmt.Errorf("proposal %d is %s", id, proposal.Outcome)
	}
	description := describeProposal(proposal, overview)
	return &report{description, func(table io.Writer) {
		fmt.Fprintf(table, "proposal\t%d\ndigest\t%v\n", id, description.Digest)
		for _, row := range [][2]string{
			{"study", description.Study}, {"change", formatChange(proposal.Change)},
			{"replaces", formatAssignments(proposal.CurrentValues)}, {"proposer's reason", proposal.Rationale},
			{"privacy", description.Privacy}, {"budget", description.Budget}, {"wait", description.Wait},
			{"warning", description.Exposure}, {"warning", description.Acceptance},
		} {
			if row[1] != "" {
				fmt.Fprintf(table, "%s\t%s\n", row[0], row[1])
			}
		}
		if proposal.Change.SampleQuota != 0 && proposal.Round == 0 {
			writeProposedSampleQuota(table, &proposal.Change, overview)
		}
		fmt.Fprintf(table, "state\t%s\napproved by\t%s\nexpires\t%s\n",
			describeProposalState(proposal, overview.Quorum),
			strings.Join(proposal.Approvers, ", "), proposal.GetExpiry().Format(time.RFC3339))
		if len(proposal.Rejecters) > 0 {
			fmt.Fprintf(table, "rejected by\t%s\n", strings.Join(proposal.Rejecters, ", "))
		}
		if proposal.Reason != "" {
			fmt.Fprintf(table, "reason\t%s\n", proposal.Reason)
		}
		if plan := proposal.Change.Plan; plan != nil && plan.Query != nil {
			writeQuery(table, plan.Query, proposal.Change.ManifestDigest)
		} else if manifest := proposal.Change.Manifest; manifest != nil {
			fmt.Fprintln(table)
			modelDescription{manifest, manifest.CountParameters(), proposal.Change.Model, nil}.writeTable(table)
		}
		if proposal.Change.Manifest != nil && proposal.Change.ReplacesModel() {
			writeManifestDifferences(table, description.ManifestDifferences)
		}
	}}, err
}

// formatChange adds the checksum to the key of change, so that it reads as its owner's command printed it.
func formatChange(change governance.Change) string {
	return strings.ReplaceAll(change.String(), change.Key.String(), change.Key.FormatWithChecksum())
}

func writeManifestDifferences(table io.Writer, differences []string) {
	if len(differences) == 0 {
		fmt.Fprintln(table, "\nNo difference from the current manifest.")
		return
	}
	fmt.Fprintf(table, "\nDifferences from the current manifest:\n  %s\n", strings.Join(differences, "\n  "))
}

// writeProposedSampleQuota shows the share of each round's credit that change lets its hospital claim.
func writeProposedSampleQuota(table io.Writer, change *governance.Change, overview *governance.Overview) {
	var currentQuota uint64
	if index := membership.FindHospital(overview.Hospitals, change.Name); index >= 0 {
		currentQuota = overview.Hospitals[index].SampleQuota
	}
	total := sumSampleQuotas(overview.Hospitals)
	fmt.Fprintf(table, "sample quota\t%s, from %s with %d enrolled\n",
		formatSampleQuota(change.SampleQuota, total-currentQuota+change.SampleQuota),
		formatSampleQuota(currentQuota, total), overview.EnrolledSamples[change.Name])
}

func describeProposalState(proposal *governance.Proposal, quorum int) string {
	switch count := len(proposal.Approvers); {
	case proposal.Round != 0:
		return fmt.Sprintf("%s after round %d", proposal.Outcome, proposal.Round)
	case count >= quorum:
		return "approved, applies when the round ends if it is still valid"
	default:
		return cmp.Or(proposal.Outcome, fmt.Sprintf("open, %d of %d approvals", count, quorum))
	}
}

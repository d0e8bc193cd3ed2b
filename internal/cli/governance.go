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
		newProposeCommand(), newGovernanceShowCommand(), newApproveCommand(), newWithdrawCommand())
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
	return configureOperatorCommand(command, func(
		ctx context.Context, client *operator.Client, arguments []string,
	) (*report, error) {
		if len(arguments) == 0 && (*waits || *modelPath != "") {
			return nil, errors.New("--wait and --save-model need a proposal's ID")
		}
		if len(arguments) == 0 {
			return reportOverview(ctx, client)
		}
		id, err := parseProposalID(arguments[0])
		if err != nil {
			return nil, err
		}
		if *modelPath != "" {
			file, err := client.GetProposedModel(ctx, id)
			if err == nil {
				file, err = model.ExportFile(file)
			}
			if err == nil {
				err = writeOutputFile(command, *modelPath, file)
			}
			if err != nil {
				return nil, err
			}
		}
		return reportProposal(ctx, client, id, *waits)
	})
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
	// CurrentValues holds those that an open proposal would replace.
	CurrentValues map[string]string `json:"current_values,omitempty"`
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

func reportProposal(ctx context.Context, client *operator.Client, id uint64, waitsForDecision bool) (*report, error) {
	proposal, overview, err := client.GetProposal(ctx, id, waitsForDecision)
	if err != nil {
		return nil, err
	}
	if waitsForDecision && proposal.Outcome != auditlog.OutcomeApplied {
		err = fmt.Errorf("proposal %d is %s", id, proposal.Outcome)
	}
	description := proposalDescription{Proposal: proposal, Digest: proposal.ComputeDigest()}
	if policy, isSet := proposal.Change.GetPolicy(); isSet {
		description.Privacy = describePrivacy(policy.Privacy)
	} else if proposal.Round == 0 {
		description.Privacy = describePrivacy(overview.Settings.GetPrivacy())
	}
	if proposal.Round == 0 {
		description.CurrentValues = listCurrentValues(&proposal.Change, overview)
		description.Budget = describeNoise(overview, &proposal.Change)
		description.Exposure = describeExposure(&proposal.Change, &overview.Settings)
		description.Acceptance = describeAcceptance(&proposal.Change, overview.Acceptance.Policy)
	}
	if manifest := proposal.Change.Manifest; manifest != nil {
		description.ManifestDifferences = manifest.ListDifferences(overview.Manifest)
	}
	return &report{description, func(table io.Writer) {
		fmt.Fprintf(table, "proposal\t%d\ndigest\t%v\nchange\t%v\n",
			id, description.Digest, formatChange(proposal.Change))
		if len(description.CurrentValues) > 0 {
			fmt.Fprintf(table, "replaces\t%s\n", formatAssignments(description.CurrentValues))
		}
		if description.Privacy != "" {
			fmt.Fprintf(table, "privacy\t%s\n", description.Privacy)
		}
		if description.Budget != "" {
			fmt.Fprintf(table, "budget\t%s\n", description.Budget)
		}
		for _, warning := range []string{description.Exposure, description.Acceptance} {
			if warning != "" {
				fmt.Fprintf(table, "warning\t%s\n", warning)
			}
		}
		if proposal.Change.SampleQuota != 0 && proposal.Round == 0 {
			writeProposedSampleQuota(table, &proposal.Change, overview)
		}
		fmt.Fprintf(table, "state\t%s\napproved by\t%s\nexpires\t%s\n",
			describeProposalState(proposal, overview.Quorum),
			strings.Join(proposal.Approvers, ", "), proposal.GetExpiry().Format(time.RFC3339))
		if proposal.Reason != "" {
			fmt.Fprintf(table, "reason\t%s\n", proposal.Reason)
		}
		if manifest := proposal.Change.Manifest; manifest != nil {
			fmt.Fprintln(table)
			modelDescription{manifest, manifest.CountParameters(), proposal.Change.Model, nil}.writeTable(table)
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
		return "approved, applies when the round ends"
	default:
		return cmp.Or(proposal.Outcome, fmt.Sprintf("open, %d of %d approvals", count, quorum))
	}
}

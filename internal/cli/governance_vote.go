package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/wire"
)

type voteFunction func(ctx context.Context, client *operator.Client, id uint64) error

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{Use: "approve ID", Short: "Approve a proposal for this hospital"}
	digestText := command.Flags().String("digest", "",
		"the digest that 'governance show ID' printed (required if several proposals await approval)")
	return configureVoteCommand(command, func(ctx context.Context, client *operator.Client, id uint64) error {
		if !command.Flags().Changed("digest") {
			return client.ApproveProposal(ctx, id, nil)
		}
		var digest wire.Digest
		if err := digest.UnmarshalText([]byte(*digestText)); err != nil {
			return fmt.Errorf("--digest: %w", err)
		}
		return client.ApproveProposal(ctx, id, &digest)
	})
}

func addReasonFlag(command *cobra.Command) *string {
	return command.Flags().String("reason", "", "one line of `TEXT` for the other hospitals; the log keeps it")
}

func newRejectCommand() *cobra.Command {
	command := &cobra.Command{Use: "reject ID", Short: "Record that this hospital opposes a proposal"}
	reason := addReasonFlag(command)
	return configureVoteCommand(command, func(ctx context.Context, client *operator.Client, id uint64) error {
		_, err := client.SubmitAction(ctx,
			&governance.Action{Reject: &governance.Rejection{Proposal: id, Rationale: *reason}}, nil)
		return err
	})
}

func newWithdrawCommand() *cobra.Command {
	command := &cobra.Command{Use: "withdraw ID", Short: "Withdraw a proposal of this hospital"}
	return configureVoteCommand(command, func(ctx context.Context, client *operator.Client, id uint64) error {
		_, err := client.SubmitAction(ctx, &governance.Action{Withdraw: id}, nil)
		return err
	})
}

func configureVoteCommand(command *cobra.Command, submitVote voteFunction) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	run := func(ctx context.Context, client *operator.Client, arguments []string) (*report, error) {
		id, err := parseProposalID(arguments[0])
		if err != nil {
			return nil, err
		}
		if err := submitVote(ctx, client, id); err != nil {
			return nil, err
		}
		return reportProposal(ctx, client, id, false)
	}
	return configureOperatorCommand(command, run)
}

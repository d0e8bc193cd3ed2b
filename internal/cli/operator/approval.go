package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// maxExecutionLag bounds the wait for a validator to execute a proposal that another has executed.
const maxExecutionLag = 3 * time.Second

// ApproveProposal approves proposal id if it has digest. With a nil digest, the proposal must exist already, and be
// the only one that awaits the hospital's approval.
func (client *Client) ApproveProposal(ctx context.Context, id uint64, digest *wire.Digest) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	action, err := buildApproval(ctx, status.Hospital, id, digest, client.getOverview)
	if err == nil {
		_, err = client.SubmitAction(ctx, action, nil)
	}
	return err
}

type overviewQuery func(ctx context.Context, proposalID uint64) (*governance.Overview, error)

// buildApproval waits for proposal id only if digest is not nil. The operator could not have read a proposal that
// arrives during the wait, so only a digest makes it safe to approve.
func buildApproval(
	ctx context.Context, hospital string, id uint64, digest *wire.Digest, get overviewQuery,
) (*governance.Action, error) {
	var proposals []governance.Proposal
	var proposal *governance.Proposal
	err := waitForExecution(ctx, func() (bool, error) {
		overview, err := get(ctx, id)
		if err != nil {
			return false, err
		}
		proposals = overview.Proposals
		proposal = governance.FindProposal(proposals, id)
		return proposal != nil || digest == nil, nil
	})
	switch awaitingIDs := listAwaitingIDs(proposals, hospital); {
	case err != nil:
		return nil, err
	case proposal == nil:
		return nil, fmt.Errorf("proposal %d is not open; 'fedledger governance show' lists the proposals", id)
	case digest == nil && len(awaitingIDs) > 1 && slices.Contains(awaitingIDs, id):
		// A mistyped ID, or one that a faulty proposer has taken first, leaves the intended proposal open too.
		return nil, fmt.Errorf("proposals %v await this hospital's approval, so --digest is required; "+
			"read 'fedledger governance show %d', which prints it", awaitingIDs, id)
	case digest == nil:
		return proposal.NewApproval(), nil
	default:
		return &governance.Action{Approve: id, ProposalDigest: *digest}, nil
	}
}

func listAwaitingIDs(proposals []governance.Proposal, hospital string) (ids []uint64) {
	for _, proposal := range proposals {
		if proposal.Outcome == "" && !slices.Contains(proposal.Approvers, hospital) {
			ids = append(ids, proposal.ID)
		}
	}
	return ids
}

// WaitForPeers gives the connected validators time to reach this one's height, so that their operators find a
// proposal as soon as its ID is printed.
func (client *Client) WaitForPeers(ctx context.Context) error {
	initial, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	isBehind := func(peer protocol.PeerHealth) bool { return peer.IsConnected && peer.Height < initial.Height }
	return waitForExecution(ctx, func() (bool, error) {
		status, err := client.GetStatus(ctx)
		return err == nil && !slices.ContainsFunc(status.Peers, isBehind), err
	})
}

// waitForExecution polls until isExecuted returns true or an error. It returns nil after maxExecutionLag.
func waitForExecution(ctx context.Context, isExecuted func() (bool, error)) error {
	deadline := time.Now().Add(maxExecutionLag)
	var queryErr error
	pollErr := pollUntilSuccess(ctx, func() error {
		var isDone bool
		isDone, queryErr = isExecuted()
		if isDone || queryErr != nil || time.Now().After(deadline) {
			return nil
		}
		return errors.New("a validator has not executed the proposal")
	})
	return errors.Join(queryErr, pollErr)
}

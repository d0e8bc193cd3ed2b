package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// getNextSequence follows previousSequence, which previousKey has signed. It reads the clock, so that it also exceeds
// those of votes that are not yet decided.
func (client *Client) getNextSequence(previousKey identity.PublicKey, previousSequence uint64) uint64 {
	sequence := uint64(max(1, time.Now().UnixMilli()))
	if previousKey == client.dialer.Key.GetPublicKey() {
		return max(sequence, previousSequence+1)
	}
	return sequence
}

func (client *Client) signAcceptance(
	overview *governance.Overview, policy membership.Policy,
) (*membership.Acceptance, error) {
	genesis, _, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return nil, err
	}
	sequence := client.getNextSequence(overview.Acceptance.Key, overview.Acceptance.Sequence)
	return membership.SignAcceptance(client.dialer.Key, genesis.ComputeLedgerID(), policy, sequence), nil
}

// PrepareAcceptance returns the action by which the hospital accepts privacy. That covers the cohort or the budget of
// overview, and no other.
func (client *Client) PrepareAcceptance(
	overview *governance.Overview, privacy membership.Privacy,
) (*governance.Action, error) {
	policy := membership.NewPolicy(privacy, overview.Settings.Cohort)
	if privacy == membership.PrivacyDifferential {
		policy = overview.Settings.GetPolicy()
	}
	if policy.Privacy != privacy {
		return nil, fmt.Errorf("the ledger has privacy=%s, so there is no budget to accept; propose or approve "+
			"privacy=differential first", policy.Privacy)
	}
	acceptance, err := client.signAcceptance(overview, policy)
	return &governance.Action{Accept: acceptance}, err
}

// AcceptOnJoining signs the policy under which the hospital has joined, before it enrolls its first workstation. It
// returns that policy's name, or "" if the genesis file, which the workstations hold, already covers it.
func (client *Client) AcceptOnJoining(ctx context.Context) (membership.Privacy, error) {
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return "", err
	}
	genesis, _, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return "", err
	}
	policy := overview.Acceptance.Policy
	foundingPolicy := genesis.Membership.Settings.GetPolicy()
	// A hospital that is admitted again has the revoked workstations of its earlier membership. After a founding with
	// noise, the unsigned policy of such a hospital may instead be the result of an upgrade, which it has not accepted.
	hasEnrolled := slices.ContainsFunc(overview.Workstations, func(workstation membership.Workstation) bool {
		return !workstation.IsRevoked || foundingPolicy.Privacy == membership.PrivacyUndecided
	})
	if hasEnrolled || overview.Acceptance.IsSigned() || policy.Privacy.CheckIsChoice() != nil ||
		foundingPolicy.Covers(policy) {
		return "", nil
	}
	acceptance, err := client.signAcceptance(overview, policy)
	if err == nil {
		_, err = client.SubmitAction(ctx, &governance.Action{Accept: acceptance}, nil)
	}
	if err != nil {
		return "", fmt.Errorf("accept privacy=%s: %w", policy.Privacy, err)
	}
	return policy.Privacy, nil
}

// attachAcceptance returns a copy of action with the hospital's acceptance, if action is a vote for a privacy policy.
func (client *Client) attachAcceptance(ctx context.Context, action *governance.Action) (*governance.Action, error) {
	if action.Propose == nil && action.Approve == 0 {
		return action, nil
	}
	overview, err := client.getOverview(ctx, action.Approve)
	if err != nil {
		return nil, err
	}
	motion := action.Propose
	proposal := governance.FindProposal(overview.Proposals, action.Approve)
	if proposal != nil && proposal.ComputeDigest() == action.ProposalDigest {
		motion = &proposal.Motion
	}
	if motion == nil || motion.Change.IsForOtherStudy() {
		return action, nil
	}
	policy, isSet := motion.Change.GetPolicy()
	if !isSet || policy.Validate() != nil {
		return action, nil
	}
	attached := *action
	attached.Accept, err = client.signAcceptance(overview, policy)
	return &attached, err
}

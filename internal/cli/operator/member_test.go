package operator

import (
	"errors"
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func TestMembersLongestListAppliesAllOrNothing(t *testing.T) {
	t.Parallel()
	const rowCount = governance.MaxWorkstationsPerAction
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true})
	name := localcluster.GetHospitalName(membership.MinValidators)
	var voters []*Client
	for index := range identity.GetQuorum(membership.MinValidators) {
		voters = append(voters, connectOperator(ctx, t, layout, index))
	}
	for _, change := range []governance.Change{
		{Kind: governance.SetQuota, Name: name, Quota: rowCount},
		{Kind: governance.SetSampleQuota, Name: name, SampleQuota: rowCount},
	} {
		outcome, err := voters[0].SubmitAction(ctx, newProposal(change), nil)
		requireNoError(t, err)
		proposal, _, err := voters[0].GetProposal(ctx, outcome.Proposal, false)
		requireNoError(t, err)
		approval := &governance.Action{Approve: proposal.ID, ProposalDigest: proposal.ComputeDigest()}
		for _, voter := range voters[1:] {
			requireNoError(t, pollUntilSuccess(ctx, func() error {
				_, err := voter.SubmitAction(ctx, approval, nil)
				return err
			}))
		}
		for index := range membership.MinValidators {
			_, _, err = connectOperator(ctx, t, layout, index).GetProposal(ctx, proposal.ID, true)
			requireNoError(t, err)
		}
	}
	member := connectOperator(ctx, t, layout, membership.MinValidators)
	var action governance.Action
	for index := range rowCount {
		name := fmt.Sprintf("%0100d", index)
		key := identity.PublicKey(wire.HashBytes([]byte(name)))
		action.Enroll = append(action.Enroll, governance.Enrollment{Name: name, Key: key, MaxSampleCount: 1})
	}
	for _, expectedCount := range []int{0, rowCount} {
		// A count of 2 in the last row exceeds the sample quota.
		action.Enroll[rowCount-1].MaxSampleCount = uint32(2 - expectedCount/rowCount)
		_, submitError := member.SubmitAction(ctx, &action, nil)
		if expectedCount == 0 {
			requireError(t, submitError, "sample quota")
		} else {
			requireNoError(t, submitError)
		}
		var actualCount int
		requireNoError(t, pollUntilSuccess(ctx, func() error {
			overview, err := member.GetOverview(ctx)
			if err != nil {
				return err
			}
			actualCount = len(overview.Workstations)
			if actualCount < expectedCount {
				return errors.New("the validators that answered have not executed the action")
			}
			return nil
		}))
		if actualCount != expectedCount {
			t.Fatalf("%d workstations are enrolled after %v, expected %d", actualCount, submitError, expectedCount)
		}
	}
}

package operator

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// applyChange has a quorum approve change, and waits until each validator has applied it.
func applyChange(
	ctx context.Context, t *testing.T, layout localcluster.Layout, change governance.Change, modelFile []byte,
) {
	var voters []*Client
	for index := range identity.GetQuorum(membership.MinValidators) {
		voters = append(voters, connectOperator(ctx, t, layout, index))
	}
	outcome, err := voters[0].SubmitAction(ctx, newProposal(change), modelFile)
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

// startStudyOfAMember returns the client of a member that leads study 1 and has joined it.
func startStudyOfAMember(t *testing.T) (context.Context, localcluster.Layout, *Client) {
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true})
	change, file := nodetest.NewStudyChange(
		nodetest.StudyOptions{Name: "lung", Hospitals: []int{membership.MinValidators, 0, 1}, ParameterCount: 2})
	applyChange(ctx, t, layout, change, file)
	member := connectOperator(ctx, t, layout, membership.MinValidators)
	overview, err := member.SelectGovernedStudy(ctx, "lung")
	requireNoError(t, err)
	outcome, err := member.SubmitConsent(ctx, overview.Study, membership.Consent{})
	requireNoError(t, err)
	requireNoError(t, member.WaitUntilJoined(ctx, outcome.Round))
	return ctx, layout, member
}

// The answers to the first attempt are lost, and its round ends before the retry.
func TestMemberDoesNotRepeatAnExecutedLeadChange(t *testing.T) {
	t.Parallel()
	ctx, _, member := startStudyOfAMember(t)
	pending := &pendingAction{lock: &actionLock{}}
	pending.submission.Action.Lead = &governance.Change{Kind: governance.PauseTraining, Study: 1}
	orderAction := func() uint64 {
		response, err := repeatUntilAgreed(ctx, member.member.getRound, func() (*protocol.Response, error) {
			return member.member.orderAction(ctx, pending)
		})
		requireNoError(t, err)
		return response.Outcome.Round
	}
	firstRound := orderAction()
	requireNoError(t, member.WaitUntilJoined(ctx, firstRound))
	if round := orderAction(); round != firstRound {
		t.Errorf("the retry was executed in round %d, expected the outcome of round %d", round, firstRound)
	}

	// The round of the first attempt has not executed this change.
	pending.submission.Action.Lead = &governance.Change{Kind: governance.ResumeTraining, Study: 1}
	if round := orderAction(); round <= firstRound {
		t.Errorf("the retry has the outcome of round %d, expected a round after %d", round, firstRound)
	}
}

func TestMemberLearnsTheDecisionOfItsLeadChange(t *testing.T) {
	t.Parallel()
	ctx, layout, member := startStudyOfAMember(t)
	round, err := member.SubmitLeadChange(ctx, &governance.Change{Kind: governance.PauseTraining, Study: 1})
	requireNoError(t, err)
	validator := connectOperator(ctx, t, layout, 0)
	requireNoError(t, validator.WaitForRoundEnd(ctx, round))
	overview, err := validator.SelectGovernedStudy(ctx, "lung")
	requireNoError(t, err)
	if !overview.IsPaused {
		t.Errorf("the study is not paused in round %d, expected that after round %d", overview.Round, round)
	}
}

func TestMembersLongestListAppliesAllOrNothing(t *testing.T) {
	t.Parallel()
	const rowCount = governance.MaxWorkstationsPerAction
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true})
	name := localcluster.GetHospitalName(membership.MinValidators)
	for _, change := range []governance.Change{
		{Kind: governance.SetQuota, Name: name, Quota: rowCount},
		{Kind: governance.SetSampleQuota, Name: name, SampleQuota: rowCount},
	} {
		applyChange(ctx, t, layout, change, nil)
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

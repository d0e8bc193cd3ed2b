package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/validator"
	"tavora.example/fedledger/internal/wire"
)

// testTimeout only ends a test that is stuck.
const testTimeout = 3 * time.Minute

// startConsortium runs 4 validators and the gateways of members, whose workstations never check in.
func startConsortium(t *testing.T, members ...localcluster.Hospital) (context.Context, localcluster.Layout) {
	ports, err := localcluster.ReservePorts(membership.MinValidators + len(members))
	requireNoError(t, err)
	layout := localcluster.Layout{Directory: t.TempDir()}
	consortium := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 1,
	}
	consortium.Settings.CheckInTimeout = membership.Duration(100 * time.Millisecond)
	consortium.Manifest, consortium.Model = model.NewFlatModel(2)
	consortium.Hospitals = append(
		slices.Repeat([]localcluster.Hospital{{WorkstationCount: 1}}, membership.MinValidators), members...)
	for index, address := range ports.Addresses {
		consortium.Hospitals[index].Address = address
	}
	_, err = localcluster.Found(layout, consortium)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var validators sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		validators.Wait()
		ports.Release()
	})
	for index := range consortium.Hospitals {
		validators.Go(func() {
			if err := validator.Run(ctx, validator.Options{
				Directory: layout.GetValidatorDirectory(index), Logger: slog.New(slog.DiscardHandler),
				IsLightGateway: consortium.Hospitals[index].IsMember,
			}); err != nil {
				t.Error(err)
				cancel()
			}
		})
	}
	return ctx, layout
}

func connectOperator(ctx context.Context, t *testing.T, layout localcluster.Layout, index int) *Client {
	client, err := NewClient(layout.GetValidatorDirectory(index), "")
	requireNoError(t, err)
	t.Cleanup(client.Close)
	_, err = client.WaitUntilReady(ctx, 0)
	requireNoError(t, err)
	return client
}

func newProposal(change governance.Change) *governance.Action {
	return &governance.Action{
		Propose: &governance.Motion{Change: change, ExpiresUnixMillis: time.Now().Add(time.Hour).UnixMilli()},
	}
}

func TestOnlyTheHospitalActsThroughItsValidator(t *testing.T) {
	t.Parallel()
	ctx, layout := startConsortium(t)
	own, other := connectOperator(ctx, t, layout, 0), connectOperator(ctx, t, layout, 1)
	auditorKey, err := keyfile.LoadIdentity(layout.GetAuditorDirectory())
	requireNoError(t, err)
	workstationKey, err := keyfile.LoadIdentity(layout.GetWorkstationDirectory(0))
	requireNoError(t, err)
	for _, key := range []*identity.PrivateKey{other.dialer.Key, auditorKey, workstationKey} {
		endpoint := apiclient.NewEndpoint(transport.Dialer{Key: key}, own.address, own.dialer.Key.GetPublicKey())
		_, err = (&Client{endpoint: endpoint}).SubmitAction(ctx,
			newProposal(governance.Change{Kind: governance.PauseTraining}), nil)
		requireError(t, err, "needs the validator's own key")
		endpoint.Close()
	}

	manifest, file := model.NewFlatModel(3)
	proposal := newProposal(governance.NewModelChange(manifest, file))
	otherFile := append(slices.Clone(file[:len(file)-1]), 1)
	_, err = own.SubmitAction(ctx, proposal, nil)
	requireError(t, err, "does not fit the action")
	_, err = own.SubmitAction(ctx, proposal, otherFile)
	requireError(t, err, "expected a canonical file")
	_, err = own.sendRequest(ctx, protocol.Request{Operation: protocol.SubmitAction}, nil)
	requireError(t, err, "needs an action")
	overview, err := own.GetOverview(ctx)
	if requireNoError(t, err); len(overview.Proposals) != 0 {
		t.Errorf("proposals are %v, expected none", overview.Proposals)
	}
}

// replaceKeysUntilRound gives the workstation of hospital one variant of key after another until round is open.
func replaceKeysUntilRound(
	ctx context.Context, client *Client, hospital int, key identity.PublicKey, round uint64,
) error {
	for ; ; key[len(key)-1]++ {
		enrollment := governance.Enrollment{
			Name: localcluster.GetWorkstationName(hospital), Key: key, MaxSampleCount: 1,
		}
		if outcome, err := client.SubmitAction(ctx, &governance.Action{Enroll: []governance.Enrollment{enrollment}},
			nil); err != nil || outcome.Round >= round {
			return err
		}
	}
}

// Each key replacement ends a round, so the other connections' submissions often lose their round or their index.
func TestConcurrentActionsExecuteOnceAcrossRounds(t *testing.T) {
	t.Parallel()
	const connectionsPerHospital, actionCount = 2, 3
	ctx, layout := startConsortium(t)
	var operators sync.WaitGroup
	for index := range connectionsPerHospital * membership.MinValidators {
		hospital := index / connectionsPerHospital
		client := connectOperator(ctx, t, layout, hospital)
		operators.Go(func() {
			for step := range actionCount {
				key := identity.PublicKey{2, byte(index), byte(step)}
				err := replaceKeysUntilRound(ctx, client, hospital, key, uint64(step+2))
				var outcome *governance.Outcome
				if key[0]++; err == nil {
					outcome, err = client.SubmitAction(ctx, newProposal(governance.Change{
						Kind: governance.AddAuditor, Name: fmt.Sprint(index, "-", step), Key: key,
					}), nil)
				}
				if err != nil {
					t.Errorf("connection %d, step %d: %v", index, step, err)
					return
				}
				if proposal, _, err := client.GetProposal(ctx, outcome.Proposal, false); err != nil ||
					proposal.Change.Key != key {
					t.Errorf("proposal %d is %v (error %v), expected key %v", outcome.Proposal, proposal, err, key)
				}
			}
		})
	}
	operators.Wait()
	client := connectOperator(ctx, t, layout, 0)
	outcome, err := client.SubmitAction(ctx, newProposal(governance.Change{Kind: governance.PauseTraining}), nil)
	if requireNoError(t, err); outcome.Proposal != 1+connectionsPerHospital*membership.MinValidators*actionCount {
		t.Errorf("the last proposal has ID %d, expected one proposal for each action", outcome.Proposal)
	}
}

// The approvals start before the proposal exists.
func TestEarlyApprovalCountsOnlyWithTheProposalsDigest(t *testing.T) {
	t.Parallel()
	ctx, layout := startConsortium(t)
	proposer := connectOperator(ctx, t, layout, 0)
	action := newProposal(governance.Change{Kind: governance.SuspendHospital, Name: "hospital-1"})
	expected := governance.Proposal{ID: 1, Proposer: "hospital-0", Motion: *action.Propose}
	startApproval := func(hospital int, digest wire.Digest) <-chan error {
		approver := connectOperator(ctx, t, layout, hospital)
		result := make(chan error, 1)
		go func() { result <- approver.ApproveProposal(ctx, expected.ID, &digest) }()
		return result
	}
	requireError(t, connectOperator(ctx, t, layout, 1).ApproveProposal(ctx, expected.ID, nil), "is not open")
	withWrongDigest := startApproval(2, wire.Digest{1})
	withDigest := startApproval(3, expected.ComputeDigest())
	_, err := proposer.SubmitAction(ctx, action, nil)
	requireNoError(t, errors.Join(err, <-withDigest))
	requireError(t, <-withWrongDigest, "proposal 1 has digest")
	overview, err := connectOperator(ctx, t, layout, 3).GetOverview(ctx)
	requireNoError(t, err)
	approvers := governance.FindProposal(overview.Proposals, expected.ID).Approvers
	if !slices.Equal(approvers, []string{"hospital-0", "hospital-3"}) {
		t.Errorf("the approvers are %v, expected hospital-0 and hospital-3", approvers)
	}
}

package operator

import (
	"context"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func TestConcurrentCommandsDoNotUseUpAMembersQuota(t *testing.T) {
	t.Parallel()
	const commandCount = 40
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true, WorkstationCount: 1})
	var clients []*Client
	for range commandCount {
		clients = append(clients, connectOperator(ctx, t, layout, membership.MinValidators))
	}
	overview, err := clients[0].GetOverview(ctx)
	requireNoError(t, err)
	// The action changes nothing, so only an exhausted quota ends round 1.
	enrolled := overview.Workstations[0]
	action := &governance.Action{Enroll: []governance.Enrollment{
		{Name: enrolled.Name, Key: enrolled.Key, MaxSampleCount: enrolled.MaxSampleCount},
	}}
	var commands sync.WaitGroup
	for _, client := range clients {
		commands.Go(func() {
			if outcome, err := client.SubmitAction(ctx, action, nil); err != nil || outcome.Round != 1 {
				t.Errorf("the action gives %+v and %v, expected an outcome of round 1", outcome, err)
			}
		})
	}
	commands.Wait()
}

func TestMembersActionWaitsForTheLockUntilItIsCanceled(t *testing.T) {
	client := &memberClient{keyDirectory: t.TempDir()}
	unlock, err := lockActions(t.Context(), client.keyDirectory)
	requireNoError(t, err)
	defer unlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = client.submitAction(ctx, &governance.Action{})
	requireError(t, err, "wait for another command")
}

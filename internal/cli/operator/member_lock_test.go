package operator

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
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

func TestRunningGatewayHoldsNoLockOfAMembersActions(t *testing.T) {
	t.Parallel()
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true, WorkstationCount: 1})
	client := connectOperator(ctx, t, layout, membership.MinValidators)
	_, err := client.GetOverview(ctx)
	requireNoError(t, err)
	for _, directory := range client.member.lockDirectories {
		unlock, err := durable.LockDirectory(directory, durable.ExclusiveLock)
		requireNoError(t, err)
		unlock()
	}
}

func TestMembersActionWaitsForTheLockUntilItIsCanceled(t *testing.T) {
	client := &memberClient{lockDirectories: []string{t.TempDir(), t.TempDir()}}
	lock, err := lockActions(t.Context(), client.lockDirectories)
	requireNoError(t, err)
	defer lock.releaseLease()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = client.submitAction(ctx, &governance.Action{})
	requireError(t, err, "wait for another command")
}

func TestCommandsBypassAStoppedLockHolderOneAtATime(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	unlock, err := durable.LockDirectory(directories[0], durable.ExclusiveLock)
	requireNoError(t, err)
	defer unlock()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		lock, err := lockActions(ctx, directories)
		requireNoError(t, err)
		defer lock.releaseLease()
		_, err = lockActions(ctx, directories)
		requireError(t, err, "wait for another command")
		if lock.hasExpired() {
			t.Error("the lease of a running command has expired")
		}
	})
}

func TestSlowRequestNamesTheWaitForTheLock(t *testing.T) {
	client := &Client{member: &memberClient{lockDirectories: []string{t.TempDir(), t.TempDir()}}}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		lock, err := lockActions(ctx, client.member.lockDirectories)
		requireNoError(t, err)
		defer lock.releaseLease()
		var message string
		client.OnSlowRequest = func(awaited string) { message = awaited }
		_, err = client.SubmitAction(ctx, &governance.Action{Revoke: []string{"name"}}, nil)
		requireError(t, err, "wait for another command")
		if !strings.Contains(message, "another command") {
			t.Errorf("the message is %q, expected it to name another command", message)
		}
	})
}

func TestResumedCommandDoesNotRepeatAnActionOfAnEndedRound(t *testing.T) {
	t.Parallel()
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true, WorkstationCount: 1})
	client := connectOperator(ctx, t, layout, membership.MinValidators)
	overview, err := client.GetOverview(ctx)
	requireNoError(t, err)
	enrolled := overview.Workstations[0]
	lock, err := lockActions(ctx, client.member.lockDirectories)
	requireNoError(t, err)
	defer lock.releaseLease()
	repeatAction := func() error {
		pending := &pendingAction{signed: &protocol.Payload{Round: overview.Round - 1}, lock: lock}
		pending.submission.Action.Enroll = []governance.Enrollment{
			{Name: enrolled.Name, Key: enrolled.Key, MaxSampleCount: enrolled.MaxSampleCount},
		}
		_, err := repeatUntilAgreed(ctx, client.member.getRound, func() (*protocol.Response, error) {
			return client.member.orderAction(ctx, pending)
		})
		return err
	}
	requireNoError(t, repeatAction())
	lock.mutex.Lock()
	lock.renewedAt = lock.renewedAt.Add(-lockRenewalTimeout)
	lock.mutex.Unlock()
	requireError(t, repeatAction(), "does not repeat its action")
}

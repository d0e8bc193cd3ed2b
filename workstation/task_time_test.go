package workstation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

const testTrainingTime = time.Hour

// taskCluster has seven validators, which state that a task is due at dueAt.
type taskCluster struct {
	*cluster
	answer protocol.Response
	dueAt  time.Time
}

func newTaskCluster(t *testing.T) *taskCluster {
	created := &taskCluster{cluster: newCluster(t, 7, 7), dueAt: time.Now().Add(testTrainingTime / 2)}
	created.answer = created.IssueTask(testTrainingTime)
	for index := range 7 {
		created.setBehavior(created.stateDueTime(0, 0, 0), ledgertest.FormatHospital(index))
	}
	return created
}

// stateDueTime adds offset to the time. The first request waits for requestDelay, and its response for responseDelay.
func (cluster *taskCluster) stateDueTime(offset, requestDelay, responseDelay time.Duration) behavior {
	var hasAnswered atomic.Bool
	return restrictTo(func(context.Context, *protocol.Request, func() *protocol.Response) (*protocol.Response, error) {
		isFirst := !hasAnswered.Swap(true)
		if isFirst {
			time.Sleep(requestDelay)
		}
		response := cluster.answer
		response.Remaining = time.Until(cluster.dueAt) + offset
		if isFirst {
			time.Sleep(responseDelay)
		}
		return &response, nil
	}, protocol.GetTask)
}

func (cluster *taskCluster) requireDueTime() {
	cluster.t.Helper()
	client, ctx := cluster.newClient(0, Config{}), cluster.t.Context()
	latest := requireValue(client.WaitForRound(ctx, 1)).opening
	task := requireValue(client.waitForTaskEntry(ctx, latest, nil, 0))
	if lead := cluster.dueAt.Sub(task.GetDueTime()); lead < 0 || lead > 10*callLatency {
		cluster.t.Errorf("the due time is %v early, expected 0 to %v", lead, 10*callLatency)
	}
}

func TestDelayOfATaskMovesNoDueTime(t *testing.T) {
	const delay = 20 * time.Second
	for name, delays := range map[string][2]time.Duration{"request": {delay, 0}, "response": {0, delay}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTaskCluster(t)
				cluster.setBehavior(cluster.stateDueTime(0, delays[0], delays[1]), ledgertest.FormatHospital(0))
				cluster.requireDueTime()
			})
		})
	}
}

func TestLyingGatewayOfAnotherHospitalMovesNoDueTime(t *testing.T) {
	for _, offset := range []time.Duration{-testTrainingTime, -time.Minute, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newTaskCluster(t)
			cluster.setBehavior(restrictTo(beDead, protocol.GetTask), ledgertest.FormatHospital(0))
			order := cluster.listOrderInRound(0)
			cluster.setBehavior(cluster.stateDueTime(offset, 0, 0), order[0].Hospital)
			cluster.requireDueTime()
			if !slices.Contains(cluster.listReceivers(protocol.GetTask), order[0].Hospital) {
				t.Errorf("the liar %s has got no request", order[0].Hospital)
			}
		})
	}
}

func (cluster *taskCluster) listOrderInRound(round uint64) []validator {
	return cluster.newClient(0, Config{}).getTopology().ListRemoteGateways(round, ledgertest.FormatHospital(0))
}

package agent

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/workstation"
)

// roundEndTrainer returns a valid model at the instant at which the round ends.
type roundEndTrainer struct{ hasSeenRoster atomic.Bool }

func (*roundEndTrainer) waitUntilAvailable(context.Context) (bool, error) { return false, nil }
func (*roundEndTrainer) waitUntilIdle()                                   {}
func (*roundEndTrainer) reportOutcome(resultUse)                          {}
func (*roundEndTrainer) accessTimer(func(*runTimer))                      {}
func (*roundEndTrainer) close()                                           {}

func (trainer *roundEndTrainer) train(ctx context.Context, task task) ([]byte, error) {
	<-ctx.Done()
	trainer.hasSeenRoster.Store(task.uploadDeadline.Load() != nil)
	return encodeModel("", 1, 2), nil
}

func TestReasonOfALateTrainerIsNotAMissingRoster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, shortTimeout)
		for index := 1; index < hospitalCount; index++ {
			cluster.startTrainingAgent(index)
		}
		options := Options{Directory: cluster.getDirectory(0), LastRound: 1, Stderr: io.Discard}
		configuration, err := options.Directory.LoadConfig()
		requireNoError(t, err)
		studies, err := configuration.selectStudies(options)
		requireNoError(t, err)
		release, err := options.Directory.acquire()
		requireNoError(t, err)
		defer release()
		clientConfig, err := loadClientConfig(options, configuration)
		requireNoError(t, err)
		agent, err := newAgent(studies[0], clientConfig)
		requireNoError(t, err)
		defer agent.client.Close()
		trainer := &roundEndTrainer{}
		agent.trainer = trainer
		requireNoError(t, agent.runRounds(t.Context()))
		if !trainer.hasSeenRoster.Load() {
			t.Fatal("the agent has no roster when the trainer returns, expected one")
		}
		record := cluster.waitForRecord(0, 1, workstation.OutcomeLate, "")
		if strings.Contains(record.Reason, "roster") || !strings.Contains(record.Reason, "trainer") {
			t.Errorf("the reason is %q, expected one that names the trainer", record.Reason)
		}
	})
}

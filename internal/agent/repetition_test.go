package agent

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/workstation"
)

// newAdaptiveCluster starts a cluster whose first norm limit is 2.
func newAdaptiveCluster(t *testing.T) *testCluster {
	return newTestCluster(t, 1, shortTimeout, shortTimeout, func(settings *membership.Settings) {
		settings.NormLimit = 0
	})
}

func (cluster *testCluster) fetchFirstTasks() (clients []*socketClient) {
	for index := range hospitalCount {
		cluster.startAgent(index)
		clients = append(clients, cluster.newSocketClient(index))
		clients[index].requireTask(cluster.t, 1)
	}
	return clients
}

func (cluster *testCluster) requireWeights(round uint64, expected ...float64) {
	cluster.t.Helper()
	content, err := FetchModel(cluster.t.Context(), cluster.getDirectory(0), round)
	requireNoError(cluster.t, err)
	file, err := safetensors.Parse(content)
	requireNoError(cluster.t, err)
	actual := make([]float64, len(expected))
	safetensors.F32.DecodeFloats(actual, file.Tensors[0].Data)
	if !slices.EqualFunc(actual, expected, func(left, right float64) bool { return math.Abs(left-right) < 1e-3 }) {
		cluster.t.Errorf("round %d opens with the weights %v, expected %v", round, actual, expected)
	}
}

func TestRepeatedRoundAppliesTheSameUpdatesWithoutATask(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		clients := cluster.fetchFirstTasks()
		for index, client := range clients {
			client.requireOutcome(t, 1, encodeModel("", 100, float64(10*index)), workstation.OutcomeFinalized)
		}
		for index, client := range clients {
			round, header, err := client.fetchTask(t.Context(), 1)
			if err != nil || round != 3 || header.Get("Fedledger-Applied-Rounds") != "1" {
				t.Fatalf("the second task is of round %d with %v and error %v, expected round 3", round, header, err)
			}
			first := cluster.waitForRecord(index, 1, workstation.OutcomeFinalized, "")
			second := cluster.waitForRecord(index, 2, workstation.OutcomeFinalized, "")
			if !first.Result.IsRepeated || first.Result.ClippedCount != hospitalCount ||
				second.Result.ClippedCount != 0 {
				t.Errorf("the results are %+v and %+v, expected clipping only in the first", first.Result,
					second.Result)
			}
		}
		cluster.requireWeights(3, 100, 15)
	})
}

func TestRepeatedLastRoundIsAppliedBeforeTheAgentExits(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		exits := make(chan error)
		var clients []*socketClient
		for index := range hospitalCount {
			options := Options{
				Directory: cluster.getDirectory(index), LastRound: 1, Stderr: io.Discard,
				listen: cluster.newTrainerListener(index),
			}
			go func() { exits <- Run(t.Context(), options) }()
			clients = append(clients, cluster.newSocketClient(index))
			clients[index].requireTask(t, 1)
		}
		for _, client := range clients {
			client.requireOutcome(t, 1, encodeModel("", 100, -100), workstation.OutcomeFinalized)
		}
		for range hospitalCount {
			requireNoError(t, <-exits)
		}
		cluster.requireWeights(1, 100, -100)
	})
}

func TestUpdateThatMissedARepeatedRoundIsNotSubmittedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		clients := cluster.fetchFirstTasks()
		for _, client := range clients[1:] {
			client.requireOutcome(t, 1, encodeModel("", 100, 0), workstation.OutcomeFinalized)
		}
		cluster.waitForResult(0, 1)
		clients[0].requireOutcome(t, 1, encodeModel("", 100, 0), workstation.OutcomeRoundAborted)
		clients[0].requireTask(t, 2)
		clients[0].requireOutcome(t, 2, encodeModel("", 100, 40), workstation.OutcomeFinalized)
		cluster.requireWeights(3, 100, 10)
	})
}

func TestChangedConfigurationReplacesTheHeldUpdateWithAWarning(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		clients := cluster.fetchFirstTasks()
		for _, client := range clients[:3] {
			client.requireOutcome(t, 1, encodeModel("", 100, 0), workstation.OutcomeFinalized)
		}
		// The round waits for the last trainer until its deadline, and the change applies at its end.
		cluster.applyChange(governance.Change{
			Kind: governance.SetConfiguration, Settings: map[string]string{"rate": "2"},
		})
		if header := clients[0].requireTask(t, 2); header.Get("Fedledger-Configuration") != `{"rate":2}` {
			t.Errorf("the task has the header %v, expected the new configuration", header)
		}
		cluster.waitForLog(0, "the update of a repeated round was never applied")
	})
}

// restartBeforeTheResult credits three updates in round 1, restarts the agent of the first, and sends the fourth.
func (cluster *testCluster) restartBeforeTheResult(value float64) (clients []*socketClient) {
	t := cluster.t
	var stops []func()
	for index := range hospitalCount {
		stops = append(stops, cluster.startAgent(index))
		clients = append(clients, cluster.newSocketClient(index))
		clients[index].requireTask(t, 1)
	}
	var senders sync.WaitGroup
	for index, client := range clients[:hospitalCount-1] {
		senders.Go(func() {
			client.requireOutcome(t, 1, encodeModel("", value, value*float64(index)), workstation.OutcomeFinalized)
		})
	}
	senders.Wait()
	stops[0]()
	cluster.startAgent(0)
	clients[hospitalCount-1].requireOutcome(t, 1, encodeModel("", value, 3*value), workstation.OutcomeFinalized)
	return clients
}

func TestRestartedAgentSubmitsItsCreditedUpdateAgainOnlyInARepetition(t *testing.T) {
	t.Run("repeated", func(t *testing.T) { checkRestartBeforeTheResult(t, 100, 3) })
	t.Run("applied", func(t *testing.T) { checkRestartBeforeTheResult(t, 0.1, 2) })
}

func checkRestartBeforeTheResult(t *testing.T, value float64, expectedRound uint64) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		client := cluster.restartBeforeTheResult(value)[0]
		if round, _, err := client.fetchTask(t.Context(), 1); err != nil || round != expectedRound {
			t.Fatalf("the next task is of round %d with error %v, expected %d", round, err, expectedRound)
		}
		cluster.requireWeights(expectedRound, value, 1.5*value)
		if _, err := os.Stat(cluster.getDirectory(0).getHeldUpdatePath()); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("os.Stat of the stored update gives %v, expected no file", err)
		}
	})
}

func TestDamagedStoredUpdateIsDiscarded(t *testing.T) {
	agent := &agent{Options: Options{Directory: Directory(t.TempDir())}, logger: slog.New(slog.DiscardHandler)}
	path := agent.Directory.getHeldUpdatePath()
	stored := &heldUpdate{Round: 7, StudyValues: []string{"a\nb"}, trained: []byte("first\nsecond")}
	agent.held = stored
	agent.saveHeldUpdate()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	agent.loadHeldUpdate()
	if !reflect.DeepEqual(agent.held, stored) {
		t.Errorf("held=%+v, expected %+v", agent.held, stored)
	}
	for index := range content {
		changed := slices.Clone(content)
		changed[index]++
		for _, damaged := range [][]byte{changed, content[:index]} {
			requireNoError(t, os.WriteFile(path, damaged, 0o600))
			if agent.loadHeldUpdate(); agent.held != nil {
				t.Fatalf("%q gives %+v, expected no update", damaged, agent.held)
			}
		}
	}
}

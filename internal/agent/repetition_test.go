package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/wire"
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

func TestChangedConfigurationKeepsTheHeldUpdate(t *testing.T) {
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
		round, header, err := clients[0].fetchTask(t.Context(), 1)
		if err != nil || round != 3 || header.Get("Fedledger-Configuration") != `{"rate":2}` {
			t.Errorf("the task of round %d has %v and error %v, expected round 3 and the change", round, header, err)
		}
		cluster.requireWeights(3, 100, 0)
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

// The directory is copied while the agent runs, which is what a crash leaves.
func TestCrashedAgentSubmitsItsCreditedUpdateAgainFromAnEncryptedFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		stop := cluster.startAgent(0)
		clients := []*socketClient{cluster.newSocketClient(0)}
		for index := 1; index < hospitalCount; index++ {
			cluster.startAgent(index)
			clients = append(clients, cluster.newSocketClient(index))
		}
		for _, client := range clients {
			client.requireTask(t, 1)
		}
		trained := encodeModel("", 100, 40)
		clients[0].requireOutcome(t, 1, trained, workstation.OutcomeFinalized)
		path := cluster.getDirectory(0).getHeldUpdatePath()
		content, err := os.ReadFile(path)
		if err != nil || bytes.Contains(content, trained) {
			t.Fatalf("the stored update is %q with error %v, expected a ciphertext", content, err)
		}
		stop()
		requireNoError(t, os.WriteFile(path, content, 0o600))
		cluster.startAgent(0)
		for _, client := range clients[1:] {
			client.requireOutcome(t, 1, encodeModel("", 100, 0), workstation.OutcomeFinalized)
		}
		cluster.requireWeights(3, 100, 10)
	})
}

// No validator answers after the result, so the credit stays unknown.
func TestUpdateOfARepeatedRoundIsHeldUntilItsCreditIsDenied(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		options := Options{Directory: cluster.getDirectory(0), Stderr: io.Discard}
		configuration, err := options.Directory.LoadConfig()
		requireNoError(t, err)
		clientConfig, err := loadClientConfig(options, configuration)
		requireNoError(t, err)
		agent, err := newAgent(options, clientConfig)
		requireNoError(t, err)
		defer agent.client.Close()
		round, err := agent.client.WaitForRound(t.Context(), 1)
		requireNoError(t, err)
		for _, stop := range cluster.stopValidators {
			stop()
		}
		for _, outcome := range []workstation.Outcome{workstation.OutcomeLate, workstation.OutcomeUnknown} {
			work := &participation{
				agent: agent, agentContext: t.Context(), round: round, trained: []byte("trained"),
				record: &Record{Round: 1, Outcome: outcome},
			}
			work.updateHeldUpdate(&workstation.Result{Round: 1, IsRepeated: true})
			if isExpected := outcome == workstation.OutcomeUnknown; (agent.held != nil) != isExpected {
				t.Errorf("outcome %q: held=%+v, expected an update: %t", outcome, agent.held, isExpected)
			}
		}
	})
}

// startRepetition has round 1 repeated. The last workstation is offline, so each check-in lasts until its timeout.
func startRepetition(t *testing.T) (cluster *testCluster, stops []func()) {
	cluster = newTestCluster(t, 2, shortTimeout, shortTimeout, func(settings *membership.Settings) {
		settings.NormLimit = 0
	})
	for index := range 2*hospitalCount - 1 {
		stops = append(stops, cluster.startAgent(index))
	}
	var senders sync.WaitGroup
	for index := range stops {
		client := cluster.newSocketClient(index)
		client.requireTask(t, 1)
		senders.Go(func() { client.requireOutcome(t, 1, encodeModel("", 100, 0), workstation.OutcomeFinalized) })
	}
	senders.Wait()
	cluster.waitForLog(0, "the round is repeated")
	return cluster, stops
}

func TestRestartDuringARepetitionKeepsTheFinalizedStep(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"before the roster": 0, "after the roster": shortTimeout} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster, stops := startRepetition(t)
				time.Sleep(shortTimeout / 2)
				stops[0]()
				time.Sleep(downtime)
				cluster.startAgent(0)
				result := cluster.waitForRecord(1, 2, workstation.OutcomeFinalized, "").Result
				if result.ContributionCount != len(stops) {
					t.Fatalf("the repetition has %d updates, expected %d", result.ContributionCount, len(stops))
				}
				cluster.newSocketClient(0).requireTask(t, 3)
				if paths, _ := filepath.Glob(cluster.getDirectory(0).getHeldUpdatePath() + "*"); paths != nil {
					t.Errorf("the files %v outlast the repetition, expected none", paths)
				}
			})
		})
	}
}

func TestAgentThatIsDownForARepetitionKeepsItsStep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, stops := startRepetition(t)
		stops[0]()
		result := cluster.waitForRecord(1, 2, workstation.OutcomeFinalized, "").Result
		cluster.startAgent(0)
		cluster.waitForLog(0, "the update of a repeated round was never applied")
		knownissue.ExpectFailure(t, "an agent that is down for a repetition loses its step", func() error {
			if result.ContributionCount == len(stops) {
				return nil
			}
			return fmt.Errorf("the repetition has %d updates, expected %d", result.ContributionCount, len(stops))
		})
	})
}

// A restarted agent holds the update once it sees the repetition's task, and that round can end before it enters it.
func TestUpdateThatAnEarlierProcessHasAppliedIsDroppedWithoutAWarning(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, stops := startRepetition(t)
		cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "")
		stops[0]()
		var log bytes.Buffer
		options := Options{Directory: cluster.getDirectory(0), Stderr: &log}
		configuration, err := options.Directory.LoadConfig()
		requireNoError(t, err)
		clientConfig, err := loadClientConfig(options, configuration)
		requireNoError(t, err)
		agent, err := newAgent(options, clientConfig)
		requireNoError(t, err)
		task, err := agent.waitForTask(t.Context(), 3)
		requireNoError(t, err)
		agent.held = &heldUpdate{Round: 2, WasRepeated: true}
		agent.dropOutdatedUpdate(t.Context(), task)
		agent.client.Close()
		if agent.held != nil || bytes.Contains(log.Bytes(), []byte("never applied")) {
			t.Errorf("held=%+v with the log %q, expected no update and no warning", agent.held, &log)
		}
	})
}

// runUntilRound1 runs the first agent until it exits by itself.
func (cluster *testCluster) runUntilRound1() error {
	return Run(cluster.t.Context(), Options{
		Directory: cluster.getDirectory(0), LastRound: 1, Stderr: io.Discard, listen: cluster.newTrainerListener(0),
	})
}

func TestAgentThatRestartsInTheRepetitionOfItsLastRoundResumesIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, stops := startRepetition(t)
		time.Sleep(shortTimeout / 2)
		stops[0]()
		requireNoError(t, cluster.runUntilRound1())
		cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "")
	})
}

func TestAgentThatRestartsAfterItsLastCreditWaitsForARepetition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newAdaptiveCluster(t)
		stop := cluster.startAgent(0)
		clients := []*socketClient{cluster.newSocketClient(0)}
		for index := 1; index < hospitalCount; index++ {
			cluster.startAgent(index)
			clients = append(clients, cluster.newSocketClient(index))
		}
		for _, client := range clients {
			client.requireTask(t, 1)
		}
		clients[0].requireOutcome(t, 1, encodeModel("", 100, 40), workstation.OutcomeFinalized)
		stop()
		exit := make(chan error)
		go func() { exit <- cluster.runUntilRound1() }()
		for _, client := range clients[1:] {
			client.requireOutcome(t, 1, encodeModel("", 100, 0), workstation.OutcomeFinalized)
		}
		requireNoError(t, <-exit)
		cluster.requireWeights(3, 100, 10)
	})
}

// The stored update then names the repetition itself.
func TestRestartAfterTheMaskingOfARepetitionKeepsTheFinalizedStep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, stops := startRepetition(t)
		time.Sleep(shortTimeout / 2)
		stops[0]()
		stopped := newStoringAgent(t)
		stopped.Directory = cluster.getDirectory(0)
		configuration, err := stopped.Directory.LoadConfig()
		requireNoError(t, err)
		clientConfig, err := loadClientConfig(stopped.Options, configuration)
		requireNoError(t, err)
		stopped.heldKey = clientConfig.Key.DeriveSecret(heldUpdateKeyLabel)
		stopped.loadHeldUpdate()
		stopped.stored.Round, stopped.stored.WasRepeated = 2, true
		stopped.saveHeldUpdate(stopped.stored)
		time.Sleep(shortTimeout)
		cluster.startAgent(0)
		cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "")
	})
}

func newStoringAgent(t *testing.T) *agent {
	return &agent{Options: Options{Directory: Directory(t.TempDir())}, logger: slog.New(slog.DiscardHandler)}
}

func TestDamagedStoredUpdateIsDiscarded(t *testing.T) {
	agent := newStoringAgent(t)
	path := agent.Directory.getHeldUpdatePath()
	stored := &heldUpdate{Round: 7, StudyValues: []string{"a\nb"}, trained: []byte("first\nsecond")}
	agent.saveHeldUpdate(stored)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	agent.loadHeldUpdate()
	if !reflect.DeepEqual(agent.stored, stored) {
		t.Errorf("stored=%+v, expected %+v", agent.stored, stored)
	}
	for index := range content {
		changed := slices.Clone(content)
		changed[index]++
		for _, damaged := range [][]byte{changed, content[:index]} {
			requireNoError(t, os.WriteFile(path, damaged, 0o600))
			if agent.loadHeldUpdate(); agent.stored != nil {
				t.Fatalf("%q gives %+v, expected no update", damaged, agent.stored)
			}
		}
	}
	requireNoError(t, os.WriteFile(path, content, 0o600))
	agent.heldKey[0]++
	agent.loadHeldUpdate()
	if _, err := os.Stat(path); agent.stored != nil || err == nil {
		t.Errorf("another key gives %+v and keeps the file, expected neither", agent.stored)
	}
}

func TestPlaintextUpdateOfFormat5IsEncryptedAtTheStart(t *testing.T) {
	agent := newStoringAgent(t)
	path := agent.Directory.getHeldUpdatePath()
	content := []byte(`{"round":7,"study_values":["a"],"result_unknown":false}` + "\nunmasked")
	digest := wire.HashBytes(content)
	requireNoError(t, os.WriteFile(path, append(digest[:], content...), 0o600))
	for range 2 {
		agent.loadHeldUpdate()
		content, err := os.ReadFile(path)
		if err != nil || bytes.Contains(content, []byte("unmasked")) || string(agent.stored.trained) != "unmasked" {
			t.Errorf("stored=%+v with the file %q and error %v, expected it encrypted", agent.stored, content, err)
		}
	}
}

func TestUpdatesOfUnservedStudiesAreRemoved(t *testing.T) {
	root := Directory(t.TempDir())
	for _, name := range []string{"", "lung", "skin"} {
		study := root.GetStudyDirectory(name)
		requireNoError(t, os.MkdirAll(filepath.Join(study.getExchangePath(), "run-1"), 0o700))
		requireNoError(t, os.WriteFile(study.getHeldUpdatePath(), nil, 0o600))
	}
	requireNoError(t, root.removeUnservedUpdates([]Options{{Study: "skin"}}, heldUpdateKey{}, slog.Default()))
	for name, isExpected := range map[string]bool{"": false, "lung": false, "skin": true} {
		study := root.GetStudyDirectory(name)
		for _, path := range []string{study.getHeldUpdatePath(), filepath.Join(study.getExchangePath(), "run-1")} {
			if _, err := os.Stat(path); (err == nil) != isExpected {
				t.Errorf("os.Stat(%q) gives %v, expected the file to exist: %t", path, err, isExpected)
			}
		}
	}
}

func TestAgentOfAnotherStudyKeepsTheUpdateOfARepetition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, stops := startRepetition(t)
		stops[0]()
		ctx, cancel := context.WithTimeout(t.Context(), shortTimeout/8)
		defer cancel()
		requireNoError(t, Run(ctx, Options{
			Directory: cluster.getDirectory(0), Study: "count", Stdout: io.Discard, Stderr: io.Discard,
			listen: cluster.newTrainerListener(0),
		}))
		cluster.startAgent(0)
		cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "")
	})
}

func FuzzDecodeHeldUpdate(f *testing.F) {
	f.Add([]byte("age-encryption.org/v1\n-> fedledger-held-update\nAAAA\n--- AAAA\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if held, _, err := decodeHeldUpdate(content, heldUpdateKey{}); (held == nil) == (err == nil) {
			t.Errorf("held=%+v with error %v, expected one of them", held, err)
		}
	})
}

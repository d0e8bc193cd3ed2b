package agent

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/workstation"
)

// These tests use package workstation without an agent. They are here because they need real validators.

func (cluster *testCluster) newLibraryClient(index int, config workstation.Config) *workstation.Client {
	genesisFile, err := os.ReadFile(cluster.layout.GetGenesisPath())
	requireNoError(cluster.t, err)
	config.Genesis, err = workstation.ParseGenesis(genesisFile)
	requireNoError(cluster.t, err)
	config.Key, err = workstation.LoadKey(string(cluster.getDirectory(index)))
	requireNoError(cluster.t, err)
	client, err := workstation.NewClient(config)
	requireNoError(cluster.t, err)
	cluster.t.Cleanup(client.Close)
	return client
}

// newLibraryClients returns a client for each workstation. Only the first has a configuration.
func (cluster *testCluster) newLibraryClients(config workstation.Config) []*workstation.Client {
	clients := []*workstation.Client{cluster.newLibraryClient(0, config)}
	for index := 1; index < hospitalCount; index++ {
		clients = append(clients, cluster.newLibraryClient(index, workstation.Config{}))
	}
	return clients
}

// contributeAll gets each of clients a receipt for the encoded update (1, 2) in round number.
func contributeAll(t *testing.T, number uint64, clients []*workstation.Client) {
	t.Helper()
	var rounds []*workstation.Round
	for _, client := range clients {
		round, err := client.WaitForRound(t.Context(), number)
		requireNoError(t, err)
		requireNoError(t, round.CheckIn(t.Context(), testSampleCount))
		rounds = append(rounds, round)
	}
	for _, round := range rounds {
		_, err := round.WaitForRoster(t.Context())
		requireNoError(t, err)
		update, err := round.MaskEncoded(func(encoded []int32) { copy(encoded, []int32{1, 2}) })
		requireNoError(t, err)
		_, err = update.Submit(t.Context())
		requireNoError(t, err)
		update.Release()
	}
}

// waitForEntry waits until an entry in the verified log of validator 1 contains all of parts.
func (cluster *testCluster) waitForEntry(parts ...string) {
	t := cluster.t
	t.Helper()
	genesis, err := cluster.layout.LoadGenesis()
	requireNoError(t, err)
	key, err := keyfile.LoadIdentity(cluster.layout.GetAuditorDirectory())
	requireNoError(t, err)
	hospital := genesis.Membership.Hospitals[1]
	client := apiclient.New(genesis, transport.Dialer{Key: key}, hospital.Address, hospital.Key)
	defer client.Close()
	waitUntil(t, "the log has an entry with "+parts[0], func() bool {
		_, head, err := client.GetCheckpoint(t.Context())
		requireNoError(t, err)
		entries, err := client.GetEntries(t.Context(), head)
		requireNoError(t, err)
		return slices.ContainsFunc(entries, func(entry []byte) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !bytes.Contains(entry, []byte(part)) })
		})
	})
}

func (cluster *testCluster) waitForFirstClearance() {
	cluster.t.Helper()
	cluster.waitForEntry(`"type":"clearance"`, `"round":1,`, `"hospital-0"`)
}

func TestLibraryWithDefaultConfigAnswersAfterRestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newInvestigatedCluster(t, longTimeout)
		config := workstation.Config{WrapRoundTripper: cluster.firewalls[0].WrapRoundTripper}
		clients := cluster.newLibraryClients(config)
		contributeAll(t, 1, clients)
		clients[0].Close()
		clients[0] = cluster.newLibraryClient(0, config)
		contributeAll(t, 2, clients)
		cluster.waitForFirstClearance()
		cluster.waitForEntry(`"type":"clearance"`, `"round":1,`, `"hospital-1"`)
	})
}

func TestLibraryAnswersThroughAnotherHospital(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newInvestigatedCluster(t, longTimeout)
		clients := cluster.newLibraryClients(workstation.Config{KeepsUpdatesInMemory: true})
		contributeAll(t, 1, clients)
		if paths := cluster.listStoredUpdates(0); len(paths) != 0 {
			t.Errorf("the stored updates are %v, expected none", paths)
		}
		cluster.stopValidators[0]()
		requireNoError(t, clients[0].WaitForAnswers(t.Context()))
		cluster.waitForFirstClearance()
	})
}

func TestOverdueWorkstationChecksInOnceItHasAnswered(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, shortTimeout, func(settings *membership.Settings) {
			settings.InvestigationInterval = 1
		})
		overdue, reportOverdue := context.WithCancel(t.Context())
		defer reportOverdue()
		clients := cluster.newLibraryClients(workstation.Config{
			WrapRoundTripper: cluster.firewalls[0].WrapRoundTripper,
			RegenerateUpdate: func(_ context.Context, _ uint64, use func([]int32)) error {
				<-overdue.Done()
				use([]int32{1, 2})
				return nil
			},
			OnAnswerChange: func(status workstation.AnswerStatus) {
				if status.State == workstation.AnswerOverdue {
					reportOverdue()
				}
			},
		})
		contributeAll(t, 1, clients)
		contributeAll(t, 2, clients)
		for _, client := range clients[1:] {
			requireNoError(t, client.WaitForAnswers(t.Context()))
		}
		cluster.waitForEntry(`"verdict":"overdue"`, `"hospital-0"`)
		contributeAll(t, 3, clients)
		cluster.waitForFirstClearance()
	})
}

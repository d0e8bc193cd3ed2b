package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/validator"
	"tavora.example/fedledger/workstation"
)

const (
	hospitalCount   = 4
	testSampleCount = 10
	// testNormLimit is fixed, so that no round is repeated.
	testNormLimit = 1024
	// shortTimeout is for a phase that a test leaves incomplete, and longTimeout for all others.
	shortTimeout = 6 * time.Second
	longTimeout  = 2 * time.Minute
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// encodeModel returns a file with the one tensor "weight". sampleCount is omitted if it is empty.
func encodeModel(sampleCount string, values ...float64) []byte {
	file := safetensors.File{
		Tensors: []safetensors.Tensor{
			{Name: "weight", DType: safetensors.F32, Shape: []int{len(values)}, Data: make([]byte, 4*len(values))},
		},
	}
	for index, value := range values {
		binary.LittleEndian.PutUint32(file.Tensors[0].Data[4*index:], math.Float32bits(float32(value)))
	}
	if sampleCount != "" {
		file.Metadata = map[string]string{SampleCountKey: sampleCount}
	}
	content, _ := safetensors.Encode(&file) // The tensor is valid.
	return content
}

// testCluster is a consortium whose validators and agents run in this process. Its model is two zeros.
type testCluster struct {
	t              *testing.T
	layout         localcluster.Layout
	stopValidators map[int]func()
	// extraZeroCount lengthens the first model.
	extraZeroCount int
	// firewalls holds the firewall of each workstation. Those with an even index drop packets, and the others refuse.
	firewalls []partition.Firewall
	addresses []string
	// dashboardAddress is that of validator 0.
	dashboardAddress string
	usesRealTime     bool
	trainerAddresses map[int]string
}

// newTestCluster starts a cluster on in-memory connections, inside runInVirtualTime.
func newTestCluster(
	t *testing.T, workstationsPerHospital int, checkInTimeout, submitTimeout time.Duration,
	changes ...func(*membership.Settings),
) *testCluster {
	cluster := &testCluster{t: t, trainerAddresses: map[int]string{}}
	cluster.foundConsortium(workstationsPerHospital, checkInTimeout, submitTimeout, changes)
	return cluster
}

// newRealTimeCluster starts a cluster on sockets. Its test must not rely on any round meeting a short submitTimeout.
func newRealTimeCluster(t *testing.T, submitTimeout time.Duration) *testCluster {
	cluster := &testCluster{t: t, usesRealTime: true}
	cluster.foundConsortium(1, longTimeout, submitTimeout, nil)
	return cluster
}

func (cluster *testCluster) foundConsortium(
	workstationsPerHospital int, checkInTimeout, submitTimeout time.Duration, changes []func(*membership.Settings),
) {
	t := cluster.t
	// The path of t.TempDir is too long for a socket.
	directory, err := os.MkdirTemp("", "agent-")
	requireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	consortium := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 100,
		Model: encodeModel("", make([]float64, 2+cluster.extraZeroCount)...),
	}
	settings := &consortium.Settings
	settings.RoundPeriod, settings.CheckInTimeout, settings.SubmitTimeout = 0, membership.Duration(checkInTimeout),
		membership.Duration(submitTimeout)
	settings.NormLimit = testNormLimit
	for _, change := range changes {
		change(settings)
	}
	consortium.Manifest, err = model.InferManifest(consortium.Model, model.InferOptions{})
	requireNoError(t, err)
	for range hospitalCount {
		address := cluster.reserveAddress()
		cluster.addresses = append(cluster.addresses, address)
		consortium.Hospitals = append(consortium.Hospitals,
			localcluster.Hospital{Address: address, WorkstationCount: workstationsPerHospital})
	}
	cluster.layout = localcluster.Layout{Directory: directory}
	cluster.dashboardAddress = cluster.reserveAddress()
	consortium.Hospitals[0].DashboardAddress = cluster.dashboardAddress
	cluster.stopValidators = map[int]func(){}
	_, err = localcluster.Found(cluster.layout, consortium)
	requireNoError(t, err)
	for index := range hospitalCount * workstationsPerHospital {
		configuration := GetDefaultConfig()
		configuration.GenesisPath, configuration.SampleCount = cluster.layout.GetGenesisPath(), testSampleCount
		_, _, err := cluster.getDirectory(index).Initialize(configuration)
		requireNoError(t, err)
		cluster.firewalls = append(cluster.firewalls, partition.Firewall{
			AllowedAddresses: []string{cluster.addresses[index/workstationsPerHospital]}, DropsPackets: index%2 == 0,
		})
	}
	for index := range hospitalCount {
		cluster.startValidator(index)
	}
}

// startInBackground calls run until stop is called or the test ends.
func (cluster *testCluster) startInBackground(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			cluster.t.Error(err)
		}
	})
	stop = func() { cancel(); worker.Wait() }
	cluster.t.Cleanup(stop)
	return stop
}

func (cluster *testCluster) startValidator(index int) {
	directory := cluster.layout.GetValidatorDirectory(index)
	configuration, err := config.Load(directory)
	requireNoError(cluster.t, err)
	options := validator.Options{
		Directory:         directory,
		Logger:            slog.New(slog.DiscardHandler),
		Listener:          cluster.listenInMemory(configuration.ListenAddress),
		DashboardListener: cluster.listenInMemory(configuration.DashboardAddress),
	}
	cluster.stopValidators[index] = cluster.startInBackground(func(ctx context.Context) error {
		// A failure at shutdown counts too: Pebble then reports leaked iterators, which pin memtables that the soak
		// test does not measure.
		if err := validator.Run(ctx, options); err != nil {
			cluster.t.Errorf("validator %d: %v", index, err)
		}
		return nil
	})
}

func (cluster *testCluster) getDirectory(index int) Directory {
	return Directory(cluster.layout.GetWorkstationDirectory(index))
}

func (cluster *testCluster) startAgent(index int, command ...string) (stop func()) {
	logFile, err := os.Create(cluster.getLogPath(index))
	requireNoError(cluster.t, err)
	options := Options{
		Directory: cluster.getDirectory(index), StudyConfig: StudyConfig{Command: command},
		Stdout: io.Discard, Stderr: logFile,
		WrapRoundTripper: cluster.firewalls[index].WrapRoundTripper,
		listen:           cluster.newTrainerListener(index),
	}
	return cluster.startInBackground(func(ctx context.Context) error {
		return errors.Join(Run(ctx, options), logFile.Close())
	})
}

func (cluster *testCluster) getLogPath(index int) string {
	return cluster.getDirectory(index).joinPath("agent.log")
}

// waitForLog waits until the log of the latest agent of workstation index contains expected.
func (cluster *testCluster) waitForLog(index int, expected string) {
	cluster.t.Helper()
	waitUntil(cluster.t, fmt.Sprintf("workstation %d logs %q", index, expected), func() bool {
		content, err := os.ReadFile(cluster.getLogPath(index))
		return err == nil && strings.Contains(string(content), expected)
	})
}

func (cluster *testCluster) startTrainingAgent(index int) {
	cluster.startAgent(index)
	cluster.startTrainer(index)
}

// startTrainer starts a socket trainer that returns the values (round, index) in each round.
func (cluster *testCluster) startTrainer(index int) (stop func()) {
	client := cluster.newSocketClient(index)
	return cluster.startInBackground(func(ctx context.Context) (err error) {
		for round := uint64(0); err == nil; {
			if round, _, err = client.fetchTask(ctx, round); err == nil {
				_, err = client.sendUpdate(ctx, round, encodeModel("", float64(round%8), float64(index)))
			}
		}
		return err
	})
}

// waitForRecord returns the complete record of round, which must have the expected outcome and reason.
func (cluster *testCluster) waitForRecord(
	index int, round uint64, expected workstation.Outcome, expectedReason string,
) *Record {
	cluster.t.Helper()
	record := cluster.waitForResult(index, round)
	if record.Outcome != expected || !strings.Contains(record.Reason, expectedReason) ||
		(record.Receipt != nil) != (expected == workstation.OutcomeFinalized) {
		cluster.t.Fatalf("workstation %d: record is %+v, expected outcome %q and reason %q",
			index, record, expected, expectedReason)
	}
	return record
}

func (cluster *testCluster) waitForResult(index int, round uint64) (record *Record) {
	cluster.t.Helper()
	waitUntil(cluster.t, fmt.Sprintf("workstation %d has the result of round %d", index, round), func() bool {
		record, _ = cluster.getDirectory(index).LoadRecord(round)
		return record != nil && record.Result != nil
	})
	return record
}

// hasOtherReceipts reports whether workstations 1 to hospitalCount-1 have their receipts of round.
func (cluster *testCluster) hasOtherReceipts(round uint64) bool {
	for index := 1; index < hospitalCount; index++ {
		record, _ := cluster.getDirectory(index).LoadRecord(round)
		if record == nil || record.Receipt == nil {
			return false
		}
	}
	return true
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(longTimeout); !isTrue(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v, expected that %s", longTimeout, description)
		}
	}
}

// socketClient is a trainer's side of the socket protocol.
type socketClient struct{ http.Client }

func (cluster *testCluster) newSocketClient(index int) *socketClient {
	address := cluster.getTrainerAddress(index)
	waitUntil(cluster.t, address+" accepts connections", func() bool {
		connection, err := dialMemoryOrTCP(cluster.t.Context(), "unix", address)
		return err == nil && connection.Close() == nil
	})
	return &socketClient{http.Client{Timeout: longTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return dialMemoryOrTCP(ctx, "unix", address)
		},
	}}}
}

func (client *socketClient) call(ctx context.Context, method, target string, body []byte) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://agent"+target, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return response.Header, body, err
}

func (client *socketClient) fetchTask(
	ctx context.Context, afterRound uint64,
) (round uint64, header http.Header, err error) {
	if header, _, err = client.call(ctx, http.MethodGet, fmt.Sprint("/v1/task?after_round=", afterRound),
		nil); err == nil {
		round, err = strconv.ParseUint(header.Get("Fedledger-Round"), 10, 64)
	}
	return round, header, err
}

func (client *socketClient) sendUpdate(ctx context.Context, round uint64, trained []byte) (record Record, err error) {
	_, body, err := client.call(ctx, http.MethodPut, fmt.Sprintf("/v1/rounds/%d/update", round), trained)
	if err == nil {
		err = json.Unmarshal(body, &record)
	}
	return record, err
}

func (client *socketClient) requireTask(t *testing.T, expectedRound uint64) http.Header {
	t.Helper()
	round, header, err := client.fetchTask(t.Context(), expectedRound-1)
	if err != nil || round != expectedRound {
		t.Fatalf("round=%d, error=%v, expected the task of round %d", round, err, expectedRound)
	}
	return header
}

func (client *socketClient) requireOutcome(
	t *testing.T, round uint64, trained []byte, expected workstation.Outcome,
) Record {
	t.Helper()
	record, err := client.sendUpdate(t.Context(), round, trained)
	if err != nil || record.Outcome != expected {
		t.Fatalf("round %d: record=%+v, error=%v, expected outcome %q", round, record, err, expected)
	}
	return record
}

package validator_test

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/workstation"
)

const (
	validatorCount          = 4
	workstationsPerHospital = 2
	// testTimeout only ends a test that is stuck.
	testTimeout = 2 * time.Minute
	// commandVariable makes the test binary act as fedledger.
	commandVariable = "FEDLEDGER_TEST_RUN_COMMAND"
)

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(content)
}

func newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, os.Args[0], arguments...)
	command.Env = append(os.Environ(), commandVariable+"=1", "GORACE=atexit_sleep_ms=0")
	return command
}

// testConsortium is a founded consortium whose validators run as child processes, at log level DEBUG.
type testConsortium struct {
	localcluster.Layout
	genesis                             *membership.Genesis
	listenAddresses, dashboardAddresses []string
	// environment is added to that of each validator.
	environment []string
	commands    [validatorCount]*exec.Cmd
}

// foundTestConsortium reserves ports, so that a validator can return to its address. changeHospital may be nil.
func foundTestConsortium(
	t testing.TB, changeHospital func(index int, hospital *localcluster.Hospital),
	settingChanges ...func(*membership.Settings),
) *testConsortium {
	ports, err := localcluster.ReservePorts(2 * validatorCount)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	consortium := &testConsortium{
		Layout:             localcluster.Layout{Directory: t.TempDir()},
		listenAddresses:    ports.Addresses[:validatorCount],
		dashboardAddresses: ports.Addresses[validatorCount:],
	}
	description := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 10,
	}
	description.Settings.RoundPeriod = 0
	for _, changeSettings := range settingChanges {
		changeSettings(&description.Settings)
	}
	description.Manifest, description.Model = model.NewFlatModel(100)
	for index, address := range consortium.listenAddresses {
		hospital := localcluster.Hospital{
			Address:          address,
			DashboardAddress: consortium.dashboardAddresses[index],
			WorkstationCount: workstationsPerHospital,
			Configure: func(settings *config.Config) {
				settings.ListenAddress, settings.LogLevel = address, slog.LevelDebug
			},
		}
		if changeHospital != nil {
			changeHospital(index, &hospital)
		}
		description.Hospitals = append(description.Hospitals, hospital)
	}
	consortium.genesis, err = localcluster.Found(consortium.Layout, description)
	requireSuccess(t, err)
	return consortium
}

func (consortium *testConsortium) startValidator(t testing.TB, index int) {
	logFile, err := os.OpenFile(consortium.GetLogPath(index), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireSuccess(t, err)
	defer func() { _ = logFile.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	command := newCommand(ctx, "validator", "run", "--directory", consortium.GetValidatorDirectory(index))
	command.Env, command.Stdout, command.Stderr = slices.Concat(command.Env, consortium.environment), logFile, logFile
	consortium.commands[index] = command
	t.Cleanup(func() {
		cancel()
		_ = command.Wait() // The test may have waited already.
	})
	requireSuccess(t, command.Start())
}

// startValidators starts all validators and waits until they are ready.
func (consortium *testConsortium) startValidators(t testing.TB) {
	for index := range validatorCount {
		consortium.startValidator(t, index)
	}
	for index := range validatorCount {
		consortium.waitForStatusCode(t, index, "/readyz", http.StatusOK)
	}
}

// waitForStatusCode requests path from the dashboard of the validator at index until it gets expectedCode, and returns
// that body.
func (consortium *testConsortium) waitForStatusCode(t testing.TB, index int, path string, expectedCode int) string {
	t.Helper()
	var body []byte
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if response, err := http.Get("http://" + consortium.dashboardAddresses[index] + path); err == nil {
			body, err = io.ReadAll(response.Body)
			if _ = response.Body.Close(); err == nil && response.StatusCode == expectedCode {
				return string(body)
			}
		}
	}
	t.Fatalf("%s of validator %d never had status %d; last body: %s\nlog:\n%s",
		path, index, expectedCode, body, readFile(t, consortium.GetLogPath(index)))
	return ""
}

// runRound submits an update from every workstation, and waits for their receipts and the result of round 1.
func (consortium *testConsortium) runRound(t *testing.T) {
	genesis, err := workstation.ParseGenesis([]byte(readFile(t, consortium.GetGenesisPath())))
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var group errgroup.Group
	for index := range validatorCount * workstationsPerHospital {
		key, err := workstation.LoadKey(consortium.GetWorkstationDirectory(index))
		requireSuccess(t, err)
		client, err := workstation.NewClient(workstation.Config{Genesis: genesis, Key: key})
		requireSuccess(t, err)
		defer client.Close()
		group.Go(func() error { return submitUpdate(ctx, client, int32(index)) })
	}
	requireSuccess(t, group.Wait())
}

func submitUpdate(ctx context.Context, client *workstation.Client, value int32) error {
	round, err := client.WaitForRound(ctx, 1)
	if err != nil {
		return err
	}
	if err := round.CheckIn(ctx, 10); err != nil {
		return err
	}
	if _, err := round.WaitForRoster(ctx); err != nil {
		return err
	}
	trained, err := trainModel(ctx, round, value)
	if err != nil {
		return err
	}
	update, err := round.Mask(trained)
	if err != nil {
		return err
	}
	if _, err := update.Submit(ctx); err != nil {
		return err
	}
	_, err = round.WaitForResult(ctx)
	return err
}

// trainModel returns the model of round with value as its first parameter, and with the metric "accuracy".
func trainModel(ctx context.Context, round *workstation.Round, value int32) ([]byte, error) {
	content, err := round.GetModel(ctx)
	if err != nil {
		return nil, err
	}
	file, err := safetensors.Parse(slices.Clone(content))
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(file.Tensors[0].Data, math.Float32bits(float32(value)))
	file.Metadata = map[string]string{model.MetricKeyPrefix + "accuracy": "0.5"}
	return safetensors.Encode(file)
}

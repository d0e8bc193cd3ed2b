package validator_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/validator"
)

// The second pass needs every port and directory lock that the first one held.
func TestValidatorsServeStopAndRestart(t *testing.T) {
	consortium := foundTestConsortium(t, nil)
	layout, hospitals := consortium.Layout, consortium.genesis.Membership.Hospitals
	auditorKey, err := keyfile.LoadIdentity(layout.GetAuditorDirectory())
	requireSuccess(t, err)
	var wrapCount atomic.Int64
	for pass := range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var validators sync.WaitGroup
		t.Cleanup(validators.Wait)
		for index, hospital := range hospitals {
			options := validator.Options{
				Directory: layout.GetValidatorDirectory(index), Logger: slog.New(slog.DiscardHandler),
			}
			if pass == 0 {
				options.Listener, err = net.Listen("tcp", hospital.Address)
				requireSuccess(t, err)
				options.WrapHost = func(inner host.Host) host.Host {
					wrapCount.Add(1)
					return inner
				}
			}
			validators.Go(func() {
				if err := validator.Run(ctx, options); err != nil {
					t.Errorf("pass %d, validator %d: %v", pass, index, err)
				}
			})
		}
		requireSuccess(t, localcluster.WaitUntilReady(ctx, auditorKey, hospitals))
		endpoint := apiclient.NewEndpoint(transport.Dialer{Key: auditorKey}, hospitals[0].Address, hospitals[0].Key)
		status, err := endpoint.GetStatus(ctx, 0, 0)
		requireSuccess(t, err)
		if status.Hospital != hospitals[0].Name || status.EgressBytes == 0 {
			t.Errorf("pass %d: status = %+v", pass, status)
		}
		cancel()
		validators.Wait()
	}
	if wrapCount.Load() != validatorCount {
		t.Errorf("WrapHost ran %d times, expected %d", wrapCount.Load(), validatorCount)
	}
}

func TestRunNamesWhatIsWrong(t *testing.T) {
	for expected, damage := range map[string]func(t *testing.T, directory, address string) error{
		"config.toml": func(_ *testing.T, directory, _ string) error {
			return os.Remove(filepath.Join(directory, config.FileName))
		},
		"identity.key": func(_ *testing.T, directory, _ string) error {
			return os.RemoveAll(config.GetKeyDirectory(directory))
		},
		"parse genesis file": func(_ *testing.T, directory, _ string) error {
			return os.Truncate(filepath.Join(directory, "genesis.json"), 10)
		},
		"storage failure": func(_ *testing.T, directory, _ string) error {
			return os.WriteFile(filepath.Join(directory, "data"), nil, 0o600)
		},
		"initial_model_path": func(_ *testing.T, directory, _ string) error {
			return os.Remove(filepath.Join(directory, "..", "..", "model.safetensors"))
		},
		"listen_address": func(t *testing.T, _, address string) error {
			listener, err := net.Listen("tcp", address)
			t.Cleanup(func() { _ = listener.Close() })
			return err
		},
	} {
		t.Run("", func(t *testing.T) {
			consortium := foundTestConsortium(t, nil)
			directory := consortium.GetValidatorDirectory(0)
			requireSuccess(t, damage(t, directory, consortium.listenAddresses[0]))
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if err := validator.Run(ctx, validator.Options{Directory: directory}); err == nil ||
				!strings.Contains(err.Error(), expected) {
				t.Errorf("Run: %v, expected an error with %q", err, expected)
			}
		})
	}
}

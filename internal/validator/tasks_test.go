package validator_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/durable"
)

// A share key that does not parse stops the deletion of the used one, as a read-only keys/ does, also for root.
func TestFailingShareKeyRotationShowsEverywhere(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	directory := consortium.GetValidatorDirectory(0)
	configPath := filepath.Join(directory, "config.toml")
	settings := strings.Replace(readFile(t, configPath), "share_key_lifetime =", "share_key_lifetime = '1ms' #", 1)
	requireSuccess(t, os.WriteFile(configPath, []byte(settings), 0o600))
	consortium.startValidators(t)
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "keys", "share-000000.key"), nil, 0o600))
	consortium.runRound(t)
	const metric = `fedledger_task_failing{task="share_key_rotation"} 1`
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		if strings.Contains(consortium.waitForStatusCode(t, 0, "/metrics", http.StatusOK), metric) {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the metrics lack %s", metric)
		}
	}
	state := consortium.waitForStatusCode(t, 0, "/api/state", http.StatusOK)
	if !strings.Contains(state, "Task failing") {
		t.Errorf("the dashboard has no notice: %s", state)
	}
}

// 'encryption apply' finds no validator directory from the target of a linked keys/, and takes only this lock.
func TestRunningValidatorLocksItsKeyDirectory(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	keyDirectory := filepath.Join(consortium.GetValidatorDirectory(0), "keys")
	target := filepath.Join(t.TempDir(), "keys")
	requireSuccess(t, errors.Join(os.Rename(keyDirectory, target), os.Symlink(target, keyDirectory)))
	consortium.startValidators(t)
	if _, err := durable.LockDirectory(target, durable.ExclusiveLock); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("error is %v, expected %v", err, durable.ErrLocked)
	}
}

package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/testing/forgery"
)

func TestSyncStoresCheckpointWithoutPadding(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newTestLog(fixture.genesis).publishRound(0)
	expected := log.signCheckpoint()
	fixture.validators[0].checkpoint = expected + "— unknown " + strings.Repeat("A", 1<<16) + "\n"
	fixture.serveLogs(log)
	fixture.requireSync(t, log)
	actual, err := os.ReadFile(filepath.Join(fixture.directory, checkpointFileName))
	if requireSuccess(t, err); string(actual) != expected {
		t.Errorf("the checkpoint has %d bytes, expected %d", len(actual), len(expected))
	}
}

func TestSyncRefusesSignatureWithTorsion(t *testing.T) {
	fixture := newSyncFixture(t)
	shorter := newTestLog(fixture.genesis).publishRound(0)
	longer := shorter.cloneLog().publishRound(1)
	fixture.validators[0].checkpoint = forgery.AddTorsion(longer.signCheckpoint(), deriveKey("hospital-0"))
	fixture.serveLogs(longer, shorter)
	if failure := fixture.requireSync(t, shorter).Failures["hospital-0"]; !strings.Contains(failure, "ZIP-215") {
		t.Errorf("the failure of hospital-0 is %q, expected one that names ZIP-215", failure)
	}
}

package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/config"
)

// restoreTestValidator changes to a new directory, and restores a validator with a ledger into its subdirectory "live".
func restoreTestValidator(t *testing.T) {
	t.Helper()
	content, err := os.ReadFile("operator/testdata/version-1-data.zip")
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	writeTestFile(t, "first.zip", string(content))
	requireCommandOutput(t, "validator restore first.zip --directory live")
}

func TestRestoreSuppliesTheKeyWithoutChangingAnAbsoluteDataDirectory(t *testing.T) {
	restoreTestValidator(t)
	configuration, err := config.Load("live")
	configuration.DataDirectory = filepath.Join(t.TempDir(), "data")
	err = errors.Join(err, os.Rename("live/data", configuration.DataDirectory), config.Write("live", configuration))
	if err != nil {
		t.Fatal(err)
	}
	requireCommandOutput(t, "validator backup second.zip --plaintext --directory live")
	expected := requireCommandOutput(t, "validator verify --directory live")
	writeTestFile(t, "live/keys/identity.key", "damaged")
	_, err = runCommandLine("validator restore second.zip --directory new")
	if err == nil || !strings.Contains(err.Error(), "--include-data=false") {
		t.Errorf("the error is %v, expected it to name --include-data=false", err)
	}
	requireCommandOutput(t, "validator restore second.zip --directory new --include-data=false")
	if err := os.Rename("new/keys/identity.key", "live/keys/identity.key"); err != nil {
		t.Fatal(err)
	}
	if actual := requireCommandOutput(t, "validator verify --directory live"); actual != expected {
		t.Errorf("verify prints %q, expected %q", actual, expected)
	}
}

func TestVerifyAllowsAMissingModelButNoDamagedOne(t *testing.T) {
	restoreTestValidator(t)
	paths, err := filepath.Glob("live/data/blobs/*264875d774df97f3*.blob")
	if err := errors.Join(err, os.Remove(paths[0])); err != nil {
		t.Fatal(err)
	}
	requireCommandOutput(t, "validator backup second.zip --plaintext --allow-missing-models --directory live")
	for _, source := range []string{"--backup second.zip", "--directory live"} {
		output := requireCommandOutput(t, "validator verify --allow-missing-models %s", source)
		if strings.Contains(output, "intact") || !strings.Contains(output, "without 1 of the retained models") {
			t.Errorf("verify %s prints %q, expected 1 missing model", source, output)
		}
	}
	writeTestFile(t, paths[0], "damaged")
	_, err = runCommandLine("validator verify --allow-missing-models --directory live")
	if err == nil || !strings.Contains(err.Error(), "1 blobs are damaged") {
		t.Errorf("the error is %v, expected 1 damaged blob", err)
	}
}

package cli

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/trustfile"
)

// createDirectoryWithTorsion enters the directory of a validator that has run with a copied genesis file whose epoch
// proof has torsion. It returns the file without the torsion, which it also writes to clean.json.
func createDirectoryWithTorsion(t *testing.T) *membership.Genesis {
	t.Chdir(t.TempDir())
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.AddHospital()
	validator, genesis := cluster.Validators[0], cluster.Genesis
	cluster.WaitUntil("the saved epoch", func() bool { return len(validator.TrustStore.Epochs) > 0 })
	genesis.Signatures = map[string]identity.Signature{}
	for index, hospital := range genesis.Membership.Hospitals {
		genesis.Signatures[hospital.Name] = genesis.Sign(cluster.Validators[index].Key)
	}
	writeFile := func(path string, proof auditlog.Proof) {
		genesis.Epochs = []membership.EpochProof{membership.EpochProof(proof)}
		content, err := genesis.Format()
		cluster.RequireNoError(err)
		writeTestFile(t, path, string(content))
	}
	altered := forgery.AddTorsionToProof(validator.TrustStore.Epochs[0], validator.Key)
	cluster.RequireNoError(config.Write(".", config.GetDefault()))
	cluster.RequireNoError(trustfile.Directory(".").SaveEpochs([]auditlog.Proof{altered}))
	writeFile(config.GetDefault().GenesisPath, altered)
	writeFile("clean.json", validator.TrustStore.Epochs[0])
	return genesis
}

func requireEpochs(t *testing.T, path string, expected *membership.Genesis) {
	t.Helper()
	if actual, err := founding.LoadGenesis(path); err != nil || !slices.Equal(actual.Epochs, expected.Epochs) {
		t.Errorf("%s lacks the epoch proof without torsion; the error is %v", path, err)
	}
}

func TestExportWritesNoGenesisFileWithTorsion(t *testing.T) {
	genesis := createDirectoryWithTorsion(t)
	for _, path := range []string{"new.json", "clean.json"} {
		_, err := runCommandLine("genesis export %s", path)
		if err == nil || !strings.Contains(err.Error(), "ZIP-215") {
			t.Errorf("%s: the error is %v, expected a refusal of the signature", path, err)
		}
	}
	if _, err := os.Stat("new.json"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("new.json: the error is %v, expected no file", err)
	}
	requireEpochs(t, "clean.json", genesis)
}

func TestInstallReplacesGenesisFileWithTorsion(t *testing.T) {
	genesis := createDirectoryWithTorsion(t)
	older := *genesis
	older.Epochs = nil
	if founding.PrepareValidator(".", &older, nil, "") == nil {
		t.Error("a file without the epoch was accepted, expected a refusal")
	}
	if err := founding.PrepareValidator(".", genesis, nil, ""); err != nil {
		t.Fatal(err)
	}
	requireEpochs(t, config.GetDefault().GenesisPath, genesis)
	requireCommandOutput(t, "genesis export new.json")
	requireEpochs(t, "new.json", genesis)
}

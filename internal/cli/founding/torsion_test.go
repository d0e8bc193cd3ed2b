package founding

import (
	"strings"
	"testing"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestGenesisFileHasNoEpochProofWithTorsion(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.AddHospital()
	validator, genesis, directory := cluster.Validators[0], cluster.Genesis, t.TempDir()
	cluster.WaitUntil("the saved epoch", func() bool { return len(validator.TrustStore.Epochs) > 0 })
	genesis.Signatures = map[string]identity.Signature{}
	for index, hospital := range genesis.Membership.Hospitals {
		genesis.Signatures[hospital.Name] = genesis.Sign(cluster.Validators[index].Key)
	}
	proof := validator.TrustStore.Epochs[0]
	genesis.Epochs = []membership.EpochProof{membership.EpochProof(proof)}
	_, err := ComputeFingerprint(genesis)
	requireNoError(t, err)
	requireNoError(t, config.Write(directory, config.GetDefault()))
	genesis.Epochs[0] = membership.EpochProof(forgery.AddTorsionToProof(proof, validator.Key))
	_, err = ComputeFingerprint(genesis)
	file, formatError := genesis.Format()
	requireNoError(t, formatError)
	_, auditError := audit.ParseGenesis(file)
	for _, err := range []error{err, auditError, PrepareValidator(directory, genesis, nil, "")} {
		if err == nil || !strings.Contains(err.Error(), "ZIP-215") {
			t.Errorf("the error is %v, expected a refusal of the signature", err)
		}
	}
}

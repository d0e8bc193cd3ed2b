package founding

import (
	"errors"
	"fmt"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/trustfile"
	"tavora.example/fedledger/internal/wire"
)

// ComputeFingerprint returns the digest that hospitals compare. It covers the charter and the epochs of genesis.
func ComputeFingerprint(genesis *membership.Genesis) (wire.Digest, error) {
	verifier, err := auditlog.NewStrictGenesisVerifier(genesis)
	if err != nil {
		return wire.Digest{}, err
	}
	return verifier.ComputeFingerprint(), nil
}

// LoadTrust returns the genesis file of the validator in directory, and the verifier of all epochs that the validator
// has accepted.
func LoadTrust(directory string) (*membership.Genesis, *auditlog.Verifier, error) {
	configuration, err := config.Load(directory)
	if err != nil {
		return nil, nil, err
	}
	genesis, err := LoadDraft(config.ResolvePath(directory, configuration.GenesisPath))
	if err != nil {
		return nil, nil, err
	}
	verifier, err := mergeTrustedEpochs(directory, genesis)
	return genesis, verifier, err
}

// ExportGenesis returns the genesis file of the validator in directory, with all epochs that the validator has
// accepted. The validator may be running.
func ExportGenesis(directory string) (*membership.Genesis, error) {
	genesis, verifier, err := LoadTrust(directory)
	if err != nil {
		return nil, err
	}
	genesis.Epochs = nil
	for _, proof := range verifier.ListEpochProofs(0) {
		genesis.Epochs = append(genesis.Epochs, membership.EpochProof(proof))
	}
	return genesis, nil
}

// checkInstalledEpochs fails if installed, the file at path, has an epoch that genesis and the trust file lack.
func checkInstalledEpochs(directory, path string, installed, genesis *membership.Genesis) error {
	expected, err := mergeTrustedEpochs(directory, genesis)
	if err != nil {
		return err
	}
	actual, err := auditlog.NewGenesisVerifier(installed)
	if err == nil {
		actual, err = actual.Extend(expected.ListEpochProofs(0))
	}
	if err != nil || actual.GetEpoch() > expected.GetEpoch() {
		return errors.Join(fmt.Errorf("%s has epochs that the new file lacks; only if the hospitals have agreed to "+
			"abandon them, move it away and repeat this command", path), err)
	}
	return nil
}

// replaceRefusedGenesis overwrites installed, the file at path, with genesis if clients refuse a signature of its
// epochs. A node serves the proofs of that file in preference to those of its trust file and its store.
func replaceRefusedGenesis(path string, installed, genesis *membership.Genesis) error {
	_, refusal := ComputeFingerprint(installed)
	if refusal == nil {
		return nil
	}
	if len(genesis.Epochs) < len(installed.Epochs) {
		return fmt.Errorf("the new file has %d epoch proofs, expected at least %d to replace %s: %w",
			len(genesis.Epochs), len(installed.Epochs), path, refusal)
	}
	content, err := genesis.Format()
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o644)
}

// installEpochs makes the validator in directory trust the epochs of genesis from its next start.
func installEpochs(directory string, genesis *membership.Genesis) error {
	verifier, err := mergeTrustedEpochs(directory, genesis)
	if err != nil {
		return err
	}
	proofs := verifier.ListEpochProofs(0)
	if len(proofs) == 0 || len(proofs) > len(genesis.Epochs) {
		return nil
	}
	return trustfile.Directory(directory).SaveEpochs(proofs)
}

// mergeTrustedEpochs follows the epochs of genesis or those of directory, whichever reach further.
func mergeTrustedEpochs(directory string, genesis *membership.Genesis) (*auditlog.Verifier, error) {
	verifier, err := auditlog.NewGenesisVerifier(genesis)
	if err != nil {
		return nil, err
	}
	proofs, err := trustfile.Directory(directory).LoadEpochs()
	if err != nil {
		return nil, err
	}
	verifier, err = verifier.Extend(proofs)
	if err != nil {
		path := filepath.Join(directory, trustfile.EpochsFileName)
		return nil, fmt.Errorf("%s contradicts the genesis file: %w", path, err)
	}
	return verifier, nil
}

package founding

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

const firstModelFileName = "first-model.safetensors"

// InitializeHospital creates the keys and the configuration in directory unless they exist, and writes the request.
// It returns the paths that it found and left unchanged. An empty listenAddress selects the advertised port.
func InitializeHospital(
	directory string, application Application, listenAddress string,
) (request *Request, keptPaths []string, err error) {
	if err := errors.Join(membership.ValidateName(application.Name),
		membership.ValidateAddress(application.Address)); err != nil {
		return nil, nil, err
	}
	if count := len(application.Workstations); application.Quota < count {
		return nil, nil, fmt.Errorf("quota is %d, expected at least the %d listed workstations",
			application.Quota, count)
	}
	keptPaths, err = createConfiguration(directory, newConfiguration(application.Address, listenAddress))
	if err != nil {
		return nil, nil, err
	}
	keyDirectory := config.GetKeyDirectory(directory)
	if application.IsMember {
		_, err = createIdentity(directory)
	} else {
		err = CreateKeys(directory)
	}
	if errors.Is(err, fs.ErrExist) {
		keptPaths = append(keptPaths, keyDirectory)
		err = completeKeys(directory, application.IsMember)
	}
	if err != nil {
		return nil, nil, err
	}
	request, err = CreateRequest(directory, application)
	return request, keptPaths, err
}

// completeKeys gives a validator's identity key a share key if it has none. It refuses to change the role of a key.
func completeKeys(directory string, isMember bool) error {
	keyDirectory := config.GetKeyDirectory(directory)
	role, err := LoadRole(directory)
	if err != nil {
		return err
	}
	_, err = keyfile.LoadShareKeys(keyDirectory)
	hasShareKey := !errors.Is(err, fs.ErrNotExist)
	switch {
	case isMember && hasShareKey:
		return fmt.Errorf("%s holds a validator's keys, expected a new directory for a member", keyDirectory)
	case isMember:
		return checkDeclaredRole(directory, RoleMember)
	case role != RoleValidator:
		return fmt.Errorf("%s holds a gateway's key, expected --member or a new directory", keyDirectory)
	case !hasShareKey:
		_, err = keyfile.CreateShareKey(keyDirectory)
	}
	return err
}

// IsLightGateway reports whether directory was initialized for a member or for a standby gateway.
func IsLightGateway(directory string) bool {
	return IsMemberDirectory(directory) || IsStandbyDirectory(directory)
}

// IsMemberDirectory reports whether directory was initialized for a hospital without a validator.
func IsMemberDirectory(directory string) bool {
	role, err := LoadRole(directory)
	return err == nil && role == RoleMember
}

// newConfiguration returns the default configuration. An empty listenAddress selects the port of address.
func newConfiguration(address, listenAddress string) config.Config {
	configuration := config.GetDefault()
	_, port, _ := net.SplitHostPort(address)
	configuration.ListenAddress = cmp.Or(listenAddress, ":"+port)
	return configuration
}

// createConfiguration writes configuration, or returns the path of an existing one.
func createConfiguration(directory string, configuration config.Config) (keptPaths []string, err error) {
	path := filepath.Join(directory, config.FileName)
	if _, err := os.Stat(path); err == nil {
		return []string{path}, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return nil, config.Write(directory, configuration)
}

// CheckFirstModel requires canonicalFile to be the model that charter names.
func CheckFirstModel(charter *membership.Charter, canonicalFile []byte) error {
	if digest := wire.HashBytes(canonicalFile); digest != charter.Model {
		return fmt.Errorf("the model has digest %v, expected %v from the genesis file", digest, charter.Model)
	}
	return nil
}

// PrepareValidator runs InstallGenesis unless directory already has that ledger's file. It also stores and configures
// the canonical file firstModel, if not nil, and bootstrapPeer, if not empty.
func PrepareValidator(directory string, genesis *membership.Genesis, firstModel []byte, bootstrapPeer string) error {
	loaded, err := config.Load(directory)
	if err != nil {
		return err
	}
	configuration := loaded
	configuration.BootstrapPeer = cmp.Or(bootstrapPeer, loaded.BootstrapPeer)
	_, epochError := ComputeFingerprint(genesis)
	if err := errors.Join(configuration.Validate(), genesis.VerifySignatures(), epochError); err != nil {
		return err
	}
	genesisPath := config.ResolvePath(directory, loaded.GenesisPath)
	if installed, err := LoadDraft(genesisPath); err != nil ||
		installed.ComputeLedgerID() != genesis.ComputeLedgerID() || installed.VerifySignatures() != nil {
		if err := InstallGenesis(directory, genesis); err != nil {
			return err
		}
	} else if err := checkInstalledEpochs(directory, genesisPath, installed, genesis); err != nil {
		return err
	} else if err := replaceRefusedGenesis(genesisPath, installed, genesis); err != nil {
		return err
	}
	if err := installEpochs(directory, genesis); err != nil {
		return err
	}
	if firstModel != nil {
		configuration.InitialModelPath = firstModelFileName
		if err := durable.ReplaceFile(filepath.Join(directory, firstModelFileName), firstModel, 0o644); err != nil {
			return err
		}
	}
	if configuration == loaded {
		return nil
	}
	return config.Write(directory, configuration)
}

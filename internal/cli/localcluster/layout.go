// Package localcluster founds a consortium in one directory and runs its validators as child processes. It serves
// the demo, the benchmark and tests: one machine holds every key, which a real consortium must never allow.
package localcluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transport"
)

const modelFileName = "model.safetensors"

// Layout is the directory of a consortium. It holds no absolute path, so it can be copied to other machines.
//
//	genesis.json, model.safetensors
//	auditor/             the auditor's key
//	hospitals/INDEX/     a validator directory, with validator.log
//	standbys/INDEX/      the same for a standby gateway
//	workstations/INDEX/  a workstation's key
type Layout struct{ Directory string }

// GetHospitalName returns the name of the hospital at index.
func GetHospitalName(index int) string { return fmt.Sprint("hospital-", index) }

// GetWorkstationName returns the name of the workstation whose ID is index.
func GetWorkstationName(index int) string { return fmt.Sprint("workstation-", index) }

// GetGenesisPath returns the path of the genesis file.
func (layout Layout) GetGenesisPath() string { return filepath.Join(layout.Directory, "genesis.json") }

// GetModelPath returns the path of the first model's canonical file.
func (layout Layout) GetModelPath() string { return filepath.Join(layout.Directory, modelFileName) }

// GetAuditorDirectory returns the key directory of the auditor.
func (layout Layout) GetAuditorDirectory() string { return filepath.Join(layout.Directory, "auditor") }

// GetWorkstationDirectory returns the key directory of the workstation at index.
func (layout Layout) GetWorkstationDirectory(index int) string {
	return filepath.Join(layout.Directory, "workstations", strconv.Itoa(index))
}

// GetValidatorDirectory returns the directory of the validator at index.
func (layout Layout) GetValidatorDirectory(index int) string {
	if hospital, isStandby := SplitIndex(index); isStandby {
		return filepath.Join(layout.Directory, "standbys", strconv.Itoa(hospital))
	}
	return filepath.Join(layout.Directory, "hospitals", strconv.Itoa(index))
}

// GetLogPath returns the file that receives the output of the validator at index.
func (layout Layout) GetLogPath(index int) string {
	return filepath.Join(layout.GetValidatorDirectory(index), "validator.log")
}

// GetDataDirectory returns the data directory of the validator at index.
func (layout Layout) GetDataDirectory(index int) string {
	return config.ResolvePath(layout.GetValidatorDirectory(index), config.GetDefault().DataDirectory)
}

// LoadGenesis reads the genesis file.
func (layout Layout) LoadGenesis() (*membership.Genesis, error) {
	return founding.LoadGenesis(layout.GetGenesisPath())
}

// NewAuditorClient returns the auditor's client of the validator at index.
func (layout Layout) NewAuditorClient(index int, silenceTimeout time.Duration) (*apiclient.Client, error) {
	genesis, genesisErr := layout.LoadGenesis()
	key, keyErr := keyfile.LoadIdentity(layout.GetAuditorDirectory())
	if err := errors.Join(genesisErr, keyErr); err != nil {
		return nil, err
	}
	server := GetServer(genesis, index)
	dialer := transport.Dialer{Key: key, SilenceTimeout: silenceTimeout}
	return apiclient.New(genesis, dialer, server.Address, server.Key), nil
}

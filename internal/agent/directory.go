package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

const configVersion = 1

// Directory is the path of a workstation's files.
//
//	config.toml, identity.key, genesis.json
//	trust.json         the verified epochs, the validators' addresses and the checkpoints of the last receipts
//	privacy-budget.json  what the workstation has spent under differential privacy; never restore an older one
//	task-budget.json     the privacy budget of the latest task, for `workstation status`
//	tasks.json         the failing background tasks; usually absent
//	conflict.json      evidence that the ledger has lost a receipt; usually absent
//	held-update        encrypted: an update whose round may be repeated
//	held-update-check-in  encrypted: the secrets with which a round masks that update, or advance-result
//	advance-result     encrypted: a result that waits for its round
//	first-run.json     the start of the latest run, until a socket trainer with a training time has a credit
//	rounds/ROUND.json  a Record, with the receipt; old ones are the lines of rounds/archive.jsonl
//	rounds/*.epochs    the epoch proofs that the receipts of one epoch share
//	downloads/         encrypted: the latest slow download of the model and of each other file of the study
//	trainer/           mode 0700: what the trainer keeps between rounds
//	exchange/          mode 0700: the trainer's socket or files; emptied when the agent starts and stops
//	studies/NAME/      for each study but study 0: its own files from trust.json on, apart from the budget
type Directory string

// Config is the content of a workstation's config.toml.
type Config struct {
	Version          int        `toml:"version" comment:"Format version of this file."`
	GenesisPath      string     `toml:"genesis_path" comment:"The signed genesis file. A relative path starts at this file's directory."`
	Hospital         string     `toml:"hospital" comment:"The workstation's hospital. Required unless the genesis file enrolls the key."`
	ValidatorAddress string     `toml:"validator_address" comment:"host:port of the hospital's validator, if not the address on the ledger."`
	BootstrapPeer    string     `toml:"bootstrap_peer" comment:"KEY@HOST:PORT of a current validator. Needed only if those of the genesis file have all moved."`
	SampleCount      uint32     `toml:"sample_count" comment:"The number of training samples, until the trainer reports one. With 0, the first round trains before it checks in."`
	AllowedPrivacy   []string   `toml:"allowed_privacy" comment:"If not empty, the only privacy policies under which the workstation takes part, such as ['cohort']."`
	PrivacyUnit      string     `toml:"privacy_unit" comment:"If not empty, the only unit of differential privacy under which the workstation takes part."`
	MaxEpsilon       float64    `toml:"max_epsilon" comment:"If not 0, the workstation takes part only with differential privacy, and up to this total."`
	Delta            float64    `toml:"delta" comment:"The delta of max_epsilon, or 0 for 1e-5."`
	HospitalKey      string     `toml:"hospital_key" comment:"The hospital's public key. Needed only if it was replaced, and the new one accepts a weaker privacy policy."`
	LogLevel         slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`

	DataVersion        string `toml:"data_version" comment:"If not empty, a public label of the training data, which each contribution signs."`
	MaxRunningTrainers int    `toml:"max_running_trainers" comment:"The number of studies whose trainers run at once."`
	// AllowsTrainerOverlap is false if the file omits it, because one of an earlier release may rely on the limit.
	AllowsTrainerOverlap bool `toml:"allow_trainer_overlap" comment:"Start a trainer beyond max_running_trainers if it would otherwise miss its round. Set it to false if the memory does not hold both."`
	// Studies is omitted, so that a user can append its tables.
	Studies map[string]StudyConfig `toml:"studies,omitempty"`
}

// GetDefaultConfig returns the values of a new file, and of the keys that a file omits.
func GetDefaultConfig() Config {
	return Config{
		Version: configVersion, GenesisPath: "genesis.json", LogLevel: slog.LevelInfo, MaxRunningTrainers: 1,
		AllowsTrainerOverlap: true,
	}
}

func (configuration Config) validate() error {
	_, _, addressErr := net.SplitHostPort(configuration.ValidatorAddress)
	zoneErr := membership.CheckZone(configuration.ValidatorAddress)
	switch {
	case configuration.Version != configVersion:
		return fmt.Errorf("version is %d, expected %d", configuration.Version, configVersion)
	case configuration.GenesisPath == "":
		return errors.New("genesis_path is empty")
	case configuration.ValidatorAddress != "" && addressErr != nil:
		return fmt.Errorf("validator_address is %q, expected host:port", configuration.ValidatorAddress)
	case zoneErr != nil:
		return fmt.Errorf("validator_address: %w", zoneErr)
	case configuration.MaxRunningTrainers < 1:
		return fmt.Errorf("max_running_trainers is %d, expected at least 1", configuration.MaxRunningTrainers)
	}
	return StudyConfig{SampleCount: configuration.SampleCount, DataVersion: configuration.DataVersion}.validate()
}

// Initialize creates the key and config.toml unless they exist. It returns the public key and the paths of the
// existing files, which it leaves unchanged.
func (directory Directory) Initialize(
	configuration Config,
) (publicKey identity.PublicKey, keptPaths []string, err error) {
	if err := configuration.validate(); err != nil {
		return publicKey, nil, err
	}
	key, err := keyfile.CreateIdentity(string(directory))
	if errors.Is(err, fs.ErrExist) {
		keptPaths = append(keptPaths, directory.joinPath(keyfile.IdentityFileName))
		key, err = keyfile.LoadIdentity(string(directory))
	}
	if err != nil {
		return publicKey, nil, err
	}
	configPath := directory.joinPath(config.FileName)
	if _, err := os.Stat(configPath); err == nil {
		return key.GetPublicKey(), append(keptPaths, configPath), nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return publicKey, nil, err
	}
	content, err := toml.Marshal(configuration)
	if err != nil {
		return publicKey, nil, err
	}
	return key.GetPublicKey(), keptPaths, durable.ReplaceFile(configPath, content, 0o600)
}

// LoadConfig reads config.toml. An unknown key is an error.
func (directory Directory) LoadConfig() (Config, error) {
	path := directory.joinPath(config.FileName)
	content, err := textfile.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("load workstation configuration (--directory selects it, and 'fedledger "+
			"workstation init' creates it): %w", err)
	}
	configuration := GetDefaultConfig()
	configuration.AllowsTrainerOverlap = false
	if err := config.DecodeFile(path, content, &configuration); err != nil {
		return Config{}, fmt.Errorf("load workstation configuration: %w", err)
	}
	if err := configuration.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return configuration, nil
}

// GetSocketPath returns the Unix socket on which an agent without a command serves its trainer.
func (directory Directory) GetSocketPath() string {
	return filepath.Join(directory.getExchangePath(), "trainer.sock")
}

func (directory Directory) getExchangePath() string { return directory.joinPath("exchange") }

func (directory Directory) getStatePath() string { return directory.joinPath("trainer") }

func (directory Directory) getDownloadsPath() string { return directory.joinPath("downloads") }

func (directory Directory) getRoundsPath() string { return directory.joinPath("rounds") }

func (directory Directory) joinPath(name string) string {
	return filepath.Join(string(directory), name)
}

// acquire locks the directory against other agents and prepares its subdirectories.
func (directory Directory) acquire() (release func(), err error) {
	unlock, err := durable.LockDirectory(string(directory), durable.ExclusiveLock)
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another agent may be using (one agent serves several studies "+
			"if config.toml has a table [studies.NAME] for each): %w", directory, err)
	}
	release = func() {
		_ = directory.removeExchangeFiles() // The next start reports a failure.
		unlock()
	}
	err = errors.Join(directory.prepareExchange(),
		durable.CreateDirectory(directory.getRoundsPath(), 0o700),
		durable.CreateDirectory(directory.getStatePath(), 0o700))
	if err != nil {
		release()
		return nil, err
	}
	// Other commands may be writing beside these two files, but only the lock's holder writes them and the records.
	durable.RemovePartialFiles(string(directory), filepath.Base(directory.getTrustPath()))
	durable.RemovePartialFiles(string(directory), filepath.Base(directory.getConflictPath()))
	durable.RemovePartialFiles(directory.getRoundsPath(), "*")
	return release, nil
}

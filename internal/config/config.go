// Package config reads and writes config.toml, the local settings of one validator.
//
// A validator directory holds config.toml, keys/ (see package keyfile) and, by default, genesis.json and data/.
// Settings that validators must agree on, and the address that others dial, are on the ledger instead.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
)

// Names inside a validator directory, and the version of the file format.
const (
	FileName         = "config.toml"
	KeyDirectoryName = "keys"
	Version          = 1
)

// Config is the content of config.toml. Relative paths start at the validator directory; see ResolvePath.
type Config struct {
	Version              int                 `toml:"version" comment:"Format version of this file."`
	ListenAddress        string              `toml:"listen_address" comment:"Local host:port to listen on. Others dial the hospital's address on the ledger."`
	GenesisPath          string              `toml:"genesis_path" comment:"The signed genesis file. Relative paths start at this file's directory."`
	DataDirectory        string              `toml:"data_directory" comment:"The ledger, shares, shards and models."`
	InitialModelPath     string              `toml:"initial_model_path" comment:"The first model's canonical safetensors file. If empty, it is fetched from peers."`
	BootstrapPeer        string              `toml:"bootstrap_peer" comment:"KEY@HOST:PORT of a current validator. Needed only if those that this validator last knew have all moved."`
	ShareKeyLifetime     membership.Duration `toml:"share_key_lifetime" comment:"The age at which the key that decrypts secret shares is replaced."`
	ScrubInterval        membership.Duration `toml:"scrub_interval" comment:"The pause between checks of all data."`
	TimeoutFactor        host.TimeoutFactor  `toml:"timeout_factor" comment:"Multiplies local timeouts and heartbeat intervals, for validators that share too few cores. Use the same value on all."`
	LinkMbitPerSecond    int                 `toml:"link_mbit_s" comment:"The rate of the link to other hospitals, in each direction. With 0, it is measured."`
	MaxSendMbitPerSecond int                 `toml:"max_send_mbit_s" comment:"Caps the data sent to other hospitals' validators. With 0, only the link limits it."`
	LogLevel             slog.Level          `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	DashboardAddress     string              `toml:"dashboard_address" comment:"Local host:port of the dashboard, /healthz, /readyz and /metrics, which need no login. Empty disables them."`
	PprofAddress         string              `toml:"pprof_address" comment:"Loopback IP:port that serves Go profiles. Empty disables it."`
}

// GetDefault returns the values of keys that a file omits.
func GetDefault() Config {
	return Config{
		Version:          Version,
		ListenAddress:    ":7400",
		GenesisPath:      "genesis.json",
		DataDirectory:    "data",
		TimeoutFactor:    1,
		ShareKeyLifetime: membership.Duration(24 * time.Hour),
		LogLevel:         slog.LevelInfo,
		DashboardAddress: "127.0.0.1:7480",
		ScrubInterval:    membership.Duration(6 * time.Hour),
	}
}

// GetKeyDirectory returns the key directory of the validator in directory.
func GetKeyDirectory(directory string) string { return filepath.Join(directory, KeyDirectoryName) }

// ResolvePath returns path if it is absolute, and otherwise path inside directory.
func ResolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

// Validate names the first key whose value is invalid.
func (config Config) Validate() error {
	_, peerErr := auditlog.ParseValidator(config.BootstrapPeer)
	pprofAddress, _ := netip.ParseAddrPort(config.PprofAddress) // A malformed one is no loopback address.
	switch {
	case config.Version != Version:
		return fmt.Errorf("version is %d, expected %d", config.Version, Version)
	case !isListenAddress(config.ListenAddress):
		return fmt.Errorf("listen_address is %q, expected host:port or :port", config.ListenAddress)
	case config.DashboardAddress != "" && !isListenAddress(config.DashboardAddress):
		return fmt.Errorf("dashboard_address is %q, expected host:port, or '' to disable it", config.DashboardAddress)
	case config.GenesisPath == "":
		return errors.New("genesis_path is empty")
	case peerErr != nil:
		return fmt.Errorf("bootstrap_peer: %w", peerErr)
	case config.ShareKeyLifetime <= 0:
		return fmt.Errorf("share_key_lifetime is %v, expected a positive duration such as '24h'",
			config.ShareKeyLifetime)
	case config.ScrubInterval <= 0:
		return fmt.Errorf("scrub_interval is %v, expected a positive duration such as '6h'", config.ScrubInterval)
	case config.TimeoutFactor < 1 || config.TimeoutFactor > host.MaxTimeoutFactor:
		return fmt.Errorf("timeout_factor is %d, expected 1 to %d", config.TimeoutFactor, host.MaxTimeoutFactor)
	case config.LinkMbitPerSecond < 0:
		return fmt.Errorf("link_mbit_s is %d, expected 0 or more", config.LinkMbitPerSecond)
	case config.MaxSendMbitPerSecond < 0:
		return fmt.Errorf("max_send_mbit_s is %d, expected 0 or more", config.MaxSendMbitPerSecond)
	case config.DataDirectory == "":
		return errors.New("data_directory is empty")
	case config.PprofAddress != "" && !pprofAddress.Addr().IsLoopback():
		return fmt.Errorf("pprof_address is %q, expected a loopback address such as 127.0.0.1:6060",
			config.PprofAddress)
	}
	return nil
}

func isListenAddress(address string) bool {
	_, port, addressErr := net.SplitHostPort(address)
	_, portErr := strconv.ParseUint(port, 10, 16)
	return addressErr == nil && portErr == nil
}

// GetLocalAddress returns the address at which this machine reaches the valid listenAddress.
func GetLocalAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

// Write creates directory if needed and replaces its config.toml.
func Write(directory string, config Config) error {
	path := filepath.Join(directory, FileName)
	if err := config.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	content, err := toml.Marshal(config)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := durable.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o644)
}

// Load reads config.toml in directory. An unknown key is an error.
func Load(directory string) (Config, error) {
	path := filepath.Join(directory, FileName)
	content, err := textfile.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("load validator configuration (--directory selects it, and 'fedledger hospital "+
			"init' creates it): %w", err)
	}
	config := GetDefault()
	if err := DecodeFile(path, content, &config); err != nil {
		return Config{}, fmt.Errorf("load validator configuration: %w", err)
	}
	if err := cmp.Or(config.Validate(), checkDurationUnits(content)); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// checkDurationUnits refuses a TOML integer as a duration, which the decoder reads as nanoseconds.
func checkDurationUnits(content []byte) error {
	var values map[string]any
	if err := textfile.DecodeTOML(FileName, content, &values); err != nil {
		return err
	}
	for key, value := range values {
		// The decoder ignores the case of keys.
		isDuration := strings.EqualFold(key, "share_key_lifetime") || strings.EqualFold(key, "scrub_interval")
		if number, isInteger := value.(int64); isInteger && isDuration {
			return fmt.Errorf("%s is %d, expected a duration with a unit, such as '6h'", key, number)
		}
	}
	return nil
}

// LoadDataDirectory returns the data directory of the validator in directory.
func LoadDataDirectory(directory string) (string, error) {
	config, err := Load(directory)
	return ResolvePath(directory, config.DataDirectory), err
}

// DecodeFile parses the TOML content of path into destination. It accepts a byte order mark, refuses unknown keys
// and a file without any, and names path and the line in its errors.
func DecodeFile(path string, content []byte, destination any) error {
	var values map[string]any
	if err := textfile.DecodeTOML(path, content, &values); err != nil {
		return err
	}
	if len(values) == 0 {
		return fmt.Errorf(
			"%s sets no key, as after a failed copy; restore it, or write 'version = %d' for the defaults",
			path, Version)
	}
	return textfile.DecodeTOML(path, content, destination)
}

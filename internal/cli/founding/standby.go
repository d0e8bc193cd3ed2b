package founding

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

// StandbyFileName is the file in a standby's directory that its hospital enrolls. It holds nothing secret.
const StandbyFileName = "standby.json"

// StandbyApplication describes a new standby gateway.
type StandbyApplication struct {
	Hospital, Address, LocalAddress string
	// ListenAddress is by default the port of Address, on all interfaces.
	ListenAddress string
	// OmitsDashboard leaves dashboard_address empty in a new configuration.
	OmitsDashboard bool
}

// InitializeStandby creates the key and the configuration in directory unless they exist, and writes StandbyFileName.
func InitializeStandby(directory string, application StandbyApplication) (*governance.StandbyEnrollment, error) {
	standby := membership.Standby{Address: application.Address, LocalAddress: application.LocalAddress}
	err := errors.Join(membership.ValidateName(application.Hospital), standby.ValidateAddresses())
	if err != nil {
		return nil, err
	}
	keyDirectory := config.GetKeyDirectory(directory)
	if _, err := keyfile.LoadShareKeys(keyDirectory); err == nil {
		return nil, fmt.Errorf("%s holds a validator's keys, expected a directory for the standby alone", keyDirectory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := checkDeclaredRole(directory, RoleStandby); err != nil {
		return nil, err
	}
	configuration := newConfiguration(application.Address, application.ListenAddress)
	if application.OmitsDashboard {
		configuration.DashboardAddress = ""
	}
	_, err = createConfiguration(directory, configuration)
	if err != nil {
		return nil, err
	}
	if err := checkListenAddress(directory, application); err != nil {
		return nil, err
	}
	key, err := createIdentity(directory)
	if errors.Is(err, fs.ErrExist) {
		key, err = keyfile.LoadIdentity(keyDirectory)
	}
	if err != nil {
		return nil, err
	}
	standby.Key = key.GetPublicKey()
	enrollment := &governance.StandbyEnrollment{
		Standby: standby, PossessionProof: governance.ProvePossession(key, application.Hospital),
	}
	return enrollment, saveJSONFile(filepath.Join(directory, StandbyFileName), enrollment)
}

// checkListenAddress refuses a configuration that makes the standby listen elsewhere than application says.
func checkListenAddress(directory string, application StandbyApplication) error {
	configuration, err := config.Load(directory)
	if err != nil {
		return err
	}
	expected := application.ListenAddress
	if expected == "" {
		host, _, _ := net.SplitHostPort(configuration.ListenAddress)
		_, port, _ := net.SplitHostPort(application.Address)
		expected = net.JoinHostPort(host, port)
	}
	if configuration.ListenAddress != expected {
		return fmt.Errorf("%s has listen_address %q, expected %q; edit it, or keep it with --listen-address %[2]q",
			filepath.Join(directory, config.FileName), configuration.ListenAddress, expected)
	}
	return nil
}

// LoadStandby reads the file that InitializeStandby wrote at path.
func LoadStandby(path string) (*governance.StandbyEnrollment, error) {
	return textfile.ParseFile(path, parseStandby)
}

func parseStandby(content []byte) (*governance.StandbyEnrollment, error) {
	return parseJSON[governance.StandbyEnrollment](content, "the "+StandbyFileName+" of 'fedledger gateway init'")
}

// IsStandbyDirectory reports whether InitializeStandby has set up directory.
func IsStandbyDirectory(directory string) bool {
	role, err := LoadRole(directory)
	return err == nil && role == RoleStandby
}

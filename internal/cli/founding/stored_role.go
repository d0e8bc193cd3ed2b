package founding

import (
	"errors"
	"fmt"
	"io/fs"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/store"
)

var errUnknownRole = errors.New("no file of the directory shows its role")

// IsRoleUnknown reports whether directory, for which LoadRole returns RoleValidator, may as well be a light gateway's.
// A light gateway's backup of format 3 has the same files as a validator's backup without data.
func IsRoleUnknown(directory string) bool {
	_, err := loadKnownRole(directory)
	return errors.Is(err, errUnknownRole)
}

// FormatUnknownRoleAdvice returns the step that gives a light gateway its role back if IsRoleUnknown(directory).
func FormatUnknownRoleAdvice(directory string) string {
	return fmt.Sprintf("No file shows whether this is a validator. If it is a member or a standby, stop any "+
		"'validator run' and start it once with 'fedledger gateway run --directory %q', which stores its role.",
		directory)
}

// loadStoredRole looks up the key of a directory without a role file, which the backups of format 3 omit, in its
// genesis file and in its stored round. It returns errUnknownRole if neither has the key and no ledger is stored.
func loadStoredRole(directory string) (_ Role, err error) {
	defer store.RecoverFailure(&err)
	keyDirectory := config.GetKeyDirectory(directory)
	if _, err := keyfile.LoadShareKeys(keyDirectory); !errors.Is(err, fs.ErrNotExist) {
		return RoleValidator, nil // Only a validator has a share key, readable or not.
	}
	key, err := keyfile.LoadIdentity(keyDirectory)
	if err != nil {
		return RoleValidator, err
	}
	configuration, err := config.Load(directory)
	if err != nil {
		return RoleValidator, err
	}
	genesis, err := LoadDraft(config.ResolvePath(directory, configuration.GenesisPath))
	if err != nil {
		return RoleValidator, err
	}
	if role, isFound := findRole(genesis.Membership.Hospitals, key.GetPublicKey()); isFound {
		return role, nil
	}
	view, err := store.OpenView(config.ResolvePath(directory, configuration.DataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return RoleValidator, errUnknownRole
	}
	if err != nil {
		return RoleValidator, err
	}
	defer view.Close()
	hospitals, err := light.ReadHospitals(view)
	if role, isFound := findRole(hospitals, key.GetPublicKey()); isFound || err != nil {
		return role, err
	}
	// A mistaken 'validator run' stores the genesis state, whose height is 0.
	if snapshot, err := node.ReadSnapshot(view); err == nil && (snapshot == nil || snapshot.Height == 0) {
		return RoleValidator, errUnknownRole
	}
	return RoleValidator, nil
}

func findRole(hospitals []membership.Hospital, key identity.PublicKey) (role Role, isFound bool) {
	for _, hospital := range hospitals {
		switch {
		case hospital.Standby.Key == key:
			return RoleStandby, true
		case hospital.Key == key && hospital.IsMember:
			return RoleMember, true
		case hospital.Key == key:
			return RoleValidator, true
		}
	}
	return RoleValidator, false
}

package founding

import (
	"errors"
	"io/fs"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/store"
)

// loadStoredRole looks up the key of a directory without a role file, which the backups of format 3 omit, in its
// genesis file and in its stored round.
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
	if err != nil {
		return RoleValidator, err
	}
	defer view.Close()
	hospitals, err := light.ReadHospitals(view)
	role, _ := findRole(hospitals, key.GetPublicKey())
	return role, err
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

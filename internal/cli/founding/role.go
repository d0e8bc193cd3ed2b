package founding

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/store"
)

// Role is the kind of process for which a directory was initialized.
type Role int

// A member's directory has its RequestFileName, and a standby's has StandbyFileName.
const (
	RoleValidator Role = iota
	RoleMember
	RoleStandby
)

// LoadRole returns the role of directory, or the error of a failed read.
func LoadRole(directory string) (Role, error) {
	role, err := loadKnownRole(directory)
	if errors.Is(err, errUnknownRole) {
		return RoleValidator, nil
	}
	return role, err
}

// loadKnownRole is LoadRole with errUnknownRole in place of the default.
func loadKnownRole(directory string) (Role, error) {
	_, err := os.Stat(filepath.Join(directory, StandbyFileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return RoleStandby, err
	}
	content, err := textfile.ReadFile(filepath.Join(directory, RequestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		role, err := loadStoredRole(directory)
		if errors.Is(err, errUnknownRole) {
			return loadFallbackRole(directory)
		}
		// The directory may be incomplete as yet, and a validator starts with corrupt records in order to refill them.
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrCorrupt) {
			return RoleValidator, nil
		}
		return role, err
	}
	if err != nil {
		return RoleValidator, err
	}
	// A validator does not need its request after the founding, so an invalid one is no error.
	if request, parseError := ParseRequest(content); parseError == nil && request.Hospital.IsMember {
		return RoleMember, nil
	}
	return RoleValidator, nil
}

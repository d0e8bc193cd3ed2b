package founding

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/store"
)

// Role is the kind of process for which a directory was initialized.
type Role int

// A member's directory has its RequestFileName, and a standby's has StandbyFileName, with its identity key.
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
	if role, isFound, err := loadDeclaredRole(directory); isFound || err != nil {
		return role, err
	}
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

// checkDeclaredRole fails if a file of directory gives its identity key another role than expected.
func checkDeclaredRole(directory string, expected Role) error {
	role, isFound, err := loadDeclaredRole(directory)
	if isFound && role != expected {
		return fmt.Errorf("%s holds a %s's key, expected a new directory for a %s", config.GetKeyDirectory(directory),
			cmp.Or(fallbackRoleNames[role], "validator"), fallbackRoleNames[expected])
	}
	return err
}

// loadDeclaredRole is findDeclaredRole for the files and the identity key of directory.
func loadDeclaredRole(directory string) (role Role, isFound bool, err error) {
	files := map[string][]byte{}
	for _, name := range []string{StandbyFileName, RequestFileName} {
		content, err := textfile.ReadFile(filepath.Join(directory, name))
		if err == nil {
			files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) {
			return RoleValidator, false, err
		}
	}
	if len(files) == 0 {
		return RoleValidator, false, nil
	}
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return RoleValidator, false, nil
	} else if err != nil {
		return RoleValidator, false, err
	}
	role, isFound = findDeclaredRole(files, key.GetPublicKey())
	return role, isFound, nil
}

// findDeclaredRole returns the role that files, contents by name, give to key. It ignores an invalid file, and the
// file of another key, which an operator receives for 'gateway enroll' or 'governance propose'.
func findDeclaredRole(files map[string][]byte, key identity.PublicKey) (role Role, isFound bool) {
	if enrollment, err := parseStandby(files[StandbyFileName]); err == nil && enrollment.Standby.Key == key {
		return RoleStandby, true
	}
	request, err := ParseRequest(files[RequestFileName])
	if err != nil || request.Hospital.Key != key {
		return RoleValidator, false
	}
	if request.Hospital.IsMember {
		return RoleMember, true
	}
	return RoleValidator, true
}

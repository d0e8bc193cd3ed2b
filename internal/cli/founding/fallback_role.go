package founding

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/identity"
)

// FallbackRoleFileName is the file that names the role in the backup of a light gateway that has lost its
// RequestFileName or StandbyFileName. It counts only if nothing else in the directory shows the role.
const FallbackRoleFileName = "gateway-role"

var fallbackRoleNames = map[Role]string{RoleMember: "member", RoleStandby: "standby"}

// AddFallbackRole adds FallbackRoleFileName to files, the contents of a backup by name, unless they show the role
// of key.
func AddFallbackRole(files map[string][]byte, key identity.PublicKey, role Role) {
	name, isLightGateway := fallbackRoleNames[role]
	if _, isDeclared := findDeclaredRole(files, key); isLightGateway && !isDeclared {
		files[FallbackRoleFileName] = []byte(name + "\n")
	}
}

// loadFallbackRole returns errUnknownRole if FallbackRoleFileName is absent or invalid.
func loadFallbackRole(directory string) (Role, error) {
	content, err := textfile.ReadFile(filepath.Join(directory, FallbackRoleFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return RoleValidator, err
	}
	for role, name := range fallbackRoleNames {
		if strings.TrimSpace(string(content)) == name {
			return role, nil
		}
	}
	return RoleValidator, errUnknownRole
}

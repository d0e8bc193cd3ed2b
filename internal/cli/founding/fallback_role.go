package founding

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/durable/textfile"
)

// FallbackRoleFileName is the file that names the role in the backup of a light gateway that has lost its
// RequestFileName or StandbyFileName. It counts only if nothing else in the directory shows the role.
const FallbackRoleFileName = "gateway-role"

var fallbackRoleNames = map[Role]string{RoleMember: "member", RoleStandby: "standby"}

// AddFallbackRole adds FallbackRoleFileName to files, the contents of a backup by name, if they do not show role.
func AddFallbackRole(files map[string][]byte, role Role) {
	name, isLightGateway := fallbackRoleNames[role]
	if isLightGateway && files[RequestFileName] == nil && files[StandbyFileName] == nil {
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

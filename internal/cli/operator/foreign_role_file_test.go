package operator

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

var roleFileNames = map[founding.Role]string{
	founding.RoleValidator: founding.RequestFileName,
	founding.RoleMember:    founding.RequestFileName,
	founding.RoleStandby:   founding.StandbyFileName,
}

// initializeRole runs the 'init' command of role in directory, and returns a hospital that has the key in that role.
func initializeRole(directory string, role founding.Role) (membership.Hospital, error) {
	if role == founding.RoleStandby {
		enrollment, err := founding.InitializeStandby(directory,
			founding.StandbyApplication{Hospital: "clinic", Address: "standby.example:7400"})
		if err != nil {
			return membership.Hospital{}, err
		}
		return membership.Hospital{Name: "clinic", Standby: enrollment.Standby}, nil
	}
	request, _, err := founding.InitializeHospital(directory, founding.Application{
		Name: "clinic", Address: "clinic.example:7400", Quota: 1, IsMember: role == founding.RoleMember,
	}, "")
	if err != nil {
		return membership.Hospital{}, err
	}
	return request.Hospital, nil
}

// createForeignRoleFile returns the content of the role file of a new key.
func createForeignRoleFile(t *testing.T, role founding.Role) []byte {
	t.Helper()
	directory := t.TempDir()
	_, err := initializeRole(directory, role)
	requireNoError(t, err)
	return readFile(t, directory, roleFileNames[role])
}

func requireRole(t *testing.T, directory string, expected founding.Role) {
	t.Helper()
	if actual, err := founding.LoadRole(directory); err != nil || actual != expected {
		t.Fatalf("the role is %d with error %v, expected %d", actual, err, expected)
	}
}

// copyThroughBackup restores a backup of directory into a new directory, and returns that.
func copyThroughBackup(t *testing.T, directory string) string {
	t.Helper()
	backupPath, restored := filepath.Join(t.TempDir(), "backup.zip"), t.TempDir()
	requireNoError(t, errors.Join(writeBackup(t, directory, backupPath, true), restoreBackup(backupPath, restored)))
	return restored
}

func TestValidatorWithAForeignRoleFileKeepsItsRole(t *testing.T) {
	standbyFile := createForeignRoleFile(t, founding.RoleStandby)
	for name, file := range map[string]struct {
		name    string
		content []byte
	}{
		"standby":           {founding.StandbyFileName, standbyFile},
		"truncated standby": {founding.StandbyFileName, standbyFile[:20]},
		"member":            {founding.RequestFileName, createForeignRoleFile(t, founding.RoleMember)},
	} {
		t.Run(name, func(t *testing.T) {
			directory := restoreValidator(t)
			requireNoError(t, os.WriteFile(filepath.Join(directory, file.name), file.content, 0o600))
			requireRole(t, directory, founding.RoleValidator)
			requireRole(t, copyThroughBackup(t, directory), founding.RoleValidator)
			requireNoError(t, os.RemoveAll(filepath.Join(directory, "data")))
			requireError(t, writeBackup(t, directory, filepath.Join(t.TempDir(), "backup.zip"), true), "no ledger")
		})
	}
}

func TestLightGatewayWithAForeignOrDamagedRoleFileKeepsItsRole(t *testing.T) {
	genesisFile := readFile(t, restoreValidator(t), "genesis.json")
	for _, expected := range []founding.Role{founding.RoleMember, founding.RoleStandby} {
		directory := t.TempDir()
		hospital, err := initializeRole(directory, expected)
		requireNoError(t, err)
		disk, err := store.Open(filepath.Join(directory, "data"))
		requireNoError(t, err)
		disk.WriteSynced(new(store.Batch).Set(store.NewKey("light/v1/round"), wire.Encode(map[string]any{
			"UnixMillis": 0, "Opening": protocol.Opening{Hospitals: []membership.Hospital{hospital}}, "Enrollment": nil,
		})))
		damaged := bytes.Replace(readFile(t, directory, roleFileNames[expected]), []byte(":7400"), []byte(":7401"), 1)
		requireNoError(t, errors.Join(disk.Close(),
			os.WriteFile(filepath.Join(directory, "genesis.json"), genesisFile, 0o600),
			os.WriteFile(filepath.Join(directory, roleFileNames[expected]), damaged, 0o600)))
		requireRole(t, directory, expected)
		for foreignRole := range founding.RoleStandby + 1 {
			path := filepath.Join(directory, roleFileNames[foreignRole])
			requireNoError(t, os.WriteFile(path, createForeignRoleFile(t, foreignRole), 0o600))
			requireRole(t, directory, expected)
			requireRole(t, copyThroughBackup(t, directory), expected)
		}
	}
}

func TestRoleFollowsAReplacedEncryptedKey(t *testing.T) {
	encryptionKey, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	keyPath := filepath.Join(t.TempDir(), "encryption.key")
	requireNoError(t, os.WriteFile(keyPath, []byte(encryptionKey.String()), 0o600))
	t.Setenv(encryption.KeyFileVariable, keyPath)
	for oldRole := range founding.RoleStandby + 1 {
		for newRole := range founding.RoleStandby + 1 {
			directory := t.TempDir()
			_, err := initializeRole(directory, oldRole)
			requireNoError(t, errors.Join(err, os.RemoveAll(config.GetKeyDirectory(directory))))
			_, err = initializeRole(directory, newRole)
			requireNoError(t, err)
			requireRole(t, directory, newRole)
		}
	}
}

func TestInitDoesNotChangeTheRoleOfAKey(t *testing.T) {
	for oldRole := range founding.RoleStandby + 1 {
		for newRole := range founding.RoleStandby + 1 {
			directory := t.TempDir()
			_, err := initializeRole(directory, oldRole)
			// A restored validator has no share key.
			shareKeyPath := filepath.Join(config.GetKeyDirectory(directory), "share-000001.key")
			requireNoError(t, errors.Join(err, os.RemoveAll(shareKeyPath)))
			if _, err := initializeRole(directory, newRole); (err == nil) != (newRole == oldRole) {
				t.Errorf("initializing role %d over role %d returned error %v", newRole, oldRole, err)
			}
			requireRole(t, directory, oldRole)
		}
	}
}

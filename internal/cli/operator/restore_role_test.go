package operator

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

func TestGatewayWithoutARoleFileHasTheRoleOfItsStoredRound(t *testing.T) {
	genesisFile := readFile(t, restoreValidator(t), "genesis.json")
	directories := map[founding.Role]string{founding.RoleMember: t.TempDir(), founding.RoleStandby: t.TempDir()}
	request, _, err := founding.InitializeHospital(directories[founding.RoleMember],
		founding.Application{Name: "clinic", Address: "clinic.example:7400", Quota: 1, IsMember: true}, "")
	requireNoError(t, err)
	enrollment, err := founding.InitializeStandby(directories[founding.RoleStandby],
		founding.StandbyApplication{Hospital: "clinic", Address: "standby.example:7400"})
	requireNoError(t, err)
	request.Hospital.Standby = enrollment.Standby
	opening := protocol.Opening{Hospitals: []membership.Hospital{request.Hospital}}
	storedRound := wire.Encode(map[string]any{"UnixMillis": 0, "Opening": opening, "Enrollment": nil})
	for expected, directory := range directories {
		disk, err := store.Open(filepath.Join(directory, "data"))
		requireNoError(t, err)
		disk.WriteSynced(new(store.Batch).Set(store.NewKey("light/v1/round"), storedRound))
		genesisPath := filepath.Join(directory, "genesis.json")
		requireNoError(t, errors.Join(disk.Close(), os.WriteFile(genesisPath, genesisFile, 0o600)))
		for _, name := range []string{founding.RequestFileName, founding.StandbyFileName, "first-start"} {
			requireNoError(t, os.RemoveAll(filepath.Join(directory, name)))
		}
		requireNoError(t, writeBackup(t, directory, filepath.Join(t.TempDir(), "backup.zip"), true))
		if actual, err := founding.LoadRole(directory); err != nil || actual != expected {
			t.Errorf("the role is %d with error %v, expected %d", actual, err, expected)
		}
		for restoreCount := 1; restoreCount <= 2; restoreCount++ {
			backupPath := filepath.Join(t.TempDir(), "backup.zip")
			requireNoError(t, writeBackup(t, directory, backupPath, restoreCount == 1))
			directory = t.TempDir()
			requireNoError(t, restoreBackup(backupPath, directory))
			if actual, err := founding.LoadRole(directory); err != nil || actual != expected {
				t.Errorf("after restore %d, the role is %d with error %v, expected %d",
					restoreCount, actual, err, expected)
			}
		}
	}
}

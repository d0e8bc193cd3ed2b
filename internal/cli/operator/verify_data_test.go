package operator

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/trustfile"
)

// retainedModelName is that of a model in version1DataBackup.
const retainedModelName = "data/blobs/artifacts-v1%2F" +
	"264875d774df97f3b3c6b1bb1bd61840d8b911fac4258171eeccb9b7d2fd3e83.blob"

func restoreValidator(t *testing.T) (directory string) {
	directory = t.TempDir()
	requireNoError(t, restoreBackup(version1DataBackup, directory))
	return directory
}

func TestUnusableDirectoryIsNeitherBackedUpNorIntact(t *testing.T) {
	for _, test := range []struct{ name, content, expected string }{
		{"genesis.json", `{"version"`, "genesis.json"},
		{"trust.json", `{"version"`, "trust.json"},
		{"conflict.json", `{"version"`, "conflict.json"},
		{"first-model.safetensors", "other model", "the model has digest"},
		{"data", "", "absent or holds no ledger"},
		{retainedModelName, "", "models or aggregates are missing: 1 of"},
	} {
		t.Run(path.Base(test.name)[:4], func(t *testing.T) {
			t.Parallel()
			directory := restoreValidator(t)
			_, err := VerifyData(t.Context(), directory, false)
			requireNoError(t, errors.Join(err, os.RemoveAll(filepath.Join(directory, test.name))))
			if test.content != "" {
				requireNoError(t, os.WriteFile(filepath.Join(directory, test.name), []byte(test.content), 0o600))
			}
			backupPath := filepath.Join(t.TempDir(), "backup.zip")
			var commands sync.WaitGroup
			commands.Go(func() { requireError(t, writeBackup(t, directory, backupPath, true), test.expected) })
			_, err = VerifyData(t.Context(), directory, false)
			requireError(t, err, test.expected)
			commands.Wait()
		})
	}
}

// editBackup returns a copy of version1DataBackup with valid checksums, in which name has content or is absent.
func editBackup(t *testing.T, name, content string) (backupPath string) {
	source, err := openBackup(version1DataBackup)
	requireNoError(t, err)
	defer source.close()
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for _, file := range source.File {
		if file.Name != name {
			requireNoError(t, archive.Copy(file))
		}
	}
	if content != "" {
		requireNoError(t, addContent(archive, name, strings.NewReader(content)))
	}
	requireNoError(t, errors.Join(archive.SetComment(backupFormat), archive.Close()))
	backupPath = filepath.Join(t.TempDir(), "edited.zip")
	requireNoError(t, os.WriteFile(backupPath, output.Bytes(), 0o600))
	return backupPath
}

func TestUnusableBackupIsReportedByVerifyAndRestore(t *testing.T) {
	for _, name := range []string{"identity.key", "genesis.json", "trust.json", "model.safetensors"} {
		backupPath := editBackup(t, name, "age-encryption.org/v1")
		_, err := VerifyBackup(t.Context(), backupPath, false)
		requireError(t, err, name)
		requireError(t, restoreBackup(backupPath, t.TempDir()), name)
	}
	_, err := VerifyBackup(t.Context(), editBackup(t, retainedModelName, "the content of another blob"), false)
	requireError(t, err, "fails its checksum")
}

func TestMissingModelIsSavedOnlyOnRequestAndIsNeverIntact(t *testing.T) {
	directory := t.TempDir()
	restored, err := RestoreBackup(editBackup(t, retainedModelName, ""), directory, false)
	requireNoError(t, err)
	options := BackupOptions{Keyring: new(encryption.Keyring), AllowsMissingArtifacts: true}
	saved, err := WriteBackup(t.Context(), directory, filepath.Join(t.TempDir(), "backup.zip"), options)
	if err != nil || restored.MissingArtifactCount != 1 || saved.MissingArtifactCount != 1 {
		t.Fatalf("restored %v, and saved %v with error %v, expected 1 missing model in each", restored, saved, err)
	}
	_, err = VerifyBackup(t.Context(), saved.Path, false)
	requireError(t, err, "models or aggregates are missing")
}

func TestDamagedFileNameInABackupIsRefused(t *testing.T) {
	for _, name := range []string{retainedModelName, "data/records/000010.log"} {
		content := readFile(t, version1DataBackup)
		content[bytes.LastIndex(content, []byte(name))+len(name)-1] ^= 1
		backupPath := filepath.Join(t.TempDir(), "backup.zip")
		requireNoError(t, os.WriteFile(backupPath, content, 0o600))
		_, err := VerifyBackup(t.Context(), backupPath, false)
		requireError(t, err, "is damaged")
		requireError(t, restoreBackup(backupPath, t.TempDir()), "is damaged")
	}
}

func TestEncryptionReplacesNoFileThatIsNotAKey(t *testing.T) {
	keyDirectory := config.GetKeyDirectory(restoreValidator(t))
	useNewEncryptionKey(t)
	requireNoError(t, os.WriteFile(filepath.Join(keyDirectory, keyfile.IdentityFileName), []byte("other"), 0o600))
	_, err := keyfile.EncryptKeys(keyDirectory)
	requireError(t, err, "does not start with")
}

func TestBackupHoldsTheTrustFileFromBeforeItsData(t *testing.T) {
	directory := restoreValidator(t)
	trustPath := filepath.Join(directory, trustfile.EpochsFileName)
	requireNoError(t, os.WriteFile(trustPath, []byte(emptyTrustFile), 0o600))
	source, err := openBackupSource(t.Context(), directory, BackupOptions{Keyring: new(encryption.Keyring)})
	requireNoError(t, err)
	defer source.close()
	backupPath := filepath.Join(t.TempDir(), "backup.zip")
	restored := t.TempDir()
	requireNoError(t, errors.Join(os.WriteFile(trustPath, []byte("a later epoch"), 0o600),
		source.writeArchive(backupPath, func(*zip.Writer) error { return nil }), restoreBackup(backupPath, restored)))
	if actual := string(readFile(t, restored, trustfile.EpochsFileName)); actual != emptyTrustFile {
		t.Errorf("the restored trust file is %q, expected %q", actual, emptyTrustFile)
	}
}

func TestRestoredLightGatewayKeepsItsRole(t *testing.T) {
	genesisFile := readFile(t, restoreValidator(t), "genesis.json")
	directories := map[founding.Role]string{founding.RoleMember: t.TempDir(), founding.RoleStandby: t.TempDir()}
	_, _, err := founding.InitializeHospital(directories[founding.RoleMember],
		founding.Application{Name: "clinic", Address: "clinic.example:7400", Quota: 1, IsMember: true}, "")
	requireNoError(t, err)
	_, err = founding.InitializeStandby(directories[founding.RoleStandby],
		founding.StandbyApplication{Hospital: "clinic", Address: "standby.example:7400"})
	requireNoError(t, err)
	for expected, directory := range directories {
		backupPath := filepath.Join(t.TempDir(), "backup.zip")
		restored := t.TempDir()
		requireNoError(t, errors.Join(os.WriteFile(filepath.Join(directory, "genesis.json"), genesisFile, 0o600),
			writeBackup(t, directory, backupPath, true), restoreBackup(backupPath, restored)))
		if actual, err := founding.LoadRole(restored); err != nil || actual != expected {
			t.Errorf("the restored role is %d with error %v, expected %d", actual, err, expected)
		}
	}
}

func TestUnreadableRequestDoesNotMakeAMemberAValidator(t *testing.T) {
	directory := restoreValidator(t)
	requireNoError(t, os.Mkdir(filepath.Join(directory, founding.RequestFileName), 0o700))
	_, err := NewClient(directory, "")
	requireError(t, err, founding.RequestFileName)
}

func TestLatestArchivesSurviveBesideLongerOnes(t *testing.T) {
	directory := t.TempDir()
	var names []string
	for day, entryCount := range []int{700, 800, 900, 100, 200, 300} {
		names = append(names, fmt.Sprintf("key-%012d-2027010%d%s", entryCount, day+1, archiveSuffix))
		requireNoError(t, os.WriteFile(filepath.Join(directory, names[day]), nil, 0o600))
		longerCount, err := deleteOldArchives(directory, "key-", names[day], 2)
		if expected := 2 * (day / 3); err != nil || longerCount != expected {
			t.Errorf("day %d: longerCount is %d with error %v, expected %d", day, longerCount, err, expected)
		}
	}
	actual, err := listNames(directory, "", "")
	if expected := []string{names[4], names[5], names[1], names[2]}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the archives are %q with error %v, expected %q", actual, err, expected)
	}
}

func TestStandbyOfFormat2NeedsNoRetainedModels(t *testing.T) {
	directory := restoreValidator(t)
	key, err := keyfile.LoadIdentity(filepath.Join(directory, "keys"))
	requireNoError(t, err)
	standbyFile := fmt.Appendf(nil, `{"standby": {"key": "%v"}}`, key.GetPublicKey())
	requireNoError(t, errors.Join(os.Remove(filepath.Join(directory, retainedModelName)),
		os.WriteFile(filepath.Join(directory, founding.StandbyFileName), standbyFile, 0o600)))
	_, err = VerifyData(t.Context(), directory, false)
	requireNoError(t, err)
}

func TestRestoreAcceptsNewlyMountedFileSystems(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.MkdirAll(filepath.Join(directory, "data", "lost+found"), 0o700),
		os.MkdirAll(filepath.Join(directory, "data", "segments", "lost+found"), 0o700),
		os.WriteFile(filepath.Join(directory, "data", "lost+found", "#12"), nil, 0o600),
		restoreBackup(version1DataBackup, directory)))
}

// A validator that joins from a snapshot can have its whole log before its first checkpoint.
func TestLogWithoutACheckpointIsNotBackedUp(t *testing.T) {
	t.Parallel()
	directory, disk := createValidator(t)
	key := store.NewKey("checkpoint/v1/latest")
	disk.Write(new(store.Batch).DeleteRange(key, append(slices.Clone(key), 0)))
	requireNoError(t, disk.Close())
	requireError(t, writeBackup(t, directory, filepath.Join(t.TempDir(), "backup.zip"), true), "no checkpoint")
}

package operator

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// inlineHost runs work at once.
type inlineHost struct{ host.Host }

func (inlineHost) Go(work func() func()) { work()() }

// replaceWithAdapterModel stores a model with baseBytes of kept tensors under the digest of the current one.
func replaceWithAdapterModel(t *testing.T, directory string, disk *store.Disk, baseBytes int) {
	source, err := loadBackupSource(directory, BackupOptions{})
	requireNoError(t, err)
	state, err := integrity.ReplayBlocks(disk, &source.genesis.Membership.Manifest)
	requireNoError(t, err)
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "adapter", DType: safetensors.F32, Data: make([]byte, 4)},
		{Name: "base", DType: "I8", Shape: []int{baseBytes}, Data: bytes.Repeat([]byte{7}, baseBytes)},
	}})
	requireNoError(t, err)
	disk.DeleteBlob(artifact.GetBlobName(state.StudyState.Model))
	cache := artifact.NewCache(inlineHost{}, disk)
	manifest, err := model.InferManifest(file, model.InferOptions{})
	requireNoError(t, err)
	cache.Manifests = []*model.Manifest{manifest}
	file, err = manifest.Canonicalize(file)
	requireNoError(t, err)
	cache.Write(state.StudyState.Model, file, func() {})
}

func TestIncrementalBackupsShareTheKeptTensors(t *testing.T) {
	const baseBytes = 4 << 20
	directory, disk := createValidator(t)
	replaceWithAdapterModel(t, directory, disk, baseBytes)
	requireNoError(t, disk.Close())
	backupDirectory := t.TempDir()
	options := BackupOptions{Keyring: createKeyring(t)}
	var saved BackupContents
	for range 2 {
		var err error
		saved, err = WriteIncrementalBackup(t.Context(), directory, backupDirectory, 2, options)
		requireNoError(t, err)
		if sizeBytes := len(readFile(t, saved.Path)); sizeBytes >= baseBytes {
			t.Errorf("an archive has %d bytes, expected less than the %d kept ones", sizeBytes, baseBytes)
		}
	}
	copies := listPaths(backupDirectory, "segments", "kept-*")
	if len(copies) != 1 {
		t.Fatalf("the backups share the copies %q, expected 1", copies)
	}
	full, err := WriteBackup(t.Context(), directory, filepath.Join(t.TempDir(), "full.age"), options)
	requireNoError(t, err)
	for _, path := range []string{saved.Path, full.Path} {
		restored := t.TempDir()
		_, backupError := VerifyBackup(t.Context(), path, false)
		requireNoError(t, errors.Join(backupError, restoreBackup(path, restored)))
		_, err = VerifyData(t.Context(), restored, false)
		requireNoError(t, err)
	}

	flipLastBit(t, copies[0])
	_, err = VerifyBackup(t.Context(), saved.Path, false)
	requireError(t, err, "retained models or aggregates are missing")
	requireError(t, err, copies[0])
	contents, err := RestoreBackup(saved.Path, t.TempDir(), false)
	if err != nil || contents.MissingArtifactCount != 1 {
		t.Errorf("a restore lacks %d artifacts with error %v, expected 1", contents.MissingArtifactCount, err)
	}

	requireNoError(t, os.Remove(listPaths(directory, "data", "blobs", "kept-*")[0]))
	options.AllowsMissingArtifacts = true
	if contents, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, 2, options); err != nil ||
		contents.MissingArtifactCount != 1 {
		t.Errorf("a backup lacks %d artifacts with error %v, expected 1", contents.MissingArtifactCount, err)
	}
}

func TestIncrementalBackupsShareTheFirstModel(t *testing.T) {
	defer func(original int) { minSharedModelBytes = original }(minSharedModelBytes)
	minSharedModelBytes = 0
	directory := restoreValidator(t)
	backupDirectory := t.TempDir()
	saved, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, 2,
		BackupOptions{Keyring: createKeyring(t)})
	requireNoError(t, err)
	restored := t.TempDir()
	_, backupError := VerifyBackup(t.Context(), saved.Path, false)
	requireNoError(t, errors.Join(backupError, restoreBackup(saved.Path, restored)))
	const name = "first-model.safetensors"
	if !bytes.Equal(readFile(t, restored, name), readFile(t, directory, name)) {
		t.Error("the restored first model differs from the original")
	}

	flipLastBit(t, listPaths(backupDirectory, "segments", "kept-*")[0])
	_, err = VerifyBackup(t.Context(), saved.Path, false)
	requireError(t, err, initialModelFileName)
	restored = t.TempDir()
	requireError(t, restoreBackup(saved.Path, restored), "set initial_model_path = ''")
	configuration, err := config.Load(restored)
	requireNoError(t, err)
	configuration.InitialModelPath = ""
	requireNoError(t, os.Remove(filepath.Join(restored, config.FileName)))
	requireNoError(t, config.Write(restored, configuration))
	_, err = VerifyData(t.Context(), restored, false)
	requireNoError(t, err)
}

func TestIncrementalBackupReplacesDamagedSharedCopies(t *testing.T) {
	defer func(original int) { minSharedModelBytes = original }(minSharedModelBytes)
	minSharedModelBytes = 0
	directory, disk := createValidator(t)
	replaceWithAdapterModel(t, directory, disk, 1<<20)
	requireNoError(t, disk.Close())
	backupDirectory := t.TempDir()
	options := BackupOptions{Keyring: createKeyring(t)}
	writeBackup := func() string {
		saved, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, 3, options)
		requireNoError(t, err)
		return saved.Path
	}
	first := writeBackup()
	copies := listPaths(backupDirectory, "segments", "kept-*")
	if len(copies) != 2 {
		t.Fatalf("the shared copies are %q, expected the first model and the kept tensors", copies)
	}
	ciphertext := readFile(t, copies[0])
	writeBackup()
	if !bytes.Equal(readFile(t, copies[0]), ciphertext) {
		t.Error("a backup has replaced an intact copy")
	}
	for _, path := range copies {
		flipLastBit(t, path)
	}
	for _, path := range []string{writeBackup(), first} {
		_, err := VerifyBackup(t.Context(), path, false)
		requireNoError(t, err)
	}
}

func TestEachModelOfAMissingKeptBlobCountsAsMissing(t *testing.T) {
	stored := storedLedger{
		blobNames: []string{"first", "second", "third", "aggregate"},
		keptNames: map[string]string{"first": "base", "second": "base", "third": "other base"},
	}
	missing := stored.listMissingBlobs([]string{"first", "second", "third", "aggregate", "other base"})
	if expected := []string{"first", "second"}; !slices.Equal(missing, expected) {
		t.Errorf("the missing blobs are %q, expected %q", missing, expected)
	}
}

func TestConcurrentFirstBackupsShareOneDirectory(t *testing.T) {
	const backupCount = 4
	directory, disk := createValidator(t)
	replaceWithAdapterModel(t, directory, disk, 4<<20)
	requireNoError(t, disk.Close())
	backupDirectory := t.TempDir()
	options := BackupOptions{Keyring: createKeyring(t)}
	var group errgroup.Group
	for range backupCount {
		group.Go(func() error {
			saved, err := WriteIncrementalBackup(t.Context(), directory, backupDirectory, backupCount, options)
			if err == nil {
				_, err = VerifyBackup(t.Context(), saved.Path, false)
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
}

package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// captureFailure returns the Failure with which call panics, or nil.
func captureFailure(call func()) (failure *Failure) {
	defer func() {
		if value := recover(); value != nil {
			failure = value.(*Failure)
		}
	}()
	call()
	return nil
}

func makeRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

// findFileData returns the content of the largest file in directory whose name ends with suffix. Changes to it
// change the file.
func findFileData(t *testing.T, files *vfs.MemFS, directory, suffix string) (largest []byte) {
	t.Helper()
	directory = files.PathJoin(testDirectory, directory)
	names, _ := files.List(directory)
	for _, name := range names {
		if data, _ := files.UnsafeGetFileDataBuffer(files.PathJoin(directory, name)); strings.HasSuffix(name, suffix) &&
			len(data) > len(largest) {
			largest = data
		}
	}
	if largest == nil {
		t.Fatalf("none of %q ends with %q", names, suffix)
	}
	return largest
}

func TestOpenChecksLockAndVersion(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "data")
	for _, isExpected := range []bool{false, true} {
		disk, err := Open(directory)
		if err != nil {
			t.Fatal(err)
		}
		if _, isFound := disk.Get([]byte("key")); isFound != isExpected {
			t.Errorf("isFound = %v, expected %v", isFound, isExpected)
		}
		disk.Write(new(Batch).Set([]byte("key"), nil))
		if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("second Open: %v", err)
		}
		closeTestDisk(t, disk)
	}
	if err := os.WriteFile(filepath.Join(directory, "FORMAT"), []byte("7\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(directory); err == nil || !strings.Contains(err.Error(), `format version "7", expected "6"`) {
		t.Errorf("Open of a later format: %v", err)
	}
}

func TestCrashInsideWriteBlobKeepsOneVersion(t *testing.T) {
	files, random := vfs.NewCrashableMem(), mathrand.New(mathrand.NewPCG(1, 2))
	var isRecording atomic.Bool
	var crashes []*vfs.MemFS
	disk := openTestDisk(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for percent := 0; isRecording.Load() && strings.Contains(operation.Path, "blobs") &&
			percent <= 100; percent += 50 {
			crashes = append(crashes, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})))
	defer closeTestDisk(t, disk)
	previous, next := makeRandomBytes(50_000), makeRandomBytes(50_000)
	disk.WriteBlob("blob", previous)
	isRecording.Store(true)
	disk.WriteBlob("blob", next)
	isRecording.Store(false)
	if len(crashes) < 15 {
		t.Fatalf("recorded %d crashes, expected at least 15", len(crashes))
	}
	for index, crashed := range crashes {
		reopened := openTestDisk(t, crashed)
		if data, _ := reopened.ReadBlob("blob"); !bytes.Equal(data, previous) && !bytes.Equal(data, next) {
			t.Errorf("crash %d left %d bytes of neither version", index, len(data))
		}
		if names, _ := crashed.List(reopened.blobDirectory); len(names) != 1 {
			t.Errorf("crash %d left files %q", index, names)
		}
		closeTestDisk(t, reopened)
	}
}

// A process can be killed between the rename of a blob and the sync of its directory. Its successor reads that blob
// and acknowledges it as durable.
func TestBlobFoundAfterRestartSurvivesPowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	disk := openTestDisk(t, files)
	closeTestDisk(t, disk)
	temporaryPath := files.PathJoin(disk.blobDirectory, "renamed"+temporarySuffix)
	file, err := files.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	parts := [][]byte{computeBlobHeader("renamed", []byte("content")), []byte("content")}
	if err := errors.Join(writeAndSync(file, parts), file.Close(),
		files.Rename(temporaryPath, disk.getBlobPath("renamed"))); err != nil {
		t.Fatal(err)
	}
	restarted := openTestDisk(t, files)
	defer closeTestDisk(t, restarted)
	recovered := openTestDisk(t, files.CrashClone(vfs.CrashCloneCfg{}))
	defer closeTestDisk(t, recovered)
	for name, disk := range map[string]*Disk{"restart": restarted, "power loss": recovered} {
		if data, _ := disk.ReadBlob("renamed"); string(data) != "content" {
			t.Errorf("the blob is %q after the %s, expected \"content\"", data, name)
		}
	}
}

func TestFlippedBitDeletesBlob(t *testing.T) {
	files := vfs.NewMem()
	disk := openTestDisk(t, files)
	defer closeTestDisk(t, disk)
	for bit := range 8 * (BlobHeaderSize + 20) {
		disk.WriteBlob("shards/a", makeRandomBytes(20))
		findFileData(t, files, "blobs", blobSuffix)[bit/8] ^= 1 << (bit % 8)
		if _, isFound := disk.ReadBlob("shards/a"); isFound || len(disk.ListBlobs("shards")) != 0 {
			t.Fatalf("bit %d: isFound = %v, blobs = %q", bit, isFound, disk.ListBlobs("shards"))
		}
	}
}

func FuzzReadBlob(f *testing.F) {
	f.Add(append(computeBlobHeader("blob", []byte("data")), "data"...))
	f.Add(computeBlobHeader("other"))
	f.Add([]byte(blobMagic))
	disk := openTestDisk(f, vfs.NewMem())
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := disk.replaceFile(disk.getBlobPath("blob"), bytes.Clone(content)); err != nil {
			t.Fatal(err)
		}
		if data, isFound := disk.ReadBlob("blob"); isFound &&
			!bytes.Equal(append(computeBlobHeader("blob", data), data...), content) {
			t.Errorf("accepted %x as %x", content, data)
		}
	})
}

func writeNumberedRecords(disk *Disk, count, valueLength int) {
	for number := range uint64(count) {
		disk.WriteSynced(new(Batch).Set(NewKey("table", number), makeRandomBytes(valueLength)))
	}
}

func TestFlippedBitInTableIsFailure(t *testing.T) {
	files := vfs.NewMem()
	disk := openTestDisk(t, files)
	writeNumberedRecords(disk, 100, 1000)
	if err := disk.database.Flush(); err != nil {
		t.Fatal(err)
	}
	closeTestDisk(t, disk)
	findFileData(t, files, "records", ".sst")[50_000] ^= 1
	disk = openTestDisk(t, files)
	failure := captureFailure(func() { readRecords(disk, "a", "z") })
	if failure == nil || !strings.Contains(failure.Error(), "checksum mismatch") {
		t.Fatalf("Scan of a corrupt table: %v", failure)
	}
	if later := captureFailure(func() { disk.Get(NewKey("table", 0)) }); later != failure {
		t.Errorf("a later Get gave %v, expected the first failure", later)
	}
}

func TestFlippedBitInLogIsFailure(t *testing.T) {
	files := vfs.NewCrashableMem()
	disk := openTestDisk(t, files)
	defer closeTestDisk(t, disk)
	writeNumberedRecords(disk, 100, 1000)
	crashed := files.CrashClone(vfs.CrashCloneCfg{})
	findFileData(t, crashed, "records", ".log")[5000] ^= 1
	_, err := openDisk(crashed, testDirectory)
	if _, isFailure := errors.AsType[*Failure](err); !isFailure || !strings.Contains(err.Error(), "corrupt") {
		t.Fatalf("Open with a corrupt write-ahead log: %v", err)
	}
}

func TestFlippedBitAnywhereInLogGivesFailureOrEarlierState(t *testing.T) {
	const recordCount, valueLength = 100, 1000
	files := vfs.NewCrashableMem()
	disk := openTestDisk(t, files)
	defer closeTestDisk(t, disk)
	writeNumberedRecords(disk, recordCount, valueLength)
	expected, failureCount, rollbackCount := readRecords(disk, "a", "z"), 0, 0
	for offset := 0; offset < len(findFileData(t, files, "records", ".log")); offset += 1000 {
		crashed := files.CrashClone(vfs.CrashCloneCfg{})
		findFileData(t, crashed, "records", ".log")[offset] ^= 1
		reopened, err := openDisk(crashed, testDirectory)
		if err != nil {
			failureCount++
			continue
		}
		rollbackCount++
		actual := readRecords(reopened, "a", "z")
		end := string(NewKey("table", uint64(len(actual))))
		if !maps.Equal(actual, selectRecords(expected, func(key string) bool { return key < end })) {
			t.Errorf("offset %d: the %d records are no earlier state", offset, len(actual))
		}
		closeTestDisk(t, reopened)
	}
	t.Logf("%d flipped bits were reported and %d were not", failureCount, rollbackCount)
}

// A power loss during the last write may leave any one of its sectors, or all from some sector on, unwritten.
func TestTornLastWriteNeverBlocksOpen(t *testing.T) {
	t.Parallel()
	const sectorSize = 512
	files := vfs.NewCrashableMem()
	disk := openTestDisk(t, files)
	t.Cleanup(func() { closeTestDisk(t, disk) })
	writeNumberedRecords(disk, 20, 1000)
	expected, confirmedLength := readRecords(disk, "a", "z"), len(findFileData(t, files, "records", ".log"))
	disk.WriteSynced(new(Batch).Set([]byte("torn"), makeRandomBytes(70_000)))
	for offset := confirmedLength; offset < confirmedLength+70_000; offset += 5 * sectorSize {
		for _, lostLength := range []int{sectorSize, 1 << 20} {
			t.Run(fmt.Sprintf("offset=%d,lostLength=%d", offset, lostLength), func(t *testing.T) {
				t.Parallel() // Pebble searches a torn chunk for a flipped bit, which takes about a second.
				crashed := files.CrashClone(vfs.CrashCloneCfg{})
				tail := findFileData(t, crashed, "records", ".log")[offset:]
				clear(tail[:min(lostLength, len(tail))])
				reopened := openTestDisk(t, crashed)
				if actual := readRecords(reopened, "a", "z"); !maps.Equal(actual, expected) {
					t.Errorf("%d records, expected %d", len(actual), len(expected))
				}
				closeTestDisk(t, reopened)
			})
		}
	}
}

// Each case fills the disk for one type of file. All writers must get the Failure, and nothing confirmed is lost.
func TestFullDiskIsFailure(t *testing.T) {
	t.Parallel()
	for _, fileType := range []string{".log", ".sst", "MANIFEST", temporarySuffix} {
		t.Run(fileType, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			var isFull atomic.Bool
			disk := openTestDisk(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
				if isFull.Load() && isWrite && strings.Contains(operation.Path, fileType) {
					return syscall.ENOSPC
				}
				return nil
			})))
			var confirmedCounts [3]uint64
			var writers sync.WaitGroup
			for index := range confirmedCounts {
				writers.Go(func() {
					failure := captureFailure(func() {
						for count := &confirmedCounts[index]; *count < 2000; *count++ {
							isFull.CompareAndSwap(false, *count == 3)
							disk.WriteBlob("blob", []byte("content"))
							disk.WriteSynced(new(Batch).Set(NewKey("table", uint64(index), *count),
								makeRandomBytes(20_000)))
						}
					})
					if failure == nil || !errors.Is(failure, syscall.ENOSPC) {
						t.Errorf("writer %d ended with %v, expected ENOSPC", index, failure)
					}
				})
			}
			writers.Wait()
			if err := disk.Close(); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("Close: %v, expected ENOSPC", err)
			}
			reopened := openTestDisk(t, files.CrashClone(vfs.CrashCloneCfg{}))
			defer closeTestDisk(t, reopened)
			for index, count := range confirmedCounts {
				for number := range count {
					if _, isFound := reopened.Get(NewKey("table", uint64(index), number)); !isFound {
						t.Fatalf("confirmed record %d of writer %d is lost", number, index)
					}
				}
			}
			isFull.Store(false)
		})
	}
}

func TestLargeBlobSurvivesDirectWrites(t *testing.T) {
	disk, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer closeTestDisk(t, disk)
	for _, length := range []int{2<<20 - BlobHeaderSize, 5<<20 + 123} {
		expected := makeRandomBytes(length)
		disk.WriteBlob("large", expected[:1001], nil, expected[1001:])
		if actual, _ := disk.ReadBlob("large"); !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes that differ from the %d written", len(actual), length)
		}
	}
}

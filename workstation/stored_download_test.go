package workstation

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

const storedName = "get the model"

// newStoredDownload returns a store, and its file with the first two of three ranges of content.
func newStoredDownload(t testing.TB, content []byte) (store *downloadStore, file []byte) {
	key := &Key{private: identity.NewKeyFromSeed([32]byte{1})}
	store = newDownloadStore(Config{Key: key, DownloadDirectory: t.TempDir()})
	partial := newPartialArtifact(wire.HashBytes(content), len(content), validator{})
	partial.startedAt = time.Now().Add(-minStoredDownloadTime)
	for _, end := range []int{len(content) / 3, 2 * len(content) / 3} {
		partial.content = append(partial.content, content[len(partial.content):end]...)
		store.savePartial(storedName, partial)
	}
	file, err := os.ReadFile(store.getPath(storedName))
	if err != nil || bytes.Contains(file, content[:len(content)/3]) {
		t.Fatalf("the file has error %v or the plaintext, expected the encrypted ranges", err)
	}
	return store, file
}

func TestDamagedStoredDownloadContinuesFromItsIntactRecords(t *testing.T) {
	content := []byte("first range,second rangethird range.")
	store, file := newStoredDownload(t, content)
	for index := range file {
		changed := slices.Clone(file)
		changed[index]++
		for _, damaged := range [][]byte{changed, file[:index]} {
			partial := store.decodePartial(bytes.NewReader(damaged))
			if partial == nil {
				continue
			}
			if len(partial.content) > len(content)/3 || !bytes.HasPrefix(content, partial.content) {
				t.Fatalf("damage at byte %d gives %q, expected the first range at most", index, partial.content)
			}
			if err := os.WriteFile(store.getPath(storedName), damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			partial.content = append(partial.content, content[len(partial.content):]...)
			store.savePartial(storedName, partial)
			store.loadedNames.Clear()
			if actual := store.loadPartial(storedName).content; !bytes.Equal(actual, content) {
				t.Fatalf("the continued file has %q, expected %q", actual, content)
			}
		}
	}
}

func FuzzDecodeStoredDownload(f *testing.F) {
	content := []byte("first range,second rangethird range.")
	store, file := newStoredDownload(f, content)
	f.Add(uint8(0), []byte{0, 0, 0, 1, 0})
	f.Add(uint8(len(file)), []byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, intactBytes uint8, tail []byte) {
		damaged := slices.Concat(file[:min(int(intactBytes), len(file))], tail)
		if partial := store.decodePartial(bytes.NewReader(damaged)); partial != nil &&
			!bytes.HasPrefix(content, partial.content) {
			t.Errorf("content=%q, expected a prefix of %q", partial.content, content)
		}
	})
}

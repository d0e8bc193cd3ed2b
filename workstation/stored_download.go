package workstation

// A stored download is a sequence of records, each with a length of four bytes and an AES-GCM ciphertext. The first has
// the digest and the size, and the others have the content in order. Nothing is synced, because a reader keeps the
// intact records and downloads the rest.

import (
	"bufio"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
)

const (
	storedDownloadKeyLabel = "stored-download"
	// minStoredDownloadTime keeps a download that is quickly repeated off the disk.
	minStoredDownloadTime = time.Second
	maxStoredRecordBytes  = 1 << 20
	storedHeaderBytes     = len(wire.Digest{}) + 8
)

// downloadStore has one file for each name of an operation.
type downloadStore struct {
	directory string
	cipher    cipher.AEAD
	logger    *slog.Logger
	// loadedNames holds the names whose file this process has read.
	loadedNames sync.Map
}

func newDownloadStore(config Config) *downloadStore {
	if config.DownloadDirectory == "" {
		return nil
	}
	key := config.Key.DeriveSecret(storedDownloadKeyLabel)
	block, _ := aes.NewCipher(key[:]) // The length is valid.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &downloadStore{directory: config.DownloadDirectory, cipher: aead, logger: logger}
}

func (store *downloadStore) getPath(name string) string {
	return filepath.Join(store.directory, strings.ReplaceAll(strings.TrimPrefix(name, "get the "), " ", "-"))
}

// loadPartial returns what an earlier process has stored, or nil. Only the first call for name reads the file.
func (store *downloadStore) loadPartial(name string) *partialArtifact {
	if store == nil {
		return nil
	}
	if _, isLoaded := store.loadedNames.LoadOrStore(name, true); isLoaded {
		return nil
	}
	file, err := os.Open(store.getPath(name))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	return store.decodePartial(bufio.NewReader(file))
}

// decodePartial returns nil unless the first record is intact.
func (store *downloadStore) decodePartial(reader io.Reader) *partialArtifact {
	header, fileBytes := store.readRecord(reader, nil)
	if len(header) != storedHeaderBytes {
		return nil
	}
	digest := wire.Digest(header)
	partial := newPartialArtifact(digest, int(binary.BigEndian.Uint64(header[len(digest):])), validator{})
	for {
		partial.fileBytes += int64(fileBytes)
		var content []byte
		content, fileBytes = store.readRecord(reader, partial.encodePosition())
		if len(content) == 0 || len(content) > cap(partial.content)-partial.storedBytes {
			return partial
		}
		partial.content = append(partial.content, content...)
		partial.storedBytes = len(partial.content)
	}
}

// readRecord returns nil for a damaged record.
func (store *downloadStore) readRecord(reader io.Reader, position []byte) (content []byte, fileBytes int) {
	var length uint32
	err := binary.Read(reader, binary.BigEndian, &length)
	if err != nil || int64(length) > int64(maxStoredRecordBytes+store.cipher.Overhead()) {
		return nil, 0
	}
	sealed := make([]byte, length)
	if _, err := io.ReadFull(reader, sealed); err != nil {
		return nil, 0
	}
	content, _ = store.cipher.Open(nil, nil, sealed, position)
	return content, binary.Size(length) + len(sealed)
}

// encodePosition returns the additional data of the next record of content.
func (partial *partialArtifact) encodePosition() []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(partial.digest[:]), uint64(partial.storedBytes))
}

// savePartial appends what partial has gained, once it has taken minStoredDownloadTime. A failure is only logged.
func (store *downloadStore) savePartial(name string, partial *partialArtifact) {
	if store == nil || partial.hasStorageFailed ||
		partial.fileBytes == 0 && time.Since(partial.startedAt) < minStoredDownloadTime {
		return
	}
	if err := store.appendRecords(store.getPath(name), partial); err != nil {
		store.logger.Warn("cannot store the download, so a restart would repeat it", "error", err)
		partial.hasStorageFailed = true
		store.removePartial(name) // It may have filled the disk, which the round's record needs.
	}
}

func (store *downloadStore) appendRecords(path string, partial *partialArtifact) error {
	if err := durable.CreateDirectory(store.directory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = file.Truncate(partial.fileBytes)
	writeRecord := func(content, position []byte) {
		record := binary.BigEndian.AppendUint32(nil, uint32(len(content)+store.cipher.Overhead()))
		record = store.cipher.Seal(record, nil, content, position)
		if err == nil {
			_, err = file.WriteAt(record, partial.fileBytes)
			partial.fileBytes += int64(len(record))
		}
	}
	if partial.fileBytes == 0 {
		writeRecord(binary.BigEndian.AppendUint64(slices.Clone(partial.digest[:]), uint64(cap(partial.content))), nil)
	}
	for content := range slices.Chunk(partial.content[partial.storedBytes:], maxStoredRecordBytes) {
		writeRecord(content, partial.encodePosition())
		partial.storedBytes += len(content)
	}
	return errors.Join(err, file.Close())
}

func (store *downloadStore) removePartial(name string) {
	if store == nil {
		return
	}
	if err := os.Remove(store.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		store.logger.Warn("cannot remove the stored download", "error", err)
	}
}

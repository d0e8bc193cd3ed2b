package agent

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"filippo.io/age"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// The file exists from the masking of an update until no repetition can need it. It is an age file with one line of
// JSON and the trained file. Format 5 stored those in plaintext, after their SHA-256.

const (
	heldUpdateKeyLabel   = "held-update"
	heldUpdateStanzaType = "fedledger-held-update"
)

func (directory Directory) getHeldUpdatePath() string { return directory.joinPath("held-update") }

// heldUpdateKey is an age.Recipient and an age.Identity. It derives from the workstation's key, so whatever encrypts
// that one also protects the file.
type heldUpdateKey [32]byte

func (key heldUpdateKey) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // The length is valid.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// Wrap implements age.Recipient.
func (key heldUpdateKey) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	return []*age.Stanza{{Type: heldUpdateStanzaType, Body: key.newCipher().Seal(nil, nil, fileKey, nil)}}, nil
}

// Unwrap implements age.Identity.
func (key heldUpdateKey) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if len(stanzas) != 1 || stanzas[0].Type != heldUpdateStanzaType {
		return nil, age.ErrIncorrectIdentity
	}
	return key.newCipher().Open(nil, nil, stanzas[0].Body, nil)
}

// createFile fails if path exists.
func (held *heldUpdate) createFile(path string, key heldUpdateKey) error {
	return durable.CreateFile(path, 0o600, func(file io.Writer) error {
		writer, err := age.Encrypt(file, key)
		if err != nil {
			return err
		}
		_, headerErr := writer.Write(append(canonical.EncodeJSON(held), '\n'))
		_, err = writer.Write(held.trained)
		return errors.Join(headerErr, err, writer.Close())
	})
}

// saveHeldUpdate only logs an error, because the update is lost only if the agent also stops before a repetition.
func (agent *agent) saveHeldUpdate(held *heldUpdate) {
	path := agent.Directory.getHeldUpdatePath()
	// The previous file stays until the new one is whole, because it may hold the same update.
	err := held.createFile(path+".next", agent.heldKey)
	if err == nil {
		err = durable.RenameFile(path+".next", path)
	}
	if err != nil {
		agent.logger.Warn("cannot store the update for a repetition", "round", held.Round, "error", err)
		agent.removeHeldUpdate() // An older file would not know of this round's credit.
	}
}

// removeHeldUpdate only logs an error, because the next start finds that the file is outdated.
func (agent *agent) removeHeldUpdate() {
	if err := agent.Directory.removeHeldUpdate(); err != nil {
		agent.logger.Warn("cannot remove the stored update", "error", err)
	}
}

func (directory Directory) removeHeldUpdate() error {
	path := directory.getHeldUpdatePath()
	durable.RemovePartialFiles(string(directory), filepath.Base(path)+"*")
	return errors.Join(removeIfPresent(path), removeIfPresent(path+".next"),
		removeIfPresent(directory.getHeldCheckInPath()))
}

func removeIfPresent(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.RemoveFile(path)
}

// removeUnservedUpdates erases what earlier processes have left of the updates of all studies but served. It keeps the
// encrypted ones that a later process may submit, as after an agent that has only answered a query.
func (directory Directory) removeUnservedUpdates(served []Options, key heldUpdateKey, logger *slog.Logger) error {
	names, err := directory.ListStudies()
	for _, name := range append(names, "") {
		study := directory.GetStudyDirectory(name)
		if slices.ContainsFunc(served, func(other Options) bool {
			return directory.GetStudyDirectory(other.Study) == study
		}) {
			continue
		}
		unserved := &agent{Options: Options{Directory: study}, heldKey: key, logger: logger}
		unserved.loadHeldUpdate()
		state, _ := study.LoadStudyState() // An unreadable state keeps the files.
		if state == stateEnded {
			err = errors.Join(err, study.removeAdvanceResult())
		}
		_, resultErr := os.Stat(study.getAdvanceResultPath())
		isCheckInNeeded := resultErr == nil && unserved.stored == nil
		if state == stateEnded || !unserved.mayNeedStoredUpdate() && !isCheckInNeeded {
			err = errors.Join(err, study.removeHeldUpdate())
		}
		if exchangeErr := study.removeExchangeFiles(); !errors.Is(exchangeErr, fs.ErrNotExist) {
			err = errors.Join(err, exchangeErr)
		}
	}
	return err
}

// mayNeedStoredUpdate is false if the record of the stored update's round shows that no repetition follows.
func (agent *agent) mayNeedStoredUpdate() bool {
	if agent.stored == nil {
		return false
	}
	record, err := agent.Directory.loadRecord(agent.stored.Round, nil)
	return err != nil || record.Result == nil || record.Result.IsRepeated ||
		agent.stored.WasRepeated && record.Result.IsAborted()
}

// loadHeldUpdate sets agent.stored, and encrypts a file of format 5.
func (agent *agent) loadHeldUpdate() {
	agent.stored = nil
	path := agent.Directory.getHeldUpdatePath()
	durable.RemovePartialFiles(string(agent.Directory), filepath.Base(path)+"*")
	// No update was submitted before its file had its final name, unless the write was too slow.
	err := removeIfPresent(path + ".next")
	content, readErr := os.ReadFile(path)
	if err == nil && errors.Is(readErr, fs.ErrNotExist) {
		return
	}
	isPlaintext := false
	if err = errors.Join(err, readErr); err == nil {
		agent.stored, isPlaintext, err = decodeHeldUpdate(content, agent.heldKey)
	}
	if err != nil {
		agent.logger.Warn("cannot load the stored update for a repetition", "path", path, "error", err)
		agent.removeHeldUpdate()
	} else if isPlaintext {
		agent.saveHeldUpdate(agent.stored)
	}
}

func decodeHeldUpdate(content []byte, key heldUpdateKey) (held *heldUpdate, isPlaintext bool, err error) {
	digestSize := len(wire.Digest{})
	reader, err := age.Decrypt(bytes.NewReader(content), key)
	switch {
	case err == nil:
		content, err = io.ReadAll(reader)
	case len(content) >= digestSize && wire.Digest(content) == wire.HashBytes(content[digestSize:]):
		content, isPlaintext, err = content[digestSize:], true, nil
	}
	if err != nil {
		return nil, false, fmt.Errorf("the file is damaged or has another key: %w", err)
	}
	header, trained, _ := bytes.Cut(content, []byte("\n"))
	held = &heldUpdate{trained: trained}
	if err := json.Unmarshal(header, held); err != nil {
		return nil, false, err
	}
	return held, isPlaintext, nil
}

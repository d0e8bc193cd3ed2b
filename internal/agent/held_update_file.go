package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// The file exists only from a stop of the agent to its next start. It has the SHA-256 of the rest, one line of JSON
// and the trained file. Writing it at each credit would also cover a crash, but put every unmasked update on the disk.

func (directory Directory) getHeldUpdatePath() string { return directory.joinPath("held-update") }

// saveHeldUpdate only logs an error, because the trainer gets a new task if the file is missing.
func (agent *agent) saveHeldUpdate() {
	if agent.held == nil {
		return
	}
	digestSize := len(wire.Digest{})
	header := append(canonical.EncodeJSON(agent.held), '\n')
	content := slices.Concat(make([]byte, digestSize), header, agent.held.trained)
	digest := wire.HashBytes(content[digestSize:])
	copy(content, digest[:])
	if err := durable.ReplaceFile(agent.Directory.getHeldUpdatePath(), content, 0o600); err != nil {
		agent.logger.Warn("cannot store the credited update for a repetition", "round", agent.held.Round, "error", err)
	}
}

// loadHeldUpdate removes the file that it reads, so no later start submits that update a second time.
func (agent *agent) loadHeldUpdate() {
	agent.held = nil
	path := agent.Directory.getHeldUpdatePath()
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err = errors.Join(err, durable.RemoveFile(path)); err == nil {
		agent.held, err = decodeHeldUpdate(content)
	}
	if err != nil {
		agent.logger.Warn("cannot load the credited update for a repetition", "path", path, "error", err)
	}
}

func decodeHeldUpdate(content []byte) (*heldUpdate, error) {
	digestSize := len(wire.Digest{})
	if len(content) < digestSize || wire.Digest(content) != wire.HashBytes(content[digestSize:]) {
		return nil, errors.New("the content does not match its digest")
	}
	header, trained, _ := bytes.Cut(content[digestSize:], []byte("\n"))
	held := &heldUpdate{trained: trained}
	if err := json.Unmarshal(header, held); err != nil {
		return nil, err
	}
	return held, nil
}

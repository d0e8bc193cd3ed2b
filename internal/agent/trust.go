package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

func (directory Directory) getTrustPath() string    { return directory.joinPath("trust.json") }
func (directory Directory) getConflictPath() string { return directory.joinPath("conflict.json") }

// newClient starts from the saved trust. If that is absent, as in format version 1, or damaged, the last intact receipt
// has the epochs.
func (directory Directory) newClient(configuration workstation.Config) (*workstation.Client, error) {
	trust, err := os.ReadFile(directory.getTrustPath())
	if err == nil {
		withTrust := configuration
		withTrust.Trust = trust
		client, err := workstation.NewClient(withTrust)
		if !errors.Is(err, workstation.ErrDamagedTrust) {
			return client, err
		}
		configuration.Logger.Warn("the file is damaged; continuing from the last receipt",
			"path", directory.getTrustPath(), "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	rounds, err := directory.listRecordRounds()
	if err != nil {
		return nil, err
	}
	for _, round := range slices.Backward(rounds) {
		record, err := directory.LoadRecord(round)
		if err != nil {
			return nil, err
		}
		if record.Receipt == nil {
			continue
		}
		withReceipt := configuration
		withReceipt.LastReceipt = record.Receipt
		client, err := workstation.NewClient(withReceipt)
		if !errors.Is(err, workstation.ErrDamagedTrust) {
			return client, err
		}
	}
	return workstation.NewClient(configuration)
}

// InstallFirstTrust stores trust, which may be empty, unless an agent has used the directory. Its first start then
// knows the hospital's standby, also while the validator is down.
func (directory Directory) InstallFirstTrust(trust []byte) error {
	if _, err := os.Stat(directory.getRoundsPath()); len(trust) == 0 || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.ReplaceFile(directory.getTrustPath(), trust, 0o600)
}

// readLatestTrust returns the most recently saved trust of any study but ownStudy, or nil. The agent of an unreadable
// one reports that.
func (directory Directory) readLatestTrust(ownStudy string) (trust []byte) {
	var latest time.Time
	names, _ := directory.ListStudies()
	for _, name := range append(names, "") {
		path := directory.GetStudyDirectory(name).getTrustPath()
		if information, err := os.Stat(path); err == nil && name != ownStudy && information.ModTime().After(latest) {
			latest = information.ModTime()
			trust, _ = os.ReadFile(path)
		}
	}
	return trust
}

// restoreCredit gives client the latest stored receipt, if there is one.
func (directory Directory) restoreCredit(client *workstation.Client) error {
	rounds, err := directory.listRecordRounds()
	for _, round := range slices.Backward(rounds) {
		if record, err := directory.loadRecord(round, nil); err == nil && record.Receipt != nil {
			return client.RestoreCredit(record.Receipt)
		}
	}
	return err
}

// saveTrust writes only for the agent that holds the directory's lock, so that a command beside it cannot replace a
// later state with its own.
func (options Options) saveTrust(trust []byte) error {
	if !options.isDirectoryOwner {
		return nil
	}
	if options.onTrustSaved != nil {
		defer options.onTrustSaved()
	}
	return durable.ReplaceFile(options.Directory.getTrustPath(), trust, 0o600)
}

// shareGateways tells the agents of the other studies what this one has verified. A gateway may fail before it has told
// them itself.
func (agent *agent) shareGateways(agents []*agent) {
	for _, other := range agents {
		if err := other.client.AdoptGateways(agent.client); err != nil {
			other.logger.Warn("cannot adopt the validators of another study", "source", agent.Study, "error", err)
		}
	}
}

// saveConflict stores the evidence in err, if it has any, and returns err.
func (directory Directory) saveConflict(err error) error {
	conflict, isConflict := errors.AsType[*workstation.ConflictError](err)
	if !isConflict {
		return err
	}
	saveErr := durable.ReplaceFile(directory.getConflictPath(), append(conflict.Evidence, '\n'), 0o600)
	if saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w; give %s and %s to the hospital's operator",
		err, directory.getConflictPath(), directory.getRoundsPath())
}

package operator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const keyScanFileName = "logged-keys.cache"

// keyScan is the progress of a search of the log for the keys of a hospital's workstations. The zero value starts at
// the first entry.
type keyScan struct {
	Keys []identity.PublicKey
	// Opening is the last round_open entry that was read, at OpeningIndex. Its snapshot digest identifies the history.
	Opening      string
	OpeningIndex int64
	// IsUpgraded reports an upgrade to replacedKeysProtocol before Opening.
	IsUpgraded bool
}

// loadKeyScan returns the zero value if the file at path is absent or damaged.
func loadKeyScan(path string) keyScan {
	content, err := os.ReadFile(path)
	length := len(content) - len(wire.Digest{})
	if err != nil || length < 0 || wire.HashBytes(content[:length]) != wire.Digest(content[length:]) {
		return keyScan{}
	}
	scan, err := wire.Decode[keyScan](content[:length])
	if err != nil {
		return keyScan{}
	}
	return *scan
}

// saveProgress ignores a failure, which costs only the time of another search.
func (scan *keyScan) saveProgress(path string) {
	content := wire.Encode(scan)
	checksum := wire.HashBytes(content)
	_ = durable.ReplaceFile(path, slices.Concat(content, checksum[:]), 0o600)
}

// scanLoggedKeys returns the keys of the names in recordsByName, from the prefix of the log that
// overview.ReplacedKeys does not cover. The log can be long, so it continues the previous search, also a failed one.
// A member's gateway verifies the entries that it relays.
func (client *Client) scanLoggedKeys(
	ctx context.Context, overview *governance.Overview, recordsByName map[string]membership.Workstation,
) ([]identity.PublicKey, error) {
	path := filepath.Join(client.Directory, keyScanFileName)
	scan, err := client.resumeKeyScan(ctx, path, overview)
	if err != nil {
		return nil, err
	}
	defer scan.saveProgress(path)
	// The scan takes keys only at an opening, because a restore can lose the entries after the saved one.
	keys := slices.Clone(scan.Keys)
	isUpgraded := scan.IsUpgraded
	for index := scan.OpeningIndex; ; {
		entries, err := client.fetchEntries(ctx, index, protocol.MaxEntriesPerResponse, overview.Epoch)
		if err != nil {
			return nil, err
		}
		for _, line := range entries {
			if entry := parseEntryOfType[auditlog.Workstation](line, auditlog.TypeWorkstation); entry != nil {
				if _, isOwn := recordsByName[entry.Workstation]; isOwn && !slices.Contains(keys, entry.Key) {
					keys = append(keys, entry.Key)
				}
			}
			if entry := parseEntryOfType[auditlog.Upgrade](line, auditlog.TypeUpgrade); entry != nil {
				isUpgraded = entry.Protocol >= replacedKeysProtocol
			}
			// The changes of the round that an upgrade ends follow its entry, and precede the next opening.
			if round, isOpening := auditlog.ParseOpenedRound(line); isOpening {
				scan.Keys = keys
				scan.Opening, scan.OpeningIndex, scan.IsUpgraded = string(line), index, isUpgraded
				if isUpgraded && !overview.ReplacedKeys.IsTruncated || round >= overview.Round {
					return scan.Keys, nil
				}
			}
			index++
		}
	}
}

// resumeKeyScan returns the scan at path if the validator's log has its opening, in a round up to that of overview.
// Otherwise it returns the zero value.
func (client *Client) resumeKeyScan(ctx context.Context, path string, overview *governance.Overview) (keyScan, error) {
	scan := loadKeyScan(path)
	round, isOpening := auditlog.ParseOpenedRound([]byte(scan.Opening))
	if !isOpening || round > overview.Round {
		return keyScan{}, nil
	}
	// A request for an entry beyond the log would wait for it.
	isLogged, err := client.hasEntry(ctx, scan.OpeningIndex, overview.Epoch)
	if err != nil || !isLogged {
		return keyScan{}, err
	}
	entries, err := client.fetchEntries(ctx, scan.OpeningIndex, 1, overview.Epoch)
	if err != nil || string(entries[0]) != scan.Opening {
		return keyScan{}, err
	}
	return scan, nil
}

// hasEntry reports whether the log extends to index. A light gateway's status has no size, so it relays a checkpoint.
func (client *Client) hasEntry(ctx context.Context, index int64, epoch uint64) (bool, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	if !status.IsLightGateway {
		return index < status.LogSize, nil
	}
	request := protocol.Request{Operation: protocol.GetCheckpoint, KnownSize: index + 1, KnownEpoch: epoch}
	response, err := client.sendRequest(ctx, request, nil)
	if err != nil {
		return false, err
	}
	head, err := auditlog.ParseHead(response.Checkpoint)
	return index < head.Size, err
}

// fetchEntries returns 1 to maxCount entries.
func (client *Client) fetchEntries(ctx context.Context, start, maxCount int64, epoch uint64) ([][]byte, error) {
	request := protocol.Request{Operation: protocol.GetEntries, Start: start, End: start + maxCount, KnownEpoch: epoch}
	response, err := client.sendRequest(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	if len(response.Entries) == 0 {
		return nil, fmt.Errorf("the response has no entry at index %d", start)
	}
	return response.Entries, nil
}

package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
)

// formerKeysFileName lists, in a hospital's directory, the workstation keys that its enrollments have replaced. The
// ledger's state holds only the latest key of each name.
const formerKeysFileName = "former-keys.json"

// PrepareEnrollment precedes the submission of enrollments. It refuses a key that the hospital has revoked or replaced,
// unless that is in restoredKeys, and records the keys that enrollments replace.
func (client *Client) PrepareEnrollment(
	ctx context.Context, enrollments []governance.Enrollment, restoredKeys []identity.PublicKey,
) error {
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return err
	}
	genesis, _, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return err
	}
	path := filepath.Join(client.Directory, formerKeysFileName)
	recordedKeys, err := loadFormerKeys(path)
	if err != nil {
		return err
	}
	isFormer := map[identity.PublicKey]bool{}
	for _, key := range recordedKeys {
		isFormer[key] = true
	}
	keysByName := map[string]identity.PublicKey{}
	for _, workstation := range overview.Workstations {
		keysByName[workstation.Name] = workstation.Key
		isFormer[workstation.Key] = true
	}
	for _, founder := range genesis.Membership.Workstations {
		if _, isOwn := keysByName[founder.Name]; isOwn {
			isFormer[founder.Key] = true
		}
	}
	for _, workstation := range overview.Workstations {
		if !workstation.IsRevoked {
			delete(isFormer, workstation.Key)
		}
	}
	var refusals []error
	var replacedKeys []identity.PublicKey
	for _, enrollment := range enrollments {
		if isFormer[enrollment.Key] && !slices.Contains(restoredKeys, enrollment.Key) {
			refusals = append(refusals, fmt.Errorf("workstation %q has the revoked or replaced key %s; omit it or "+
				"give it a new key, or pass that key to --restore-key if nobody else can hold it",
				enrollment.Name, enrollment.Key.FormatWithChecksum()))
		}
		if key, isKnown := keysByName[enrollment.Name]; isKnown && key != enrollment.Key {
			replacedKeys = append(replacedKeys, key)
		}
	}
	if len(refusals) > 0 || len(replacedKeys) == 0 {
		return errors.Join(refusals...)
	}
	return saveFormerKeys(path, append(recordedKeys, replacedKeys...))
}

func loadFormerKeys(path string) (keys []identity.PublicKey, err error) {
	content, err := textfile.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &keys)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

func saveFormerKeys(path string, keys []identity.PublicKey) error {
	slices.SortFunc(keys, func(left, right identity.PublicKey) int { return bytes.Compare(left[:], right[:]) })
	content, err := json.MarshalIndent(slices.Compact(keys), "", " ")
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, append(content, '\n'), 0o644)
}

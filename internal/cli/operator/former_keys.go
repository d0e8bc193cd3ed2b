package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// replacedKeysProtocol is the first version whose state has governance.ReplacedKeys.
const replacedKeysProtocol = 4

// PrepareEnrollment returns one action for each governance.MaxWorkstationsPerAction of enrollments. It refuses a key
// that the hospital has revoked or replaced, unless that is in restoredKeys.
func (client *Client) PrepareEnrollment(
	ctx context.Context, enrollments []governance.Enrollment, restoredKeys []identity.PublicKey,
) (actions []governance.Action, err error) {
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	recordsByName := map[string]membership.Workstation{}
	isAccepted := map[identity.PublicKey]bool{}
	for _, workstation := range overview.Workstations {
		recordsByName[workstation.Name] = workstation
		isAccepted[workstation.Key] = isAccepted[workstation.Key] || !workstation.IsRevoked
	}
	for _, key := range restoredKeys {
		isAccepted[key] = true
	}
	candidates := slices.DeleteFunc(slices.Clone(enrollments), func(enrollment governance.Enrollment) bool {
		return isAccepted[enrollment.Key]
	})
	if err := client.refuseFormerKeys(ctx, overview, recordsByName, candidates); err != nil {
		return nil, err
	}
	for part := range slices.Chunk(enrollments, governance.MaxWorkstationsPerAction) {
		// Unchanged rows would use up a member's quota, and undo a concurrent revocation.
		changed := slices.DeleteFunc(slices.Clone(part), func(enrollment governance.Enrollment) bool {
			record := recordsByName[enrollment.Name]
			return record == enrollment.GetWorkstation(record.Hospital)
		})
		if len(changed) == 0 {
			changed = part[:1] // Only an outcome tells from which round the rows apply.
		}
		action := governance.Action{Enroll: changed, RequiresActive: make([]byte, len(changed))}
		for index, enrollment := range changed {
			if isAccepted[enrollment.Key] && !slices.Contains(restoredKeys, enrollment.Key) {
				action.RequiresActive[index] = 1
			}
		}
		if !slices.Contains(action.RequiresActive, 1) {
			action.RequiresActive = nil
		}
		actions = append(actions, action)
	}
	return actions, nil
}

// refuseFormerKeys returns an error for each of candidates whose key the hospital has enrolled before.
func (client *Client) refuseFormerKeys(
	ctx context.Context, overview *governance.Overview, recordsByName map[string]membership.Workstation,
	candidates []governance.Enrollment,
) error {
	genesis, _, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return err
	}
	isFormer := map[identity.PublicKey]bool{}
	for _, workstation := range slices.Concat(genesis.Membership.Workstations, overview.Workstations) {
		if _, isOwn := recordsByName[workstation.Name]; isOwn {
			isFormer[workstation.Key] = true
		}
	}
	hasUnknownKey := false
	for _, candidate := range candidates {
		isFormer[candidate.Key] = isFormer[candidate.Key] || overview.ReplacedKeys.ContainsKey(candidate.Key)
		hasUnknownKey = hasUnknownKey || !isFormer[candidate.Key]
	}
	if hasUnknownKey && (genesis.Version < replacedKeysProtocol || overview.ReplacedKeys.IsTruncated) {
		keys, err := client.scanLoggedKeys(ctx, overview, recordsByName)
		if err != nil {
			return fmt.Errorf("search the log for replaced keys, which the next attempt continues and which "+
				"--restore-key skips for its key: %w", err)
		}
		for _, key := range keys {
			isFormer[key] = true
		}
	}
	var refusals []error
	for _, candidate := range candidates {
		if isFormer[candidate.Key] {
			refusals = append(refusals, fmt.Errorf("workstation %q has the revoked or replaced key %s; omit it or "+
				"give it a new key, or pass that key to --restore-key if nobody else can hold it",
				candidate.Name, candidate.Key.FormatWithChecksum()))
		}
	}
	return errors.Join(refusals...)
}

// parseEntryOfType returns nil for an entry of another type, and decodes almost none of those.
func parseEntryOfType[T any](line []byte, entryType string) *T {
	if !bytes.Contains(line, []byte(`"type":"`+entryType+`"`)) {
		return nil
	}
	entry, _ := auditlog.ParseEntry[T](line, entryType) // A certified entry fails only by its type.
	return entry
}

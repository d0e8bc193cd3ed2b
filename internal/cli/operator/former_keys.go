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
	"tavora.example/fedledger/internal/protocol"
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
	addKey := func(name string, key identity.PublicKey) {
		if _, isOwn := recordsByName[name]; isOwn {
			isFormer[key] = true
		}
	}
	for _, workstation := range slices.Concat(genesis.Membership.Workstations, overview.Workstations) {
		addKey(workstation.Name, workstation.Key)
	}
	replacesKey := false
	for _, candidate := range candidates {
		isFormer[candidate.Key] = isFormer[candidate.Key] || overview.ReplacedKeys.ContainsKey(candidate.Key)
		_, isEnrolled := recordsByName[candidate.Name]
		replacesKey = replacesKey || isEnrolled && !isFormer[candidate.Key]
	}
	// The log can be long, so it is read only for a row that an outdated list could hold.
	if replacesKey && (genesis.Version < replacedKeysProtocol || overview.ReplacedKeys.IsTruncated) {
		if err := client.scanLoggedKeys(ctx, overview, addKey); err != nil {
			return fmt.Errorf("search the log for replaced keys, which --restore-key skips for its key: %w", err)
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

// scanLoggedKeys visits the workstation entries in the prefix of the log that overview.ReplacedKeys does not cover.
// A member's gateway verifies the entries that it relays.
func (client *Client) scanLoggedKeys(
	ctx context.Context, overview *governance.Overview, visit func(name string, key identity.PublicKey),
) error {
	isCovered := false
	for index := int64(0); ; {
		request := protocol.Request{
			Operation: protocol.GetEntries, Start: index, End: index + protocol.MaxEntriesPerResponse,
			KnownEpoch: overview.Epoch,
		}
		response, err := client.sendRequest(ctx, request, nil)
		if err != nil {
			return err
		}
		if len(response.Entries) == 0 {
			return fmt.Errorf("the response has no entry at index %d", index)
		}
		index += int64(len(response.Entries))
		for _, line := range response.Entries {
			if entry := parseEntryOfType[auditlog.Workstation](line, auditlog.TypeWorkstation); entry != nil {
				visit(entry.Workstation, entry.Key)
			}
			if entry := parseEntryOfType[auditlog.Upgrade](line, auditlog.TypeUpgrade); entry != nil {
				isCovered = entry.Protocol >= replacedKeysProtocol && !overview.ReplacedKeys.IsTruncated
			}
			// The changes of the round that an upgrade ends follow its entry, and precede the next opening.
			round, isOpening := auditlog.ParseOpenedRound(line)
			if isOpening && (isCovered || round >= overview.Round) {
				return nil
			}
		}
	}
}

// parseEntryOfType returns nil for an entry of another type, and decodes almost none of those.
func parseEntryOfType[T any](line []byte, entryType string) *T {
	if !bytes.Contains(line, []byte(`"type":"`+entryType+`"`)) {
		return nil
	}
	entry, _ := auditlog.ParseEntry[T](line, entryType) // A certified entry fails only by its type.
	return entry
}

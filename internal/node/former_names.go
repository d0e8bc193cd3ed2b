package node

// A key can be revoked and enrolled under another name. This file finds the credits that it has earned before.

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// listFormerNames returns the names other than currentName whose latest key is key.
func listFormerNames(workstations []membership.Workstation, key identity.PublicKey, currentName string) []string {
	var names []string
	for id := range workstations {
		if workstation := &workstations[id]; workstation.Key == key && workstation.Name != currentName {
			names = append(names, workstation.Name)
		}
	}
	return names
}

// contributionSearch finds the contribution that key has signed in one ended round. It runs outside the event loop.
type contributionSearch struct {
	key    identity.PublicKey
	ledger wire.Digest
	// names lists those whose latest key is key, starting with the current one.
	names []string
	// replacingHospitals holds those that may have given a name of key to another key since protocol 4.
	replacingHospitals map[string]bool
	// isBeforeProtocol4 selects all hospitals, because the state has no record of the replacements of that time.
	isBeforeProtocol4 bool
	// signatureCount counts the verified signatures.
	signatureCount int
}

func newContributionSearch(
	snapshot *round.Snapshot, key identity.PublicKey, name string, roundNumber uint64,
) *contributionSearch {
	search := &contributionSearch{
		key: key, ledger: snapshot.Domain.Ledger, replacingHospitals: map[string]bool{},
		names:             append([]string{name}, listFormerNames(snapshot.Membership.Workstations, key, name)...),
		isBeforeProtocol4: roundNumber < snapshot.GetFirstProtocol4Round(),
	}
	// This includes the hospitals that have been removed.
	for hospital, keys := range snapshot.Governance.ReplacedKeys {
		if keys.IsTruncated || keys.ContainsKey(key) {
			search.replacingHospitals[hospital] = true
		}
	}
	return search
}

// findOffset returns the offset of the key's contribution, else that of its current name, else -1. entries starts with
// the opening of the round.
func (search *contributionSearch) findOffset(entries [][]byte) int {
	offset := -1
	if len(search.names) > 1 || search.mayBeReplaced() {
		offset = search.findSignedOffset(entries)
	}
	if offset < 0 {
		offset = auditlog.FindContribution(entries, search.names[0])
	}
	return offset
}

func (search *contributionSearch) mayBeReplaced() bool {
	return search.isBeforeProtocol4 || len(search.replacingHospitals) > 0
}

// findSignedOffset verifies the contributions of the key's names first, so an ordinary credit costs one signature.
func (search *contributionSearch) findSignedOffset(entries [][]byte) int {
	opening, err := auditlog.ParseEntry[auditlog.RoundOpen](entries[0], auditlog.TypeRoundOpen)
	if err != nil {
		return -1
	}
	domain := wire.Domain{Ledger: search.ledger, Epoch: opening.Epoch, Round: opening.Round}
	for _, name := range search.names {
		offset := auditlog.FindContribution(entries, name)
		if offset >= 0 && search.isSigned(domain, entries[offset], true) {
			return offset
		}
	}
	if !search.mayBeReplaced() {
		return -1
	}
	return slices.IndexFunc(entries, func(line []byte) bool {
		return search.isSigned(domain, line, search.isBeforeProtocol4)
	})
}

// isSigned reports whether line is a contribution with the key's signature. Without acceptsAnyHospital, it must be one
// of replacingHospitals.
func (search *contributionSearch) isSigned(domain wire.Domain, line []byte, acceptsAnyHospital bool) bool {
	entry, err := auditlog.ParseEntry[auditlog.Contribution](line, auditlog.TypeContribution)
	if err != nil || !acceptsAnyHospital && !search.replacingHospitals[entry.Hospital] {
		return false
	}
	search.signatureCount++
	digest := protocol.ComputeEntryDigest(domain, entry)
	return search.key.Verify(digest, entry.Signature)
}

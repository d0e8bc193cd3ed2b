package node

// A key can be revoked and enrolled under another name. This file finds the credits that it has earned before.

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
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

// findSignedContribution returns the offset of a contribution that key has signed under one of names, or -1.
// entries starts with the opening of a round of ledger.
func findSignedContribution(entries [][]byte, names []string, key identity.PublicKey, ledger wire.Digest) int {
	for _, name := range names {
		offset := auditlog.FindContribution(entries, name)
		opening, err := auditlog.ParseEntry[auditlog.RoundOpen](entries[0], auditlog.TypeRoundOpen)
		if offset < 0 || err != nil {
			continue
		}
		// FindContribution has parsed the entry.
		entry, _ := auditlog.ParseEntry[auditlog.Contribution](entries[offset], auditlog.TypeContribution)
		digest := protocol.ComputeContributionDigest(
			wire.Domain{Ledger: ledger, Epoch: opening.Epoch, Round: opening.Round},
			entry.SampleCount, entry.GetUpdateDigest(), entry.BatchBinding)
		if key.Verify(digest, entry.Signature) {
			return offset
		}
	}
	return -1
}

package node

// A key can be revoked and enrolled under another name. This file finds the credits that it has earned before.

import (
	"bytes"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// replacedKeysProtocol is the first version whose state has governance.ReplacedKeys.
const replacedKeysProtocol = 4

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

// listReplacingHospitals returns the hospitals that may have given a former name of the enrolled key to another key.
func (node *Node) listReplacingHospitals(key identity.PublicKey) []string {
	state := node.state
	id, _ := state.Directory.FindWorkstation(key)
	ownHospital := state.Membership.Workstations[id].Hospital
	var hospitals []string
	for index := range state.Membership.Hospitals {
		hospital := state.Membership.Hospitals[index].Name
		keys := state.Governance.GetReplacedKeys(hospital)
		isIncomplete := keys.IsTruncated || node.Genesis.Version < replacedKeysProtocol
		if keys.ContainsKey(key) || isIncomplete && hospital == ownHospital {
			hospitals = append(hospitals, hospital)
		}
	}
	return hospitals
}

// findSignedContribution returns the offset of a contribution that key has signed, or -1. It verifies only those whose
// workstation or hospital is in names, name by name. entries starts with the opening of a round of ledger.
func findSignedContribution(entries [][]byte, names []string, key identity.PublicKey, ledger wire.Digest) int {
	opening, err := auditlog.ParseEntry[auditlog.RoundOpen](entries[0], auditlog.TypeRoundOpen)
	if err != nil {
		return -1
	}
	domain := wire.Domain{Ledger: ledger, Epoch: opening.Epoch, Round: opening.Round}
	for _, name := range names {
		quotedName := auditlog.FormatEntry(name)
		for offset, line := range entries {
			if !bytes.Contains(line, quotedName) {
				continue
			}
			entry, err := auditlog.ParseEntry[auditlog.Contribution](line, auditlog.TypeContribution)
			if err != nil || entry.Workstation != name && entry.Hospital != name {
				continue
			}
			digest := protocol.ComputeContributionDigest(
				domain, entry.SampleCount, entry.GetUpdateDigest(), entry.BatchBinding)
			if key.Verify(digest, entry.Signature) {
				return offset
			}
		}
	}
	return -1
}

package auditlog

import (
	"bytes"
	"slices"
)

// FindContribution returns the position in entries of the contribution of workstation, or -1.
func FindContribution(entries [][]byte, workstation string) int {
	quoted := FormatEntry(workstation)
	return slices.IndexFunc(entries, func(entry []byte) bool {
		if !bytes.Contains(entry, quoted) {
			return false
		}
		contribution, err := ParseEntry[Contribution](entry, TypeContribution)
		return err == nil && contribution.Workstation == workstation
	})
}

// ParseOpenedRound returns the round that entry opens. The search for the type avoids parsing most entries.
func ParseOpenedRound(entry []byte) (round uint64, isOpening bool) {
	if !bytes.Contains(entry, []byte(TypeRoundOpen)) {
		return 0, false
	}
	header, err := ParseEntry[Header](entry, TypeRoundOpen)
	if err != nil {
		return 0, false
	}
	return header.Round, true
}

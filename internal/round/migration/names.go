package migration

import (
	"slices"
	"strings"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire/canonical"
)

// addsUnassignedName reports whether edited has a new name with a code point that Unicode 15.0 leaves unassigned, which
// version 1 refused with Go 1.26. Such a name in members comes from a build with a later Go, and stays valid.
func addsUnassignedName(members, edited *membership.Membership) bool {
	existing := listUnassignedNames(members)
	return slices.ContainsFunc(listUnassignedNames(edited), func(name string) bool {
		return !slices.Contains(existing, name)
	})
}

func listUnassignedNames(members *membership.Membership) (names []string) {
	addName := func(name string) {
		if strings.TrimFunc(name, canonical.IsPrintableInVersion1) != "" {
			names = append(names, name)
		}
	}
	for _, hospital := range members.Hospitals {
		addName(hospital.Name)
	}
	for _, workstation := range members.Workstations {
		addName(workstation.Name)
	}
	for _, auditor := range members.Auditors {
		addName(auditor.Name)
	}
	return names
}

package membership

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/wire"
)

// MaxCohortBytes keeps the log entry of a proposed cohort within its limit, also if each byte needs a JSON escape.
const MaxCohortBytes = 8 << 10

var cohortEscaper = strings.NewReplacer(`\`, `\\`, `,`, `\,`)

// FormatCohort returns the setting cohort for workstations with names.
func FormatCohort(names []string) string {
	escaped := make([]string, len(names))
	for index, name := range names {
		escaped[index] = cohortEscaper.Replace(name)
	}
	return strings.Join(escaped, ",")
}

// ParseCohort returns the sorted names in text. Commas separate them, and a backslash escapes the next byte.
func ParseCohort(text string) (names []string) {
	if text == "" {
		return nil
	}
	var name []byte
	for index := 0; index <= len(text); index++ {
		switch {
		case index == len(text) || text[index] == ',':
			names = append(names, strings.Trim(string(name), " "))
			name = name[:0]
		case text[index] == '\\' && index+1 < len(text):
			index++
			name = append(name, text[index])
		default:
			name = append(name, text[index])
		}
	}
	slices.Sort(names)
	return names
}

func computeCohortDigest(text string) wire.Digest {
	return wire.HashBytes(wire.Encode(ParseCohort(text)))
}

// ListCohort returns the sorted names of the workstations that each release must include, or none.
func (study *Study) ListCohort() []string {
	if query := study.GetQuery(); query != nil {
		return slices.Sorted(slices.Values(query.Workstations))
	}
	return ParseCohort(study.Settings.Cohort)
}

// NewCohortFilter returns a function that reports whether the policy lets the workstation with name take part.
func (study *Study) NewCohortFilter() func(name string) bool {
	names := study.ListCohort()
	if len(names) == 0 && study.Settings.Privacy != PrivacyCohort {
		return func(string) bool { return true }
	}
	return func(name string) bool {
		_, isFound := slices.BinarySearch(names, name)
		return isFound
	}
}

// GetDefaultCohort returns the setting cohort for the participants' active workstations. If that exceeds
// MaxCohortBytes, it returns a prefix that does too.
func (membership *Membership) GetDefaultCohort() string {
	isActive := map[string]bool{}
	for _, hospital := range membership.ListParticipants() {
		isActive[hospital.Name] = !hospital.IsSuspended
	}
	var names []string
	sizeBytes := 0
	for _, workstation := range membership.Workstations {
		if !workstation.IsRevoked && isActive[workstation.Hospital] && sizeBytes <= MaxCohortBytes+1 {
			names = append(names, workstation.Name)
			sizeBytes += len(workstation.Name) + len(",")
		}
	}
	return FormatCohort(names)
}

func (settings *Settings) validateCohort() error {
	switch {
	case settings.Privacy != PrivacyCohort && settings.Cohort != "":
		return fmt.Errorf("cohort is set with privacy=%s, expected privacy=cohort", settings.Privacy)
	case settings.Privacy == PrivacyCohort && settings.NormLimit == 0:
		return errors.New("privacy=cohort requires norm_limit, because an adaptive limit would clip an update by a " +
			"factor that hospitals can move")
	case len(settings.Cohort) > MaxCohortBytes:
		return fmt.Errorf("the names of the cohort exceed %d bytes; list fewer workstations with cohort=NAME,NAME",
			MaxCohortBytes)
	}
	return nil
}

// CheckCohort requires that rounds of a new cohort can be published. It accepts an empty one, with which founders
// enroll their workstations before the first vote.
func (membership *Membership) CheckCohort() error {
	names := membership.ListCohort()
	if len(names) == 0 {
		return nil
	}
	hospitalsByName := map[string]string{}
	for _, workstation := range membership.Workstations {
		if !workstation.IsRevoked {
			hospitalsByName[workstation.Name] = workstation.Hospital
		}
	}
	participants := membership.ListParticipants()
	counts := make([]int, len(participants))
	for index, name := range names {
		hospital, isEnrolled := hospitalsByName[name]
		if !isEnrolled {
			return fmt.Errorf("cohort lists %q, expected the name of an enrolled workstation", name)
		}
		if index > 0 && names[index-1] == name {
			return fmt.Errorf("cohort lists %q twice", name)
		}
		participant := FindHospital(participants, hospital)
		if participant < 0 {
			return fmt.Errorf("cohort lists %q of hospital %q, expected only participants", name, hospital)
		}
		counts[participant]++
	}
	hospitalCount := len(slices.DeleteFunc(counts, func(count int) bool { return count == 0 }))
	minCount := max(membership.GetMinNeighborCount()+1, membership.GetCollusionLimit()+MinSurvivorCount)
	if hospitalCount < minCount {
		return fmt.Errorf("cohort has workstations of %d hospitals, expected at least %d", hospitalCount, minCount)
	}
	return nil
}

package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

// listCurrentValues returns the values that change would replace, by name. An absent one is "".
func listCurrentValues(change *governance.Change, overview *governance.Overview) map[string]string {
	var hospital membership.Hospital
	if index := membership.FindHospital(overview.Hospitals, change.Name); index >= 0 {
		hospital = overview.Hospitals[index]
	}
	current := overview.Settings.ListValues()
	if change.Kind == governance.SetConfiguration {
		current = overview.Configuration
	}
	values := map[string]string{}
	for name := range change.Settings {
		values[name] = current[name]
	}
	switch change.Kind {
	case governance.SetModel, governance.RollBack:
		values["model_digest"] = overview.Model.String()
	case governance.ReplaceKey, governance.PromoteMember:
		values["key"] = hospital.Key.FormatWithChecksum()
		values["address"] = hospital.Address
	case governance.SetAddress:
		values["address"] = hospital.Address
	case governance.SetQuota:
		values["quota"] = fmt.Sprint(hospital.Quota)
	case governance.SetLinkRate:
		values["link_mbit_s"] = fmt.Sprint(hospital.GetLinkMbitPerSecond())
	}
	return values
}

// formatAssignments quotes each value, so that one with spaces cannot be read as several assignments.
func formatAssignments(values map[string]string) string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		words = append(words, fmt.Sprintf("%s=%q", name, values[name]))
	}
	return strings.Join(words, " ")
}

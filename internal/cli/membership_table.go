package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/membership"
)

func sumSampleQuotas(hospitals []membership.Hospital) (total uint64) {
	for _, hospital := range hospitals {
		total += hospital.SampleQuota
	}
	return total
}

func formatSampleQuota(quota, total uint64) string {
	return fmt.Sprintf("%d (%.1f%%)", quota, 100*float64(quota)/float64(total))
}

func writeMembers(
	table io.Writer, hospitals []membership.Hospital, enrolledSamples map[string]uint64,
	auditors []membership.Auditor, settings *membership.Settings,
) {
	totalQuota := sumSampleQuotas(hospitals)
	fmt.Fprintln(table, "\nhospital\tquota\tsuspended\tkey@address\tsample quota\tenrolled samples\tlink")
	for _, hospital := range hospitals {
		var localRate, role string
		if hospital.LocalMbitPerSecond != 0 {
			localRate = fmt.Sprintf(", local %d Mbit/s", hospital.LocalMbitPerSecond)
		}
		if hospital.IsMember {
			role = "\tmember"
		}
		fmt.Fprintf(table, "%s\t%d\t%t\t%v@%s\t%s\t%d\t%d Mbit/s%s%s\n",
			hospital.Name, hospital.Quota, hospital.IsSuspended, hospital.Key.FormatWithChecksum(), hospital.Address,
			formatSampleQuota(hospital.SampleQuota, totalQuota), enrolledSamples[hospital.Name],
			hospital.GetLinkMbitPerSecond(), localRate, role)
	}
	if len(auditors) > 0 {
		fmt.Fprintln(table, "\nauditor\tkey\treads")
	}
	for _, auditor := range auditors {
		rights := "log, models and aggregates"
		if auditor.IsLogOnly {
			rights = "log"
		}
		fmt.Fprintf(table, "%s\t%v\t%s\n", auditor.Name, auditor.Key.FormatWithChecksum(), rights)
	}
	writeValues(table, "setting", settings.ListValues())
}

func writeValues(table io.Writer, title string, values map[string]string) {
	if len(values) > 0 {
		fmt.Fprintf(table, "\n%s\tvalue\n", title)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(table, "%s\t%s\n", name, values[name])
	}
}

// formatAssignments quotes each value, so that one with spaces cannot be read as several assignments.
func formatAssignments(values map[string]string) string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		words = append(words, fmt.Sprintf("%s=%q", name, values[name]))
	}
	return strings.Join(words, " ")
}

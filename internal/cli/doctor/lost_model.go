package doctor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// checkLostModel fails if the validators have lost the current model or the server optimizer's state.
func checkLostModel(probes []probe) []Finding {
	findings := checkStudiesWithout(probes, "the current model",
		func(status *protocol.Status) []string {
			return addRoundStudy(status.StudiesWithoutModel, status, status.IsModelMissing)
		},
		"run 'fedledger governance propose model' with an export of it, and 'fedledger governance withdraw' once "+
			"rounds are published again, because an approval would discard them. For other cases, see "+
			"'The current model is lost' in docs/troubleshooting.md.")
	return append(findings, checkStudiesWithout(probes, "the optimizer's state",
		func(status *protocol.Status) []string {
			return addRoundStudy(status.StudiesWithoutOptimizerState, status, status.IsOptimizerStateMissing)
		},
		"see 'The optimizer state is lost' in docs/troubleshooting.md.")...)
}

func addRoundStudy(studies []string, status *protocol.Status, isMissing bool) []string {
	if !isMissing {
		return studies
	}
	return append(slices.Clone(studies), cmp.Or(status.Study, membership.FoundingStudyName))
}

// checkStudiesWithout is checkLostArtifact for each study that listStudies returns for some validator.
func checkStudiesWithout(
	probes []probe, name string, listStudies func(*protocol.Status) []string, remedy string,
) (findings []Finding) {
	reporters := map[string][]*protocol.Status{}
	for _, probe := range probes {
		if probe.err == nil {
			for _, study := range listStudies(probe.status) {
				reporters[study] = append(reporters[study], probe.status)
			}
		}
	}
	for _, study := range slices.Sorted(maps.Keys(reporters)) {
		isMissing := func(status *protocol.Status) bool { return slices.Contains(reporters[study], status) }
		findings = append(findings, checkLostArtifact(probes, study, name, isMissing, remedy)...)
	}
	return findings
}

// checkLostArtifact fails if no ready validator has the artifact, or if a quorum lacks it and at most f claim it. The
// reports of faulty validators alone do not suffice.
func checkLostArtifact(
	probes []probe, study, name string, isMissing func(*protocol.Status) bool, remedy string,
) []Finding {
	missingCount := 0
	var claimants []string
	for _, probe := range probes {
		switch {
		case probe.err != nil || !probe.status.IsReady:
		case isMissing(probe.status):
			missingCount++
		default:
			claimants = append(claimants, probe.hospital.Hospital)
		}
	}
	if study != membership.FoundingStudyName {
		name += fmt.Sprintf(" of study %q", study)
		remedy += fmt.Sprintf(" Give each of those commands --study %s.", study)
	}
	quorum := identity.GetQuorum(len(probes))
	switch {
	case len(claimants) == 0 && missingCount > len(probes)-quorum:
		return []Finding{{"model", SeverityFailure,
			fmt.Sprintf("none of the %d ready validators has %s, so no round is published", missingCount, name),
			"Start a validator that has kept it. Otherwise " + remedy}}
	case len(claimants) < identity.GetThreshold(len(probes)) && missingCount >= quorum:
		return []Finding{{"model", SeverityFailure,
			fmt.Sprintf("%d ready validators lack %s, and those of %q have not supplied it",
				missingCount, name, claimants),
			"Allow time for a download, and run this command again. If the finding stays, " + remedy}}
	default:
		return nil
	}
}

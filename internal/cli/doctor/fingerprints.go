package doctor

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
)

// checkFingerprints reports the validators that trust another start of an epoch of verifier. It cannot compare one that
// knows a later epoch. The reports of faulty validators alone give only a warning.
func checkFingerprints(verifier *auditlog.Verifier, probes []probe) []Finding {
	var names []string
	for _, probe := range probes {
		if probe.err != nil || probe.status.TrustedEpoch == 0 || probe.status.TrustedEpoch > verifier.GetEpoch() {
			continue
		}
		if probe.status.Fingerprint != verifier.Rewind(probe.status.TrustedEpoch).ComputeFingerprint() {
			names = append(names, probe.hospital.Hospital)
		}
	}
	if len(names) == 0 {
		return nil
	}
	finding := Finding{"history", SeverityWarning,
		fmt.Sprintf("the validators of %q have another fingerprint, so they trust other changes of validators", names),
		"Compare the fingerprint with those hospitals, and follow 'Two certified histories' in docs/recovery.md."}
	if len(names) >= identity.GetThreshold(len(probes)) {
		finding.Severity = SeverityFailure
	}
	return []Finding{finding}
}

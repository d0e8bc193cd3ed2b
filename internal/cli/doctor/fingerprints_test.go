package doctor

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestOtherFingerprintsAreAFailureBeyondTheFaultLimit(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	probes := []probe{{status: cluster.Validators[0].Node.GetStatus()}}
	founders := auditlog.NewVerifier(cluster.Committee)
	verifier, err := founders.Extend(cluster.AddHospital().TrustStore.Epochs)
	cluster.RequireNoError(err)
	for _, validator := range cluster.Validators[1:] {
		probes = append(probes, probe{status: validator.Node.GetStatus()})
	}
	for _, local := range []*auditlog.Verifier{founders, verifier} {
		if findings := checkFingerprints(local, probes); findings != nil {
			t.Errorf("in epoch %d of one history the findings are %v, expected none", local.GetEpoch(), findings)
		}
	}
	for index, expected := range []Severity{SeverityWarning, SeverityFailure} {
		probes[index+1].status.Fingerprint[0] ^= 1
		if findings := checkFingerprints(verifier, probes); len(findings) != 1 || findings[0].Severity != expected {
			t.Errorf("%d other fingerprints give %v, expected one %s", index+1, findings, expected)
		}
	}
}

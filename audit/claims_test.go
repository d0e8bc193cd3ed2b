package audit

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

// newLogWithSampleQuota opens round 2 with quota for hospital-0, which has workstations 0 and 4.
func newLogWithSampleQuota(quota uint64) *testLog {
	log := newTestLog(newTestGenesis(8)).sealRoster(0, 4).endRound(auditlog.OutcomePublished)
	entry := auditlog.Hospital{Header: log.newHeader(auditlog.TypeHospital), Hospital: "hospital-0", SampleQuota: quota}
	return log.appendEntry(entry).openRound()
}

func TestStatementShowsTheClaims(t *testing.T) {
	rows := strings.Split(formatStatement(t, newLogWithSampleQuota(900), Period{}), "\n")
	for index, expected := range []string{"sample_quota,enrolled_samples", "900,200", "200,200"} {
		if strings.Join(strings.Split(rows[index], ",")[11:13], ",") != expected {
			t.Errorf("row %d is %q, expected %q in columns 11 and 12", index, rows[index], expected)
		}
	}
}

func TestCreditAboveTheSampleQuotaIsInvalid(t *testing.T) {
	log := newLogWithSampleQuota(200).publishRound(0, 4).publishRound(0, 4)
	_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
	log = newLogWithSampleQuota(199).publishRound(0, 4)
	_, err = Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireError(t, err, ErrTampered, "above its sample quota of 199")
}

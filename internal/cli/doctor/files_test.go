package doctor

import (
	"testing"
	"time"
)

func TestDiskThresholds(t *testing.T) {
	for availableBytes, expected := range map[uint64]Severity{
		0: SeverityFailure, 1<<30 - 1: SeverityFailure, 1 << 30: SeverityWarning, 10 << 30: SeverityOK,
	} {
		if finding := gradeSpace("data", availableBytes); finding.Severity != expected ||
			(finding.Fix == "") != (expected == SeverityOK) {
			t.Errorf("%d available bytes give %+v, expected %s", availableBytes, finding, expected)
		}
	}
	for duration, expected := range map[time.Duration]Severity{
		time.Millisecond: SeverityOK, time.Second: SeverityWarning,
	} {
		if finding := gradeWrite("data", duration, nil); finding.Severity != expected {
			t.Errorf("a write of %v gives %+v, expected %s", duration, finding, expected)
		}
	}
}

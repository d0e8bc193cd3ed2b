package doctor

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/validator/dashboard"
)

func TestDiskOfTheManualsSizeGetsNoWarning(t *testing.T) {
	const gigabyte = 1_000_000_000
	for _, disk := range []struct {
		availableBytes, totalBytes uint64
		isLightGateway             bool
		expected                   Severity
	}{
		{1.9 * gigabyte, 2 * gigabyte, false, SeverityOK}, {1.9 * gigabyte, 500 * gigabyte, true, SeverityOK},
		{2 * gigabyte, 19 * gigabyte, false, SeverityOK}, {1.8 * gigabyte, 19 * gigabyte, false, SeverityWarning},
		{1.5 * gigabyte, 2 * gigabyte, true, SeverityWarning}, {10 * gigabyte, 500 * gigabyte, false, SeverityWarning},
	} {
		reserveBytes := dashboard.ComputeDiskReserve(disk.totalBytes, disk.isLightGateway)
		if finding := gradeSpace("data", disk.availableBytes, reserveBytes); finding.Severity != disk.expected {
			t.Errorf("the disk %+v gives %+v", disk, finding)
		}
	}
}

func TestDiskThresholds(t *testing.T) {
	reserveBytes := dashboard.ComputeDiskReserve(1<<40, false)
	for availableBytes, expected := range map[uint64]Severity{
		0: SeverityFailure, 1<<30 - 1: SeverityFailure, 1 << 30: SeverityWarning, 10 << 30: SeverityOK,
	} {
		if finding := gradeSpace("data", availableBytes, reserveBytes); finding.Severity != expected ||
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

package doctor

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

func TestLinkFarBelowItsApprovedRateIsAWarning(t *testing.T) {
	const mbit = 125_000
	slowDownlink := protocol.LinkStatus{
		SendBytesPerSecond: 900 * mbit, ReceiveBytesPerSecond: 30 * mbit, IsSendMeasured: true, IsReceiveMeasured: true,
	}
	for name, test := range map[string]struct {
		approvedRate uint32
		link         protocol.LinkStatus
		expectedFix  string
	}{
		"default rate":  {0, slowDownlink, "link-rate NAME 30"},
		"approved rate": {40, slowDownlink, ""},
		"slow uplink":   {40, protocol.LinkStatus{SendBytesPerSecond: mbit / 2, IsSendMeasured: true}, "NAME 1'"},
		"not measured":  {1000, protocol.LinkStatus{SendBytesPerSecond: mbit, ReceiveBytesPerSecond: mbit}, ""},
	} {
		hospitals := []membership.Hospital{{Name: "north"}, {Name: "south", LinkMbitPerSecond: test.approvedRate}}
		finding := checkLinkRate(&protocol.Status{Hospital: "south", Link: test.link}, hospitals)[0]
		isWarning := finding.Severity == SeverityWarning
		if isWarning != (test.expectedFix != "") || !strings.Contains(finding.Fix, test.expectedFix) {
			t.Errorf("%s: the finding is %+v, expected the fix %q", name, finding, test.expectedFix)
		}
	}
}

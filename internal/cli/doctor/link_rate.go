package doctor

import (
	"fmt"
	"math"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// minLinkRateRatio is the least ratio of the measured to the approved rate. Jitter alone can lower a measurement by a
// third.
const minLinkRateRatio = 0.5

// checkLinkRate compares the slower measured direction of the link with the approved rate of the own hospital. It has
// no finding if hospitals lacks that one.
func checkLinkRate(status *protocol.Status, hospitals []membership.Hospital) []Finding {
	const check, bytesPerMbit = "link rate", 1e6 / 8
	index := membership.FindHospital(hospitals, status.Hospital)
	if index < 0 {
		return nil
	}
	approvedRate := hospitals[index].GetLinkMbitPerSecond()
	measuredRate := math.Inf(1)
	if status.Link.IsSendMeasured {
		measuredRate = float64(status.Link.SendBytesPerSecond) / bytesPerMbit
	}
	if status.Link.IsReceiveMeasured {
		measuredRate = min(measuredRate, float64(status.Link.ReceiveBytesPerSecond)/bytesPerMbit)
	}
	if math.IsInf(measuredRate, 1) {
		return []Finding{newSuccess(check, "%d Mbit/s approved, and not measured", approvedRate)}
	}
	finding := newSuccess(check, "%d Mbit/s approved, and %.1f measured", approvedRate, measuredRate)
	if measuredRate < minLinkRateRatio*float64(approvedRate) {
		finding.Severity = SeverityWarning
		finding.Fix = fmt.Sprintf("Validators wait for late batches only as long as the approved rate needs. Limit "+
			"other traffic on the link, or have a hospital with a validator run 'fedledger governance propose "+
			"link-rate NAME %d' for hospital %q.", max(1, int(measuredRate)), status.Hospital)
	}
	return []Finding{finding}
}

package statistics

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
)

// reportRate (1 Mbit/s) is divided equally among all peers, and among at least minReportShareCount.
const reportRate host.Rate = 125e3

const (
	minReportShareCount = 60
	// reportBurstTime is how far a peer may be ahead of its share.
	reportBurstTime = 4 * time.Second
	// reportOverheadBytes covers the frame and the TLS record.
	reportOverheadBytes = 64
)

// ReportLimiter limits the reports that each peer gets, because they are not paced and are larger than their requests.
// The zero value is ready for use.
type ReportLimiter struct {
	// idleTimes holds when each peer's share will have covered its reports.
	idleTimes map[identity.PublicKey]time.Time
}

// IsExhausted reports whether a request of peer is to be ignored. An honest peer then asks the next validator.
func (limiter *ReportLimiter) IsExhausted(peer identity.PublicKey, now time.Time) bool {
	return limiter.idleTimes[peer].After(now.Add(reportBurstTime))
}

// ChargeReport charges a report of sizeBytes to peer, which is one of peerCount.
func (limiter *ReportLimiter) ChargeReport(peer identity.PublicKey, now time.Time, sizeBytes, peerCount int) {
	if limiter.idleTimes == nil {
		limiter.idleTimes = map[identity.PublicKey]time.Time{}
	}
	cost := reportRate.ComputeTime((sizeBytes + reportOverheadBytes) * max(peerCount, minReportShareCount))
	limiter.idleTimes[peer] = now.Add(max(0, limiter.idleTimes[peer].Sub(now)) + cost)
}

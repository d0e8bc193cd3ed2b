package host

import (
	"cmp"
	"time"
)

// Rate is in bytes per second.
type Rate float64

const (
	// UsableShare is the part of a link's nominal rate that data gets. The rest is for the headers of packets, and for
	// the slack that keeps the link's queue short.
	UsableShare = 0.9
	// InitialRate (1 Gbit/s) holds until a link has been full. A guess that is too high costs a second of plain
	// TCP, while one that is too low would leave the link idle.
	InitialRate Rate = UsableShare * 1e9 / 8
)

// ComputeTime returns the time that sizeBytes take at rate.
func (rate Rate) ComputeTime(sizeBytes int) time.Duration {
	return time.Duration(float64(sizeBytes) / float64(rate) * float64(time.Second))
}

// LinkRates holds the rates at which the process uses its wide-area link. Both are positive.
type LinkRates struct {
	Send, Receive Rate
	// IsSendMeasured and IsReceiveMeasured are false while the rate is the initial one or configured.
	IsSendMeasured, IsReceiveMeasured bool
	// ProvenSend, if not 0, is a lower bound of the uplink's rate, for a time in which Send may be far too high.
	ProvenSend Rate
}

// GetProvenSendRate returns the rate on which a promise to a workstation may rest.
func (rates LinkRates) GetProvenSendRate() Rate {
	return min(rates.Send, cmp.Or(rates.ProvenSend, rates.Send))
}

// Progress is what a receiver knows of a peer's transfers of one kind.
type Progress struct {
	// ReceivedBytes grows with each chunk. Only its differences have a meaning.
	ReceivedBytes int
	// IsDownlinkFull reports that senders wait for the receiver's link, so that more requests would gain nothing.
	IsDownlinkFull bool
}

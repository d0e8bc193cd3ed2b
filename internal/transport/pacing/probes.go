package pacing

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
)

const (
	// probeInterval makes the probes of 60 validators cost about 1.5% of 100 Mbit/s while data is sent.
	probeInterval = 80 * time.Millisecond
	// maxOpenProbeCount covers a round trip of 10 s.
	maxOpenProbeCount = 128
)

// probe is one measurement of the queueing delay toward all peers.
type probe struct {
	sequence uint64
	// sample describes the interval that the probe ends.
	sample rateSample
	delays []time.Duration
}

// probeLog combines the peers' replies into the queueing delay of the uplink, which all of them share.
type probeLog struct {
	probes       [maxOpenProbeCount]probe
	lastSequence uint64
	// completeSequence is that of the latest complete probe.
	completeSequence uint64
	// uplinkDelay is the result of the latest complete probe.
	uplinkDelay time.Duration
}

func (log *probeLog) openProbe(sample rateSample) (sequence uint64) {
	log.lastSequence++
	log.probes[log.lastSequence%maxOpenProbeCount] = probe{sequence: log.lastSequence, sample: sample}
	return log.lastSequence
}

// countFaulty returns f for a validator with peerCount peers.
func countFaulty(peerCount int) int { return peerCount / 3 }

// addReply completes a probe once q−1 peers have replied, so the rate adapts whenever the ledger runs. At least half of
// those are honest, so faulty peers cannot raise the lower median above every honest delay.
func (log *probeLog) addReply(sequence uint64, delay time.Duration, peerCount int) (_ rateSample, isComplete bool) {
	open := &log.probes[sequence%maxOpenProbeCount]
	if open.sequence != sequence {
		return rateSample{}, false
	}
	open.delays = append(open.delays, delay)
	if len(open.delays) < identity.GetQuorum(peerCount+1)-1 {
		return rateSample{}, false
	}
	slices.Sort(open.delays)
	sample := open.sample
	sample.startDelay = log.uplinkDelay
	sample.endDelay = open.delays[(len(open.delays)-1)/2]
	log.uplinkDelay = sample.endDelay
	log.completeSequence = sequence
	*open = probe{}
	return sample, true
}

package gateway

import (
	"math"
	"time"

	"tavora.example/fedledger/internal/host"
)

// Constants of the sealing policy. journal/sealing-policy.md has the alternatives and their figures.
const (
	// A pause of pauseGapCount mean gaps between arrivals, and of at least minPause, ends a burst.
	minPause      = 20 * time.Millisecond
	pauseGapCount = 2
	// Workstations that share a busy host arrive at irregular intervals, so the pause is also at least the length of
	// the burst over burstDivisor, up to maxBurstGap.
	burstDivisor = 4
	maxBurstGap  = 300 * time.Millisecond
	// Each bundle that a hospital has sealed multiplies the pause by pauseGrowth, so a trickle does not drain the
	// budget.
	pauseGrowth = 3
	// usualDropoutFraction of a hospital may be missing before the pause grows noticeably.
	usualDropoutFraction = 0.1
	// Missing guests may be at another gateway that waits for these. So once minGuestGapCount gaps are known, their
	// number counts as at most maxGuestExcess times the usual.
	minGuestGapCount = 3
	maxGuestExcess   = 2
	// No member waits for others longer than the phase's length over maxWaitDivisor, budget permitting.
	maxWaitDivisor = 4
)

// history describes all that one hospital has sent in a phase.
type history struct {
	firstArrival            time.Time
	arrivalCount, sealCount int
}

func (arrivals *history) recordArrival(requestedAt time.Time) {
	if arrivals.arrivalCount == 0 || requestedAt.Before(arrivals.firstArrival) {
		arrivals.firstArrival = requestedAt
	}
	arrivals.arrivalCount++
}

// backlog describes the unsealed members of one hospital.
type backlog struct {
	history
	// readyCount members are complete, activeCount are arriving, and missingCount have not been heard from.
	readyCount, activeCount, missingCount int
	// expectedCount is the number of workstations that the phase started with.
	expectedCount int
	// oldest is the first arrival of a ready member, and newest the last admission of one.
	oldest, newest time.Time
	maxSize        int
	freeSlotCount  int
	isGuest        bool
	// isRebuilding reports a ready member that was sealed before, and so does not wait for others again.
	isRebuilding  bool
	timeoutFactor host.TimeoutFactor
}

// window is the span of a phase.
type window struct {
	start, deadline time.Time
	isDue           bool
}

func (phase window) getLength() time.Duration { return phase.deadline.Sub(phase.start) }

// computeSealTime returns when to seal the ready members. The zero time means at once, and isScheduled false means
// not before the deadline.
func computeSealTime(waiting backlog, phase window) (sealTime time.Time, isScheduled bool) {
	if phase.isDue || waiting.activeCount+waiting.missingCount == 0 {
		return time.Time{}, true
	}
	if !waiting.isGuest && waiting.freeSlotCount <= 1 {
		return time.Time{}, false
	}
	if waiting.readyCount >= waiting.maxSize {
		return time.Time{}, true
	}
	maxWait := phase.getLength() / maxWaitDivisor
	sealTime = waiting.oldest.Add(maxWait)
	if waiting.isRebuilding {
		sealTime = time.Time{}
	} else if waiting.activeCount == 0 {
		burstLength := waiting.newest.Sub(waiting.firstArrival)
		meanGap := burstLength / time.Duration(max(1, waiting.arrivalCount-1))
		// The more workstations are missing, the likelier it is that a pause is not the end.
		excess := float64(waiting.missingCount) / (usualDropoutFraction*float64(waiting.expectedCount) + 1)
		if waiting.isGuest && waiting.arrivalCount > minGuestGapCount {
			excess = min(excess, maxGuestExcess)
		}
		pause := float64(max(waiting.timeoutFactor.Scale(minPause), pauseGapCount*meanGap,
			min(burstLength/burstDivisor, maxBurstGap))) * (1 + math.Pow(excess, 4)) * math.Pow(pauseGrowth,
			float64(waiting.sealCount))
		if pauseEnd := waiting.newest.Add(time.Duration(min(pause,
			float64(maxWait/4)))); pauseEnd.Before(sealTime) {
			sealTime = pauseEnd
		}
	}
	if earliest := computeEarliestUse(waiting.freeSlotCount, phase); !waiting.isGuest && earliest.After(sealTime) {
		sealTime = earliest
	}
	return sealTime, true
}

// computeEarliestUse spreads the last slots of the own budget over the phase, so that stragglers find one: the last
// is kept for the deadline, the one before for the middle, and each earlier one for a quarter of the time of the next.
// The first three of the default budget of 6 are free.
func computeEarliestUse(freeSlotCount int, phase window) time.Time {
	const spreadSlotCount = 3
	switch {
	case freeSlotCount <= 1:
		return phase.deadline
	case freeSlotCount > spreadSlotCount:
		return time.Time{}
	default:
		return phase.start.Add(time.Duration(float64(phase.getLength()) * 2 / math.Pow(4,
			float64(freeSlotCount-1))))
	}
}

package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// isCollectingRepeatedUploads reports whether ready holds only repeated uploads of the own hospital, and more may
// follow. A gateway's failure makes its workstations repeat at about the same time, and the link may carry only one
// batch within the grace period. A false claim of a repetition delays no ordinary update.
func (sealer *sealer) isCollectingRepeatedUploads(ready []*Member, rule sealingRule, waiting backlog) bool {
	if sealer.Phase != protocol.PhaseSubmit || waiting.isRebuilding || waiting.readyCount >= rule.maxSize ||
		waiting.arrivingCount+waiting.missingCount <= 0 {
		return false
	}
	return !slices.ContainsFunc(ready, func(member *Member) bool {
		return !member.isRepeated || sealer.isRemote(member.hospital)
	})
}

// computeCollectionEnd returns when to seal repeated uploads after the deadline: once none is in progress and none has
// begun for rule.minPause. No member waits longer than maxCollectionDelay, or than half of the time by which the rest
// of the grace period exceeds rule.batchTime.
func (sealer *sealer) computeCollectionEnd(rule sealingRule, waiting backlog) time.Time {
	latest := sealer.getGraceStart().Add(sealer.getUploadGracePeriod() - rule.batchTime)
	maxDelay := min(sealer.TimeoutFactor.Scale(maxCollectionDelay), latest.Sub(waiting.oldestReadyAt)/2)
	end := waiting.oldestReadyAt.Add(maxDelay)
	if waiting.arrivingCount > 0 {
		return end
	}
	pauseStart := waiting.lastRequestAt
	if _, deadline := sealer.Timer.GetWindow(); waiting.oldestReadyAt.Sub(deadline) >= minSilentFailoverDelay {
		// Each workstation's silence timeout starts at its last byte, and those are up to one heartbeat interval apart.
		heartbeatInterval := sealer.TimeoutFactor.Scale(protocol.HeartbeatInterval)
		pauseStart = getLater(pauseStart, waiting.oldestReadyAt.Add(heartbeatInterval))
	}
	return getEarlier(end, pauseStart.Add(rule.minPause))
}

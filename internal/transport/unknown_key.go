package transport

// A process that is catching up does not know the latest enrollments. If it rejected their keys for good, each of those
// workstations would download the model from another hospital, over the link that the process needs. An unknown key
// therefore passes the handshake, and is told to dial again in the refusal of its upgrade request.

import (
	"fmt"
	"sync"
	"time"
)

// maxDeferralTime bounds that for a process that receives data and never catches up.
const maxDeferralTime = time.Minute

// ErrKeyDeferred is an ErrKeyRejected by a server that is catching up, and may soon know the key.
var ErrKeyDeferred = fmt.Errorf("%w", errKeyRejectedByServer)

// keyDeferral decides whether an unknown key gets ErrKeyDeferred. It holds nothing for any key.
type keyDeferral struct {
	mutex     sync.Mutex
	isUnready bool
	// start is the time of the first unknown key since the process was last ready, or zero.
	start time.Time
	// chunkCount is the last seen result of Mesh.GetChunkCount, which was new at progressAt.
	chunkCount uint64
	progressAt time.Time
}

// ReportReadiness says whether the process has caught up, which is the default.
func (acceptor *Acceptor) ReportReadiness(isReady bool) {
	deferral := &acceptor.deferral
	deferral.mutex.Lock()
	defer deferral.mutex.Unlock()
	deferral.isUnready = !isReady
	if isReady {
		deferral.start = time.Time{}
	}
}

// deferKey reports whether the process is not ready, and has received a chunk within DefaultSilenceTimeout.
func (deferral *keyDeferral) deferKey(chunkCount uint64) bool {
	deferral.mutex.Lock()
	defer deferral.mutex.Unlock()
	if !deferral.isUnready {
		return false
	}
	now := time.Now()
	if deferral.start.IsZero() {
		deferral.start = now
		deferral.progressAt = now
	}
	if chunkCount != deferral.chunkCount {
		deferral.chunkCount = chunkCount
		deferral.progressAt = now
	}
	return now.Sub(deferral.start) < maxDeferralTime && now.Sub(deferral.progressAt) < DefaultSilenceTimeout
}

package fleet

import (
	"context"
	"sync"
	"time"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/record"
)

const (
	defaultMemoryLimitBytes = 96e9
	// An update is held by its workstation and by its gateway.
	copiesPerUpdate = 2
	// Updates get half of the limit, and three quarters in a stall. The rest is for the validators' shards, models and
	// garbage.
	memoryDivisor = 2
	stallFactor   = 1.5
	// stallInterval is the time without any finished upload after which one more hospital is admitted.
	stallInterval = 2 * time.Second
)

// ResolveMemoryLimit returns limitBytes or, if that is 0, the default for this machine.
func ResolveMemoryLimit(limitBytes int64) int64 {
	if limitBytes == 0 {
		limitBytes = defaultMemoryLimitBytes
		if machineBytes := record.DescribeMachine().MemoryBytes; machineBytes > 0 {
			limitBytes = min(limitBytes, machineBytes*3/4)
		}
	}
	return limitBytes
}

// computeCapacity returns how many updates may be in flight.
func computeCapacity(limitBytes int64, parameterCount int) int {
	limitBytes = ResolveMemoryLimit(limitBytes)
	return max(1, int(limitBytes/memoryDivisor)/(copiesPerUpdate*parameterCount*field.ElementSize))
}

type waveKey struct{ round, hospital int }

// wave is the uploaders of one hospital in one round.
type wave struct {
	remainingCount       int
	isQueued, isAdmitted bool
	admitted             chan struct{}
}

// admission bounds the updates in memory. It admits whole hospitals in order of arrival, because a gateway holds
// its members' updates until their batch is sealed. A hospital of any size is admitted while there is any room, and
// workstations that wait for an unreachable gateway hold up others for stallInterval only.
type admission struct {
	capacity       int
	countUploaders func(waveKey) int

	mutex       sync.Mutex
	waves       map[waveKey]*wave
	queue       []*wave
	activeCount int
	stallTimer  *time.Timer
}

func newAdmission(capacity int, countUploaders func(waveKey) int) *admission {
	limiter := &admission{capacity: capacity, countUploaders: countUploaders, waves: map[waveKey]*wave{}}
	limiter.stallTimer = time.AfterFunc(time.Hour, func() {
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		if len(limiter.queue) > 0 && float64(limiter.activeCount) < stallFactor*float64(limiter.capacity) {
			limiter.admitFirst()
		}
		limiter.admitWaves()
	})
	return limiter
}

func (limiter *admission) getWave(key waveKey) *wave {
	if limiter.waves[key] == nil {
		limiter.waves[key] = &wave{remainingCount: limiter.countUploaders(key), admitted: make(chan struct{})}
	}
	return limiter.waves[key]
}

// waitForAdmission returns once the workstations of key may allocate their updates.
func (limiter *admission) waitForAdmission(ctx context.Context, key waveKey) error {
	limiter.mutex.Lock()
	own := limiter.getWave(key)
	if !own.isQueued {
		own.isQueued, limiter.queue = true, append(limiter.queue, own)
		limiter.admitWaves()
	}
	limiter.mutex.Unlock()
	select {
	case <-own.admitted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// release must be called once by each uploader of key, whether or not it was admitted.
func (limiter *admission) release(key waveKey) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	own := limiter.getWave(key)
	if own.remainingCount--; own.remainingCount == 0 {
		delete(limiter.waves, key)
	}
	if own.isAdmitted {
		limiter.activeCount--
		limiter.admitWaves()
	}
}

func (limiter *admission) admitWaves() {
	for len(limiter.queue) > 0 && limiter.activeCount < limiter.capacity {
		limiter.admitFirst()
	}
	if limiter.stallTimer.Stop(); len(limiter.queue) > 0 {
		limiter.stallTimer.Reset(stallInterval)
	}
}

func (limiter *admission) admitFirst() {
	first := limiter.queue[0]
	first.isAdmitted, limiter.queue = true, limiter.queue[1:]
	limiter.activeCount += first.remainingCount
	close(first.admitted)
}

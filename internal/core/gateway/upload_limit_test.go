package gateway

import (
	"math/rand/v2"
	"testing"
	"time"
)

// linkModel gives each upload its workstation's rate, and scales all down to the shared link. Rates are in MB/s.
type linkModel struct {
	getWorkstationRate func(index int, random *rand.Rand) float64
	getLinkRate        func(elapsed time.Duration, random *rand.Rand) float64
}

// runUploads returns when the last upload of 20 MB has ended, and the most uploads at once, both apart from those below
// 0.01 MB/s. Without isLimited, only the limit on new uploads applies.
func (model linkModel) runUploads(seed uint64, isLimited bool) (elapsed time.Duration, maxActiveCount int) {
	const workstationCount, updateSize, step = 400, 20.0, 50 * time.Millisecond
	type transfer struct {
		rate, missingSize float64
		startedAt         time.Duration
	}
	random := rand.New(rand.NewPCG(seed, 0))
	var queued, active []*transfer
	pendingCount := 0
	for index := range workstationCount {
		queued = append(queued, &transfer{rate: model.getWorkstationRate(index, random), missingSize: updateSize})
		if queued[index].rate >= 0.01 {
			pendingCount++
		}
	}
	limit := uploadLimit{sampleInterval: time.Second, isEnabled: true}
	var linkRate float64
	var idleTime time.Duration
	for ; pendingCount > 0 && elapsed < time.Hour; elapsed += step {
		if elapsed%time.Second == 0 {
			linkRate = model.getLinkRate(elapsed, random)
		}
		limit.update(time.Unix(0, 0).Add(elapsed))
		newCount, offeredRate := 0, 0.0
		for index, running := range active {
			receivedBytes := int64((updateSize - running.missingSize) * 1e6)
			limit.countUpload(uint32(index), receivedBytes, elapsed-running.startedAt, idleTime)
			if elapsed-running.startedAt < time.Second {
				newCount++
			}
		}
		for ; len(queued) > 0 && newCount < maxOwnUploadCount &&
			(!isLimited || limit.hasRoom()); newCount++ {
			queued[0].startedAt = elapsed
			active = append(active, queued[0])
			queued = queued[1:]
			limit.countUpload(uint32(len(active)), 0, 0, 0)
		}
		activeCount := 0
		for _, running := range active {
			offeredRate += running.rate
			if running.rate >= 0.01 {
				activeCount++
			}
		}
		maxActiveCount = max(maxActiveCount, activeCount)
		idleTime += step
		if linkRate > 0 {
			idleTime = 0
		}
		var remaining []*transfer
		for _, running := range active {
			size := running.rate * min(1, linkRate/offeredRate) * step.Seconds()
			limit.receivedBytes.Add(int64(size * 1e6))
			running.missingSize -= size
			if running.missingSize > 0 {
				remaining = append(remaining, running)
			} else {
				pendingCount--
			}
		}
		active = remaining
	}
	return elapsed, maxActiveCount
}

func TestUploadLimitUsesSlowLinksAndSparesAFullOne(t *testing.T) {
	useRates := func(first, later float64) func(int, *rand.Rand) float64 {
		return func(index int, _ *rand.Rand) float64 {
			if index < 100 {
				return first
			}
			return later
		}
	}
	varyRate := func(lowest, highest float64) func(time.Duration, *rand.Rand) float64 {
		return func(_ time.Duration, random *rand.Rand) float64 { return lowest + (highest-lowest)*random.Float64() }
	}
	pauseRegularly := func(elapsed time.Duration, _ *rand.Rand) float64 {
		if elapsed%(7*time.Second) >= 5*time.Second {
			return 0
		}
		return 125
	}
	mixRates := func(_ int, random *rand.Rand) float64 { return []float64{1.25, 12.5, 125}[random.IntN(3)] }
	for name, test := range map[string]struct {
		model          linkModel
		maxActiveCount int
		maxSlowdown    float64
	}{
		"full link":             {linkModel{useRates(125, 125), varyRate(125, 125)}, 96, 1.02},
		"full link with noise":  {linkModel{useRates(125, 125), varyRate(60, 125)}, 176, 1.02},
		"full link with pauses": {linkModel{useRates(125, 125), pauseRegularly}, 128, 1.02},
		"slow links":            {linkModel{useRates(1.25, 1.25), varyRate(1250, 1250)}, 400, 1.1},
		"slow links fill it":    {linkModel{useRates(1.25, 1.25), varyRate(250, 250)}, 304, 1.3},
		"slow links exceed it":  {linkModel{useRates(1.25, 1.25), varyRate(125, 125)}, 200, 1.25},
		"fast ones first":       {linkModel{useRates(125, 1.25), varyRate(1250, 1250)}, 400, 1.1},
		"slower ones later":     {linkModel{useRates(2.5, 1.25), varyRate(1250, 1250)}, 400, 1.1},
		"mixed links":           {linkModel{mixRates, varyRate(1250, 1250)}, 400, 1.1},
		"trickling ones first":  {linkModel{useRates(0.001, 125), varyRate(125, 125)}, 128, 1.1},
	} {
		for seed := range uint64(5) {
			elapsed, activeCount := test.model.runUploads(seed, true)
			unlimited, _ := test.model.runUploads(seed, false)
			if activeCount > test.maxActiveCount || elapsed.Seconds() > test.maxSlowdown*unlimited.Seconds() {
				t.Errorf("%s, seed %d: up to %d uploads took %v, expected up to %d within %g times %v",
					name, seed, activeCount, elapsed, test.maxActiveCount, test.maxSlowdown, unlimited)
			}
		}
	}
}

func TestOnlyATrickleThatWouldMissTheLastBatchIsRestarted(t *testing.T) {
	const sizeBytes, fastRate, window = 20_000_000, 5e6, 5 * time.Second
	for name, test := range map[string]struct {
		bytesPerSecond int64
		bestUploadRate float64
		remainingTime  time.Duration
		isRestarted    bool
	}{
		"trickle":           {25_000, fastRate, time.Minute, true},
		"trickle with time": {25_000, fastRate, time.Hour, false},
		"all are as slow":   {25_000, 50_000, time.Minute, false},
		"slow link":         {250_000, fastRate, time.Minute, false},
	} {
		start := time.Unix(1, 0)
		upload := &Upload{parameterCount: sizeBytes / 4, stallTimeout: time.Second}
		upload.windowStart = start
		upload.isReading.Store(true)
		upload.receivedBytes.Store(test.bytesPerSecond * int64(window/time.Second))
		limit := uploadLimit{wasSaturated: true, bestUploadRate: test.bestUploadRate}
		now := start.Add(window)
		if actual := limit.isBackingOff(upload, now, now.Add(test.remainingTime)); actual != test.isRestarted {
			t.Errorf("%s: isBackingOff is %t, expected %t", name, actual, test.isRestarted)
		}
	}
}

func TestEachCongestionLowersTheLimitAgain(t *testing.T) {
	limit := uploadLimit{sampleInterval: time.Second, isEnabled: true}
	now := time.Unix(1, 0)
	runSamples := func(sampleCount, uploadCount, stalledCount int, sizeBytes int64) {
		for range sampleCount {
			limit.receivedBytes.Add(sizeBytes)
			now = now.Add(time.Second)
			limit.update(now)
			for index := range uploadCount {
				var idleTime time.Duration
				if index < stalledCount {
					idleTime = 300 * time.Millisecond
				}
				limit.countUpload(uint32(index), 0, 0, idleTime)
			}
		}
	}
	runSamples(4, 64, 30, 125e6)
	runSamples(4, 24, 0, 40e6) // A slow period lowers the reference.
	runSamples(1, 48, 0, 125e6)
	runSamples(3, 48, 20, 125e6)
	runSamples(1, 30, 0, 125e6)
	if limit.hasRoom() {
		t.Errorf("the limit is %d after the second congestion, expected less than 30", limit.probeCount)
	}
	runSamples(6, 30, 0, 40e6)
	if limit.hasRoom() {
		t.Errorf("the limit is %d after the link has slowed down, expected less than 30", limit.probeCount)
	}
}

func TestWindowsOfACongestedLinkTogetherHoldItsQueueTime(t *testing.T) {
	const linkBytesPerSecond = 12_000_000
	limit := uploadLimit{sampleInterval: time.Second, isEnabled: true}
	now := time.Unix(1, 0)
	for _, step := range []struct{ uploadCount, stalledCount, expectedBytes int }{
		{64, 0, 0}, {64, 20, 1875}, {24, 0, 5000}, {2, 0, 60_000},
	} {
		for range 3 {
			now = now.Add(time.Second)
			limit.update(now)
			limit.receivedBytes.Add(linkBytesPerSecond)
			for index := range step.uploadCount {
				var idleTime time.Duration
				if index < step.stalledCount {
					idleTime = 2 * time.Second
				}
				limit.countUpload(uint32(index), 0, 0, idleTime)
			}
		}
		body := (&Upload{limit: &limit}).startBody(now)
		if actual := body.GetWindowShareBytes(); actual != step.expectedBytes {
			t.Errorf("%+v: each window has %d bytes", step, actual)
		}
	}
}

func TestPausedUploadCountsAsProgress(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		upload := &Upload{}
		upload.startBody(time.Unix(1, 0)).isPaused.Store(isPaused)
		if actual := upload.recordProgress(1); actual != isPaused {
			t.Errorf("recordProgress is %t with isPaused=%t, expected the same", actual, isPaused)
		}
	}
}

// The limit reaches 400 only on separate links, where stalls show an outage.
func TestStallsPauseNoUploadOnSeparateLinks(t *testing.T) {
	for uploadCount, expected := range map[int]bool{96: true, 400: false} {
		limit := uploadLimit{sampleInterval: time.Second, isEnabled: true}
		now := time.Unix(1, 0)
		for range 2 {
			limit.update(now)
			for index := range uploadCount {
				limit.countUpload(uint32(index), 0, 0, 2*time.Second)
			}
		}
		upload := &Upload{stallTimeout: time.Second}
		body := upload.startBody(now)
		limit.updatePause(upload, now)
		if actual := body.IsPaused(); actual != expected {
			t.Errorf("IsPaused is %t beside %d stalled uploads, expected %t", actual, uploadCount, expected)
		}
	}
}

func TestPauseDoesNotCountAsAStall(t *testing.T) {
	limit := uploadLimit{sampleInterval: time.Second, isEnabled: true, wasCongested: true, isPausing: true}
	now := time.Unix(1, 0)
	limit.update(now)
	for index := range congestedUploadCount {
		limit.countUpload(uint32(index), 0, 0, 0)
	}
	upload := &Upload{stallTimeout: time.Second}
	body := upload.startBody(now)
	for _, elapsed := range []time.Duration{0, time.Minute} {
		limit.updatePause(upload, now.Add(elapsed))
		if idleTime := upload.getIdleTime(now.Add(elapsed)); !body.IsPaused() || idleTime != 0 {
			t.Errorf("after %v, IsPaused=%t and idleTime=%v, expected true and 0", elapsed, body.IsPaused(), idleTime)
		}
	}
}

func TestOnlyAnExtensibleBoundLimitsTheUploadsToItsTime(t *testing.T) {
	for _, needsExtension := range []bool{false, true} {
		limit := uploadLimit{isEnabled: true, wasShared: true, needsExtension: needsExtension, missingBytes: 20e6}
		limit.totalRates[0] = 10e6
		limit.setTimeLimit(time.Second)
		if actual := limit.isOverCapacity(); actual != needsExtension {
			t.Errorf("isOverCapacity is %t with needsExtension=%t, expected the same", actual, needsExtension)
		}
	}
}

package gateway

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// congestedUploadCount workstations may always upload. It exceeds the 16 faulty ones that the bounds cover.
	congestedUploadCount = 24
	// An upload that starts beside fewer than maxLargeWindowCount others may have a window of any size.
	maxLargeWindowCount = 8
	// uploadLimitGain is the limit over the number of uploads that the link has carried at the reference rate.
	uploadLimitGain = 2
	// The limit grows in steps of probeStepGain times the uploads beyond maxOwnUploadCount, within these bounds.
	probeStepGain, minProbeStep, maxProbeStep = 3, 32, 100
	// A total rate of minRateGrowth times the peak shows that the link had room for the further uploads.
	minRateGrowth = 1.08
	// An upload that is slowUploadDivisor times slower than the reference is limited by its own link.
	slowUploadDivisor = 8
	// rateSampleCount samples outlast a pause of the process or of the network.
	rateSampleCount = 3
	// An upload has stalled after TCP's minRetransmissionTimeout, once the reference rate gives minStallBytes.
	minRetransmissionTimeout, minStallBytes = 200 * time.Millisecond, 512 << 10
	// A congested link stalls more than one in stalledShareDivisor uploads.
	stalledShareDivisor = 8
	// backoffStallFactor stall timeouts are longer than the first four retransmissions of a packet.
	backoffStallFactor = 4
	// After a congestion, all windows together hold what the link carries in maxQueueTime.
	maxQueueTime = 10 * time.Millisecond
	// maxTrickleBytesPerSecond is two of the largest packets.
	maxTrickleBytesPerSecond = 128 << 10
	// Without an approved rate, a link that carries less than minLinkBytesPerSecond counts as idle. The waiting uploads
	// then start at the latest when the bound has time for overdueUploadCount.
	minLinkBytesPerSecond, overdueUploadCount = 1 << 20, 16
	// Uploads share a link if their mean rate has been below sharedRateFactor times the reference.
	sharedRateFactor = 0.8
	// A full link carries at least fullRateFactor times its earlier total rate.
	fullRateFactor = 0.9
)

// uploadLimit keeps the uploads of a large own hospital from overflowing the queue of a link that they share, where
// lost packets would stall them and their heartbeats. It gives each a small window, and limits their number. Hundreds
// of separate slow links must all be used, so the limit grows while that raises the total rate
// (journal/bug-uploads-congest-the-local-network.md).
type uploadLimit struct {
	sampleInterval time.Duration
	// isEnabled is set if the roster has at least membership.LargeHospitalSize workstations of the hospital.
	isEnabled bool
	// receivedBytes and uploadTime, the sum over all uploads, are those since sampledAt. Connections add to the former.
	receivedBytes atomic.Int64
	uploadTime    time.Duration
	sampledAt     time.Time
	// activeCount uploads were running at countedAt, of which stalledCount received nothing and slowCount little.
	activeCount, stalledCount, slowCount int
	countedAt                            time.Time
	// workstations is the set of their senders.
	workstations map[uint32]bool
	// averageRates holds their rates since their starts, for those that have run for half of sampleInterval.
	averageRates []float64
	// totalRates and uploadRates hold the latest samples in bytes a second, of all uploads and of the average one.
	totalRates, uploadRates [rateSampleCount]float64
	sampleCount             int
	// referenceRate is the rate of an upload without competition, and peakRate the highest total since that was set.
	referenceRate, peakRate float64
	// bestUploadRate and bestTotalRate are the highest samples of the phase.
	bestUploadRate, bestTotalRate float64
	// assumedRate is that of the local network in the hospital's bound.
	assumedRate float64
	// windowShareBytes is that of each running upload, and connections read it.
	windowShareBytes atomic.Int64
	// probeCount is the limit that the rates allow, or 0. It is at most stepLimit.
	probeCount, stepLimit int
	wasCongested          bool
	// isPausing is set by a congestion of few uploads. The limit reaches more only on separate links, where stalls show
	// an outage.
	isPausing bool
	// wasSaturated is set once maxOwnUploadCount uploads have run at once.
	wasSaturated bool
	// wasShared is set once further uploads have slowed the others.
	wasShared bool
	// needsExtension is set while early credits would extend the bound. Otherwise a pause could only delay an upload.
	needsExtension bool
	// The running uploads lack missingBytes. The link carries capacityBytes before their batch is due.
	missingBytes, capacityBytes int64
}

// setTimeLimit follows update. remainingTime is the time in which the running uploads should end.
func (limit *uploadLimit) setTimeLimit(remainingTime time.Duration) {
	limit.capacityBytes = int64(slices.Max(limit.totalRates[:]) * remainingTime.Seconds())
}

// isOverCapacity reports whether a further upload would keep the running ones from ending in time.
func (limit *uploadLimit) isOverCapacity() bool {
	return limit.needsExtension && limit.wasShared && !limit.isLinkIdle() &&
		!limit.hasUnusedRate(limit.bestTotalRate) && limit.missingBytes > limit.capacityBytes
}

// hasUnusedRate reports whether the total has fallen below both earlierRate and the rate that the bound needs, without
// a congestion. The uploads' own links then limit them (journal/bug-queue-starves-separate-slow-links.md).
func (limit *uploadLimit) hasUnusedRate(earlierRate float64) bool {
	return !limit.wasCongested && slices.Max(limit.totalRates[:]) < fullRateFactor*min(earlierRate, limit.assumedRate)
}

func (limit *uploadLimit) isLinkIdle() bool {
	return limit.sampleCount > 0 && slices.Max(limit.totalRates[:]) < minLinkBytesPerSecond
}

func (limit *uploadLimit) getMinCount() int {
	if limit.wasCongested {
		return congestedUploadCount
	}
	return maxOwnUploadCount
}

func (limit *uploadLimit) hasRoom() bool {
	return !limit.isEnabled || len(limit.workstations) < congestedUploadCount ||
		limit.activeCount-limit.slowCount < max(limit.getMinCount(), limit.probeCount) && !limit.isOverCapacity()
}

// needsSmallWindow reports whether the next upload gets a limited TCP window.
func (limit *uploadLimit) needsSmallWindow() bool {
	return limit.isEnabled && limit.activeCount >= maxLargeWindowCount
}

// updatePause precedes countUpload. After a congestion, the uploads beyond the limit wait for the earlier ones, because
// they would otherwise cause losses until they end. One that has stalled adds no load, and may need a new connection.
func (limit *uploadLimit) updatePause(upload *Upload, now time.Time) {
	body := upload.body
	if body.isPaused.Load() {
		upload.resetProgress(now)
	}
	isPausing := limit.isPausing || limit.isOverCapacity()
	body.isPaused.Store(isPausing && !limit.hasRoom() && !body.isOverdue && !upload.isStalled(now))
}

// countUpload takes a running upload of workstation that has received sizeBytes in age, and nothing in idleTime.
func (limit *uploadLimit) countUpload(workstation uint32, sizeBytes int64, age, idleTime time.Duration) {
	limit.workstations[workstation] = true
	limit.activeCount++
	if 2*age >= limit.sampleInterval {
		limit.averageRates = append(limit.averageRates, float64(sizeBytes)/age.Seconds())
	}
	// A slow link is idle between two packets, so only a longer gap shows a loss.
	isStalled := idleTime > limit.sampleInterval ||
		idleTime > minRetransmissionTimeout && limit.referenceRate*idleTime.Seconds() > minStallBytes
	isSlow := age > limit.sampleInterval && slowUploadDivisor*float64(sizeBytes) < limit.referenceRate*age.Seconds()
	if isStalled {
		limit.stalledCount++
	} else if isSlow && !limit.wasCongested {
		limit.slowCount++
	}
}

// isBackingOff reports whether upload has stalled in a phase in which many have shared the link, or trickles and would
// miss lastSealTime. After repeated losses, TCP's timers and rate estimate can outlast the phase, whereas a new
// connection starts at once.
func (limit *uploadLimit) isBackingOff(upload *Upload, now, lastSealTime time.Time) bool {
	window := backoffStallFactor * upload.stallTimeout
	isTrickling := false
	if elapsed := now.Sub(upload.windowStart); elapsed > window {
		receivedBytes := upload.receivedBytes.Load()
		rate := float64(receivedBytes-upload.windowStartBytes) / elapsed.Seconds()
		missingBytes := float64(int64(upload.GetSizeBytes()) - receivedBytes)
		isTrickling = rate < min(maxTrickleBytesPerSecond, limit.bestUploadRate/slowUploadDivisor) &&
			rate*lastSealTime.Sub(now).Seconds() < missingBytes
		upload.windowStart = now
		upload.windowStartBytes = receivedBytes
	}
	hasStalled := upload.getIdleTime(now) > window
	return limit.wasSaturated && upload.isReading.Load() && !upload.isSpooling.Load() && (hasStalled || isTrickling)
}

// update takes a sample once sampleInterval has passed. The caller then calls countUpload for each running upload.
func (limit *uploadLimit) update(now time.Time) {
	if limit.uploadTime == 0 {
		limit.sampledAt = limit.countedAt
	}
	limit.uploadTime += time.Duration(limit.activeCount) * now.Sub(limit.countedAt)
	if limit.activeCount > congestedUploadCount && stalledShareDivisor*limit.stalledCount > limit.activeCount {
		limit.wasCongested = true
		limit.isPausing = limit.activeCount-limit.slowCount <= uploadLimitGain*maxOwnUploadCount
		limit.referenceRate = max(limit.referenceRate, uploadLimitGain*limit.peakRate/congestedUploadCount)
		limit.probeCount = 0
	}
	if limit.wasCongested {
		queueBytes := limit.bestTotalRate * maxQueueTime.Seconds()
		limit.windowShareBytes.Store(int64(queueBytes) / int64(max(1, limit.activeCount)))
	}
	limit.wasSaturated = limit.wasSaturated || limit.activeCount >= maxOwnUploadCount
	limit.countedAt = now
	limit.activeCount = 0
	limit.stalledCount = 0
	limit.slowCount = 0
	limit.missingBytes = 0
	limit.workstations = map[uint32]bool{}
	averageRates := limit.averageRates
	limit.averageRates = averageRates[:0]
	elapsed := now.Sub(limit.sampledAt)
	if limit.uploadTime == 0 || elapsed < limit.sampleInterval {
		return
	}
	totalRate := float64(limit.receivedBytes.Swap(0)) / elapsed.Seconds()
	limit.addSample(totalRate, subtractTrickles(limit.uploadTime.Seconds()/elapsed.Seconds(), totalRate, averageRates))
	limit.uploadTime = 0
}

// subtractTrickles returns meanCount without the uploads that are far below the mean rate. They do not use the link,
// and would lower the reference, and so raise the limit of the others.
func subtractTrickles(meanCount, totalRate float64, averageRates []float64) float64 {
	remainingCount := meanCount
	for _, rate := range averageRates {
		if slowUploadDivisor*rate < totalRate/meanCount {
			remainingCount--
		}
	}
	return max(remainingCount, min(1, meanCount))
}

func (limit *uploadLimit) addSample(totalRate, meanCount float64) {
	uploadRate := totalRate / meanCount
	limit.totalRates[limit.sampleCount%rateSampleCount] = totalRate
	limit.uploadRates[limit.sampleCount%rateSampleCount] = uploadRate
	limit.sampleCount++
	// The reference falls only while few uploads run or the link has room, so competition cannot raise the limit.
	// After a congestion, a low total is more likely a link that has slowed down, which further uploads would overload.
	isHalfIdle := !limit.wasCongested && slices.Max(limit.totalRates[:]) < limit.peakRate/uploadLimitGain
	if int(meanCount) <= limit.getMinCount() || isHalfIdle || limit.hasUnusedRate(limit.peakRate) {
		limit.referenceRate = slices.Max(limit.uploadRates[:])
		limit.peakRate = 0
	}
	limit.referenceRate = max(limit.referenceRate, uploadRate)
	limit.wasShared = limit.wasShared || uploadRate < sharedRateFactor*limit.referenceRate
	limit.bestUploadRate = max(limit.bestUploadRate, uploadRate)
	limit.bestTotalRate = max(limit.bestTotalRate, totalRate)
	hasGrown := limit.peakRate > 0 && totalRate > minRateGrowth*limit.peakRate
	limit.peakRate = max(limit.peakRate, totalRate)
	switch {
	case limit.referenceRate == 0:
		limit.probeCount = int(uploadLimitGain * meanCount)
	case limit.sampleCount > 1:
		// The first sample includes the start of the connections, so it underestimates the reference.
		carriedCount := totalRate / limit.referenceRate
		limit.stepLimit = max(limit.stepLimit, int(carriedCount+computeProbeStep(carriedCount)))
		if hasGrown {
			// The further uploads may have slower links than the first.
			limit.stepLimit = max(limit.stepLimit, int(meanCount)+maxOwnUploadCount)
		}
		limit.probeCount = min(int(uploadLimitGain*carriedCount), limit.stepLimit)
	}
}

// computeProbeStep returns by how much the limit exceeds carriedCount. The first step is small, because a full link
// stays at it. The later ones are bounded, because the last exceeds the capacity of a shared link.
func computeProbeStep(carriedCount float64) float64 {
	return min(max(minProbeStep, probeStepGain*(carriedCount-maxOwnUploadCount)), maxProbeStep)
}

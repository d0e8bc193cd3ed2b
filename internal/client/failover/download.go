package failover

import (
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// DownloadTimeout is the time without progress after which the download of a model starts at another gateway too.
const DownloadTimeout = 2 * MinStallTimeout

// Download extends the deadlines of a model's download. All workstations of a hospital share one link with their
// gateway, so a second download slows the first one of each of them (journal/model-downloads.md).
type Download struct {
	hospitals []membership.Hospital
	own       *membership.Hospital
	sizeBytes int64
	// waitEnd bounds the wait for an own gateway that states progress and never answers.
	waitEnd time.Time
}

// NewDownload describes a download of the model of opening by a workstation of hospital, which opening must list.
func NewDownload(now time.Time, opening *protocol.Opening, hospital string) *Download {
	download := &Download{hospitals: opening.Hospitals, sizeBytes: int64(opening.Manifest.GetFileSize())}
	download.own = &opening.Hospitals[membership.FindHospital(opening.Hospitals, hospital)]
	settings := &opening.Settings
	roundTime := time.Duration(settings.CheckInTimeout + settings.SubmitTimeout + settings.RoundPeriod)
	download.waitEnd = now.Add(roundTime + download.computeTransferTime(hospital))
	return download
}

// SetSize replaces the size of the model with that of another file of the study.
func (download *Download) SetSize(sizeBytes int) { download.sizeBytes = int64(sizeBytes) }

// computeTransferTime returns the time in which the slower approved link carries a copy for each workstation.
func (download *Download) computeTransferTime(sourceHospital string) time.Duration {
	rate := download.own.GetLinkBytesPerSecond()
	if index := membership.FindHospital(download.hospitals, sourceHospital); index >= 0 {
		rate = min(rate, download.hospitals[index].GetLinkBytesPerSecond())
	}
	return time.Duration(int64(download.own.Quota)*download.sizeBytes/rate) * time.Second
}

// RecordFetching reports that the gateway of attempt is receiving data from its peers. That counts only at an own
// gateway, whose link no other source avoids.
func (download *Download) RecordFetching(now time.Time, attempt *Attempt) {
	if attempt.IsAtOwnGateway() && now.Before(download.waitEnd) {
		attempt.extendDeadline(now, DownloadTimeout)
		attempt.fetchingUntil = now.Add(2 * attempt.operation.machine.config.SilenceTimeout)
	}
}

// RecordBodyStart reports that the gateway of attempt has begun to send the model.
func (download *Download) RecordBodyStart(now time.Time, attempt *Attempt) {
	if !attempt.hasBodyStarted {
		attempt.extendDeadline(now, DownloadTimeout+download.computeTransferTime(attempt.Gateway.Hospital))
	}
	attempt.hasBodyStarted = true
}

func (attempt *Attempt) extendDeadline(now time.Time, timeout time.Duration) {
	if end := now.Add(timeout); end.After(attempt.deadline) {
		attempt.deadline = end
		attempt.stallAt = end
	}
	attempt.withdrawSubstitutes(now)
}

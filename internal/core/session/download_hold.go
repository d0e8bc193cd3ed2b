package session

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// minDownloadHold is for how long a process that is catching up holds its workstations' downloads at least.
	minDownloadHold = 30 * time.Second
	// A packed aggregate is at least about one part in aggregateRatio of the averaged tensors.
	aggregateRatio = 4
)

// downloadHold bounds that time. A process that never catches up may still receive chunks, which would keep its
// workstations from other hospitals in every round. The hold lasts as long as their own downloads would have.
type downloadHold struct {
	// start is the time of the first held download since the process last served the round or heard no validator.
	start time.Time
	// isCounted marks the workstations whose downloads linkTime includes.
	isCounted map[identity.PublicKey]bool
	linkTime  time.Duration
}

// holdDownload reports whether request waits for the process to catch up, instead of being refused. Each workstation
// would otherwise download the model over the hospital's link. It still leaves if the heartbeats state no progress.
func (manager *Manager) holdDownload(request *Request) bool {
	if request.Operation != protocol.GetArtifact || !request.IsFromOwnWorkstation() || !request.Source.IsCatchingUp() {
		return false
	}
	hold, now := &manager.downloadHold, manager.host.Now()
	if hold.isCounted == nil {
		*hold = downloadHold{start: now, isCounted: map[identity.PublicKey]bool{}}
	}
	// Without a validator no chunk arrives, so the workstation needs no refusal to leave.
	if !request.Source.IsAnyValidatorConnected() {
		hold.start = now
	}
	if !hold.isCounted[request.Key] {
		hold.isCounted[request.Key] = true
		hold.linkTime += request.estimateRemoteDownloadTime()
	}
	return now.Sub(hold.start) < minDownloadHold+hold.linkTime
}

// estimateRemoteDownloadTime returns the time of an aggregate on the hospital's link, or 0 for an unknown study.
func (request *Request) estimateRemoteDownloadTime() time.Duration {
	access := request.getAccess()
	self, isEnrolled := access.Context.FindGateway(access.Self)
	study := access.Context.Membership.GetStudy(request.Study)
	if study == nil || !isEnrolled {
		return 0
	}
	bytesPerSecond := access.Context.Membership.Hospitals[self.GetHospital()].GetLinkBytesPerSecond()
	return time.Duration(study.Manifest.GetAveragedSize()/aggregateRatio) * time.Second / time.Duration(bytesPerSecond)
}

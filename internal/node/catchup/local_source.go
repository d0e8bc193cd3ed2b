package catchup

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// localRate is that of a hospital's own network.
const localRate host.Rate = 1e9 / 8

// localFetch is a standby's attempt to get an artifact from its own validator, so that it enters the hospital once.
type localFetch struct {
	digest wire.Digest
	// deadline is when other hospitals are asked. retryAt is the time of the next request.
	deadline, retryAt time.Time
}

func (service *Service) isStandby() bool { return service.GetOwnValidator() != service.Self }

// requestLocally asks a standby's own validator for digest when that is due, and reports whether to wait for it.
func (service *Service) requestLocally(digest wire.Digest, sizeBytes int) (isPending bool) {
	validator := service.GetOwnValidator()
	if !service.Peers.IsConnected(validator) || !service.isCurrent(service.Peers.GetStatus(validator)) {
		return false
	}
	now := service.Host.Now()
	local := &service.local
	if local.digest != digest {
		timeout := transfer.StallTimeout + localRate.ComputeTime(2*sizeBytes)
		*local = localFetch{digest: digest, deadline: now.Add(timeout)}
	}
	if !now.Before(local.deadline) {
		return false
	}
	if !now.Before(local.retryAt) {
		local.retryAt = local.deadline
		service.Host.Send(validator, wire.NewMessage(wire.KindArtifactRequest, digest))
	}
	service.RequestUpdate(local.retryAt.Sub(now))
	return true
}

// scheduleLocalRetry takes the answer that from lacks digest. The votes of a quorum end a round, so up to a third of
// the validators are still computing the model when their standbys ask for it.
func (service *Service) scheduleLocalRetry(from identity.PublicKey, digest wire.Digest) {
	if from == service.GetOwnValidator() && digest == service.local.digest {
		service.local.retryAt = service.Host.Now().Add(minRepeatInterval)
	}
}

package catchup

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
)

// longerLog is the longest certified log that a peer has shown while the own one was shorter.
type longerLog struct {
	holder identity.PublicKey
	head   auditlog.Head
}

// IsBehind reports whether a quorum of the latest known epoch has certified more entries than the own log has.
func (service *Service) IsBehind() bool {
	head := service.longer.head
	return head.Size > service.GetState().Frontier.Size && head.Epoch == service.reported.GetEpoch()
}

// FindLongerLog returns the peer that has shown the log for which IsBehind holds, if this validator has stopped
// catching up.
func (service *Service) FindLongerLog() (holder identity.PublicKey, isFound bool) {
	return service.longer.holder, service.IsBehind() && service.isStalled()
}

// ForgetLongerLog ends IsBehind until a peer shows a longer log again.
func (service *Service) ForgetLongerLog() { service.longer = longerLog{} }

// HandleCheckpoint compares a checkpoint that comes without a request, which cannot reach a peer that has moved. A peer
// gets one such comparison in each heartbeat interval.
func (service *Service) HandleCheckpoint(from identity.PublicKey, checkpoint string) {
	exchange := service.exchanges[from]
	now := service.Host.Now()
	if now.Sub(exchange.checkpointAt) < peers.IdleInterval {
		return
	}
	exchange.checkpointAt = now
	service.exchanges[from] = exchange
	local := service.getLocalHistory()
	service.Host.Go(func() func() {
		result := local.compareHistory(&History{Checkpoint: checkpoint})
		head := local.verifyLongerLog(result.verifier, checkpoint)
		return func() {
			service.recordLongerLog(from, head)
			if result.conflict != nil {
				service.Halt(result.conflict)
			}
		}
	})
}

// verifyLongerLog returns the head of checkpoint if it is longer than the local log and verifier, which may be nil,
// accepts it. Otherwise it returns the empty head.
func (local localHistory) verifyLongerLog(verifier *auditlog.Verifier, checkpoint string) auditlog.Head {
	head, err := auditlog.ParseHead(checkpoint)
	if err != nil || verifier == nil || head.Size <= local.head.Size {
		return auditlog.Head{}
	}
	_, err = verifier.VerifyCheckpoint(checkpoint)
	if err != nil {
		return auditlog.Head{}
	}
	return head
}

func (service *Service) recordLongerLog(holder identity.PublicKey, head auditlog.Head) {
	known := service.longer.head
	if head.Epoch > known.Epoch || head.Epoch == known.Epoch && head.Size > known.Size {
		service.longer = longerLog{holder: holder, head: head}
	}
}

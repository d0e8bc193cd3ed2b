package catchup

import (
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// historyExchange is the state of the comparisons with one peer.
type historyExchange struct {
	wasConnected, isRequested, isForgeryLogged bool
	// isDivergent is set while the peer's last answer gives errUnverifiedHistory. The peer is then asked for all its
	// epochs: at once unless wasAskedForAllEpochs, and otherwise in its turn.
	isDivergent, wasAskedForAllEpochs bool
	// branch is nil unless that answer has proven a second start of a trusted epoch.
	branch *auditlog.Conflict
	// awaitedEpoch is the latest epoch of which a proof was expected from the peer, and awaitedUntil ends that wait.
	awaitedEpoch uint64
	awaitedUntil time.Time
	// checkpointAt is when the peer's last unrequested checkpoint was compared.
	checkpointAt time.Time
}

// GetReportedEpoch returns the latest epoch that this validator has accepted or that a peer has proven.
func (service *Service) GetReportedEpoch() uint64 { return service.reported.GetEpoch() }

// requestHistories asks each peer that has just connected or claims an unknown epoch, and one more at each heartbeat.
// That one may be silent, because a validator that has found a conflict sends nothing but its history.
func (service *Service) requestHistories() {
	if trusted := service.Certifier.GetVerifier(); trusted != service.mergedTrust {
		service.mergedTrust = trusted
		service.recordEpochs(trusted)
	}
	now := service.Host.Now()
	sources := service.ListSources()
	periodicIndex := -1
	if period := now.Truncate(peers.IdleInterval); !period.Equal(service.historyPeriod) {
		service.historyPeriod = period
		service.historyCursor++
		periodicIndex = service.historyCursor % len(sources)
	}
	for index, key := range sources {
		exchange := service.exchanges[key]
		isConnected := service.Peers.IsConnectedAt(key, now)
		isDue := index == periodicIndex || isConnected && !exchange.wasConnected
		if service.hasNewEpochClaim(key) {
			exchange.awaitedEpoch = service.Certifier.GetProvenEpoch() + 1
			exchange.awaitedUntil = now.Add(transfer.StallTimeout)
			isDue = true
		}
		if isDue || exchange.isDivergent && !exchange.wasAskedForAllEpochs {
			request := service.getLocalHistory().makeRequest()
			if exchange.isDivergent {
				request.KnownEpoch = 0
				exchange.wasAskedForAllEpochs = true
			}
			exchange.isRequested = true
			service.Host.Send(key, wire.NewMessage(wire.KindHistoryRequest, request))
		}
		exchange.wasConnected = isConnected
		service.exchanges[key] = exchange
	}
}

// hasNewEpochClaim reports whether peer claims an unproven epoch and has not been awaited for it. A peer is awaited
// once for each epoch, so neither its false claims nor its reconnections hold up a snapshot again and again.
func (service *Service) hasNewEpochClaim(peer identity.PublicKey) bool {
	provenEpoch := service.Certifier.GetProvenEpoch()
	return service.Peers.GetStatus(peer).Epoch > provenEpoch && service.exchanges[peer].awaitedEpoch <= provenEpoch &&
		service.Peers.IsConnected(peer)
}

// isHistoryAwaited reports whether a peer may be about to prove that the latest known epoch has ended. A validator
// that was offline across the end has no other way to learn that this epoch's keys no longer count.
func (service *Service) isHistoryAwaited() bool {
	now := service.Host.Now()
	connectTimeout := peers.IdleInterval
	if service.IsReturning() {
		connectTimeout = peers.ContactTimeout
	}
	isStarting := now.Sub(service.startedAt) <= connectTimeout
	return slices.ContainsFunc(service.ListSources(), func(key identity.PublicKey) bool {
		exchange := service.exchanges[key]
		isUnasked := isStarting && !exchange.wasConnected || service.hasNewEpochClaim(key)
		return isUnasked || now.Before(exchange.awaitedUntil)
	})
}

// serveHistory sends the latest checkpoint, with what the peer needs to compare it with its own log.
func (service *Service) serveHistory(from identity.PublicKey, message wire.Message, request *HistoryRequest) {
	local := service.getLocalHistory()
	service.serveFromWorker(from, message, func() *wire.Message {
		return new(wire.NewMessage(wire.KindHistory, local.answerRequest(*request)))
	})
}

// handleHistory compares a requested history with the local one.
func (service *Service) handleHistory(from identity.PublicKey, history *History) {
	exchange := service.exchanges[from]
	if !exchange.isRequested {
		return
	}
	exchange.isRequested = false
	service.exchanges[from] = exchange
	local := service.getLocalHistory()
	service.Host.Go(func() func() {
		result := local.compareHistory(history)
		head := local.verifyLongerLog(result.verifier, history.Checkpoint)
		branch := local.findBranch(result.err)
		return func() {
			service.recordLongerLog(from, head)
			service.applyComparison(from, result, branch)
		}
	})
}

func (service *Service) applyComparison(from identity.PublicKey, result comparison, branch *auditlog.Conflict) {
	exchange := service.exchanges[from]
	exchange.isDivergent = errors.Is(result.err, errUnverifiedHistory)
	exchange.branch = branch
	exchange.awaitedUntil = time.Time{}
	_, isBranch := errors.AsType[*auditlog.BranchError](result.err)
	if (isBranch || errors.Is(result.err, auditlog.ErrEndedEpoch)) && !exchange.isForgeryLogged {
		exchange.isForgeryLogged = true
		service.Logger.Warn("a peer serves another history, signed with the keys of an ended epoch",
			"peer", from, "error", result.err)
	}
	service.exchanges[from] = exchange
	if result.conflict != nil {
		service.Halt(result.conflict)
	} else if result.verifier != nil {
		service.recordEpochs(result.verifier)
	}
}

func (service *Service) recordEpochs(verifier *auditlog.Verifier) {
	if verifier == service.reported {
		return
	}
	merged, conflict := mergeEpochs(service.reported, verifier)
	if conflict != nil {
		service.Halt(conflict)
		return
	}
	service.reported = merged
}

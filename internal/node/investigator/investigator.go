// Package investigator is a validator's role in the investigation of the previous round. It releases its shares of the
// selected mask layer, recovers that layer's keys, and votes on the commitments that it has recomputed.
package investigator

import (
	"log/slog"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	// shareTimeout is how long the shares of a connected quorum may fail to open the layer before the others count as
	// lost. Within the fault limit, the shares of the honest validators always open it.
	shareTimeout = 10 * time.Minute
	// absenceTimeout replaces it for a sampled round if only stopped validators have not released their shares. That
	// round has shown no fault, and the next one is investigated in its place.
	absenceTimeout = 45 * time.Second
)

// Config holds the dependencies of an Investigator.
type Config struct {
	Host   host.Host
	Store  store.Store
	Ledger deadline.Ledger
	Peers  *peers.Table
	Logger *slog.Logger
	State  *round.State
	// Self is this validator's index.
	Self identity.ValidatorIndex
	// RequestUpdate asks the owner to call Update after delay.
	RequestUpdate func(delay time.Duration)
}

// Investigator serves one round.
type Investigator struct {
	Config
	hasReleased, hasReportedLoss bool
	// isWorking is set while a worker recovers the secrets or recomputes commitments.
	isWorking bool
	// attemptedCount releases were ordered at the last attempt to recover secrets, which is nil until one succeeds.
	attemptedCount int
	secrets        []escrow.Scalar
	// areSharesLost is set once the missing releases cannot open the layer either.
	areSharesLost bool
	// lossSuspectedAt is the start of shareTimeout, and absentSince that of absenceTimeout, or zero.
	lossSuspectedAt, absentSince time.Time
	// voteCount counts the submitted findings, and lastVote is the digest of the latest.
	voteCount int
	lastVote  wire.Digest
	// nextOffset counts the parts, from index Self on, that this validator has computed or skipped.
	nextOffset int
	// isClosed cancels the work in progress.
	isClosed atomic.Bool
}

// Close stops all work, once the round has ended or a snapshot has replaced it.
func (investigator *Investigator) Close() { investigator.isClosed.Store(true) }

// Update takes the next step. isOpeningCertified reports that a quorum has signed the digest of the round's snapshot.
func (investigator *Investigator) Update(isOpeningCertified bool) {
	current := investigator.State.Investigation
	switch {
	case current == nil || investigator.isClosed.Load():
	case !current.IsOpen():
		investigator.Close()
		investigator.Logger.Info("investigation ended", "round", current.Roster.Domain.Round,
			"outcome", current.Outcome, "guilty", current.GuiltyHospitals)
		investigator.Host.Go(func() func() {
			custody.DeleteEndedRounds(investigator.Store, investigator.State.Domain.Round)
			return nil
		})
	case !isOpeningCertified:
		// One honest validator that had derived the other layer would, with f faulty ones, open both. So it releases
		// nothing until a quorum has derived the same snapshot.
	case !investigator.hasReleased:
		investigator.releaseShares()
	case investigator.isWorking:
	case investigator.secrets == nil:
		investigator.updateRecovery()
	case investigator.voteCount == 1 && investigator.Ledger.IsPending(investigator.lastVote):
	// The first votes of the peers are ordered at about the same time, and usually leave nothing to do.
	default:
		investigator.startVote()
	}
}

func (investigator *Investigator) releaseShares() {
	current := investigator.State.Investigation
	investigator.hasReleased = true
	if current.HasReleased(investigator.Self) {
		return
	}
	investigator.runWork(func() func() {
		body := wire.Encode(custody.ReleaseLayer(investigator.Store, current.Subject))
		return func() { investigator.Ledger.Submit(protocol.PayloadLayerShares, body) }
	})
}

// updateRecovery tries to recover the secrets whenever more shares are ordered.
func (investigator *Investigator) updateRecovery() {
	current := investigator.State.Investigation
	if current.CountReleases() == investigator.attemptedCount {
		investigator.updateLoss()
		return
	}
	investigator.attemptedCount = current.CountReleases()
	shares := append([][]byte(nil), current.Shares...)
	investigator.runWork(func() func() {
		secrets, _ := escrow.RecoverSecrets(identity.GetThreshold(len(shares)), current.ListTargets(), shares)
		areSharesLost := secrets == nil && hasTooFewShares(shares, len(current.ListTargets()))
		return func() { investigator.secrets, investigator.areSharesLost = secrets, areSharesLost }
	})
}

// hasTooFewShares reports whether one of secretCount secrets stays below the threshold even if each holder without an
// element in releases has its share. Only a holder's first release counts, so waiting could not change that.
func hasTooFewShares(releases [][]byte, secretCount int) bool {
	for index := range secretCount {
		shareCount := 0
		for _, release := range releases {
			if release == nil || escrow.Scalar(release[index*escrow.ScalarLength:]) != (escrow.Scalar{}) {
				shareCount++
			}
		}
		if shareCount < identity.GetThreshold(len(releases)) {
			return true
		}
	}
	return false
}

// updateLoss follows a failed attempt. It asks to end the investigation once no further shares can be expected.
func (investigator *Investigator) updateLoss() {
	committee := investigator.State.Committee
	now := investigator.Host.Now()
	isSuspected := investigator.attemptedCount >= committee.GetQuorum() && investigator.Peers.HasQuorum(committee)
	if !isSuspected || investigator.lossSuspectedAt.IsZero() {
		investigator.lossSuspectedAt = now
	}
	if !isSuspected || investigator.absentSince.IsZero() || investigator.isMissingHolderConnected() {
		investigator.absentSince = now
	}
	isFinal := investigator.attemptedCount == len(committee.Keys) || investigator.areSharesLost ||
		investigator.State.Investigation.IsSampled &&
			now.Sub(investigator.absentSince) >= investigator.Peers.ScaleTimeout(absenceTimeout)
	if !investigator.hasReportedLoss && (isFinal || now.Sub(investigator.lossSuspectedAt) >= shareTimeout) {
		investigator.hasReportedLoss = true
		investigator.Ledger.Submit(protocol.PayloadFindings, wire.Encode(protocol.Findings{AreSharesLost: true}))
	}
}

// isMissingHolderConnected reports whether a validator whose shares are not ordered is heard.
func (investigator *Investigator) isMissingHolderConnected() bool {
	for index, key := range investigator.State.Committee.Keys {
		if !investigator.State.Investigation.HasReleased(identity.ValidatorIndex(index)) &&
			investigator.Peers.IsConnected(key) {
			return true
		}
	}
	return false
}

// startVote recomputes the next undecided parts from this validator's index on. The first vote has f+1 parts, so that
// those of all validators decide everything. Later ones replace missing votes. They start small, because the peers may
// only be a little slower, and grow, so that a validator needs few payloads even for all parts.
func (investigator *Investigator) startVote() {
	current := investigator.State.Investigation
	committee := investigator.State.Committee
	maxPartCount := investigator.voteCount
	if maxPartCount == 0 {
		maxPartCount = committee.GetThreshold()
	}
	var partIndexes []int
	for ; investigator.nextOffset < len(committee.Keys) && len(partIndexes) < maxPartCount; investigator.nextOffset++ {
		index := (int(investigator.Self) + investigator.nextOffset) % len(committee.Keys)
		if current.NeedsVote(index, investigator.Self) {
			partIndexes = append(partIndexes, index)
		}
	}
	if len(partIndexes) == 0 {
		return
	}
	secrets := investigator.secrets
	investigator.runWork(func() func() {
		findings, err := computeFindings(current, partIndexes, secrets, &investigator.isClosed)
		return func() {
			if err != nil {
				// A quorum has verified all inputs, so more than f validators are faulty. No vote is better than a
				// wrong one.
				investigator.Logger.Error("cannot investigate", "round", current.Roster.Domain.Round, "error", err)
				findings = protocol.Findings{AreSharesLost: true}
				investigator.Close()
			}
			investigator.voteCount++
			investigator.lastVote = investigator.Ledger.Submit(protocol.PayloadFindings, wire.Encode(findings))
		}
	})
}

// runWork runs work outside the event loop, and its completion on the loop unless the investigator is closed by then.
func (investigator *Investigator) runWork(work func() (completion func())) {
	investigator.isWorking = true
	investigator.Host.Go(func() func() {
		completion := work()
		return func() {
			investigator.isWorking = false
			if !investigator.isClosed.Load() {
				completion()
				investigator.RequestUpdate(0)
			}
		}
	})
}

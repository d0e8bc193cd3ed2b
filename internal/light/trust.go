package light

import (
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// trust holds the epochs that the process has verified. After auditlog.TrustPeriod without a quorum, the keys of its
// latest epoch may all be faulty, so it gives every validator the time to prove a later one before it serves.
type trust struct {
	config   *core.Config
	peers    *peers.Table
	verifier *auditlog.Verifier
	// conflict is nil unless two different ends of one epoch are certified.
	conflict *auditlog.Conflict
	// confirmedAt is when the epoch was last known to be current. waitStart is zero unless the wait is in progress.
	confirmedAt, waitStart time.Time
	// polls describes the requests to the validators that claim a later epoch.
	polls    map[identity.PublicKey]poll
	polledAt time.Time
}

type poll struct {
	// query is zero once it is answered.
	query  wire.Digest
	sentAt time.Time
}

func loadTrust(config *core.Config, table *peers.Table, confirmedAt time.Time) (*trust, error) {
	proofs, err := config.TrustStore.LoadEpochs()
	if err != nil {
		return nil, err
	}
	verifier, err := core.LoadVerifier(config.Genesis, proofs)
	if err != nil {
		return nil, err
	}
	conflict, err := config.TrustStore.LoadConflict()
	return &trust{
		config: config, peers: table, verifier: verifier, conflict: conflict, confirmedAt: confirmedAt,
		polls: map[identity.PublicKey]poll{},
	}, err
}

func (trust *trust) isConfirmed() bool {
	return trust.config.Host.Now().Sub(trust.confirmedAt).Abs() < auditlog.TrustPeriod
}

func (trust *trust) update(validators []auditlog.EpochValidator) {
	now := trust.config.Host.Now()
	connectedCount := 0
	var claimants []identity.PublicKey
	for _, validator := range validators {
		trust.expirePoll(validator.Key, now)
		if !trust.peers.IsConnectedAt(validator.Key, now) {
			continue
		}
		connectedCount++
		if trust.peers.GetStatus(validator.Key).Epoch > trust.verifier.GetEpoch() {
			claimants = append(claimants, validator.Key)
		}
	}
	isFollowing := trust.isConfirmed() && trust.peers.HasQuorum(trust.verifier.GetCommittee())
	trust.pollClaimants(claimants, isFollowing)
	// A wait that started with the process could end before the network is up.
	if trust.isConfirmed() || connectedCount == 0 {
		trust.waitStart = time.Time{}
	} else if trust.waitStart.IsZero() {
		trust.waitStart = now
	}
	isUnanimous := connectedCount == len(validators) && len(claimants) == 0
	hasWaited := !trust.waitStart.IsZero() && now.Sub(trust.waitStart) >= trust.peers.GetContactTimeout()
	if isUnanimous || hasWaited || isFollowing {
		trust.confirmedAt = now.Round(0) // The wall clock also counts the time for which the machine is suspended.
	}
}

// pollClaimants asks all at once, so that faulty ones cannot delay an honest one. While the process follows a quorum,
// later epochs come with the reader's answers. It then asks them in turn, so that false answers cannot fill its link.
func (trust *trust) pollClaimants(claimants []identity.PublicKey, isFollowing bool) {
	const turnInterval = time.Minute
	now := trust.config.Host.Now()
	slices.SortStableFunc(claimants, func(left, right identity.PublicKey) int {
		return trust.polls[left].sentAt.Compare(trust.polls[right].sentAt)
	})
	for _, key := range claimants {
		hasTurn := !isFollowing || now.Sub(trust.polledAt) >= turnInterval
		if hasTurn && now.Sub(trust.polls[key].sentAt) >= transfer.StallTimeout {
			trust.pollValidator(key, now)
		}
	}
}

func (trust *trust) pollValidator(key identity.PublicKey, now time.Time) {
	// maxEpochBytes holds 500 epochs of 60 validators.
	const maxEpochBytes = 8 << 20
	trust.polledAt = now
	request := protocol.Request{Operation: protocol.GetCheckpoint, KnownEpoch: trust.verifier.GetEpoch()}
	query := wire.NewMessage(wire.KindQuery, protocol.Query{Client: trust.config.Key.GetPublicKey(), Request: request})
	trust.polls[key] = poll{query: wire.HashBytes(query.Header), sentAt: now}
	trust.config.Host.Send(key, query.WithMaxAnswerBytes(maxEpochBytes))
}

// expirePoll keeps a faulty claimant from saving its answer for a flood.
func (trust *trust) expirePoll(key identity.PublicKey, now time.Time) {
	last := trust.polls[key]
	if last.query != (wire.Digest{}) && now.Sub(last.sentAt) > trust.peers.GetContactTimeout() {
		trust.polls[key] = poll{sentAt: last.sentAt}
		transfer.Inbox{Host: trust.config.Host, Kind: wire.KindQueryAnswer}.Decline(key)
	}
}

// handleAnswer follows the epochs of an answer to a poll, and ignores any other answer.
func (trust *trust) handleAnswer(from identity.PublicKey, answer *protocol.QueryAnswer) {
	pending := trust.polls[from]
	if pending.query == (wire.Digest{}) || pending.query != answer.Query {
		return
	}
	pending.query = wire.Digest{}
	trust.polls[from] = pending
	trust.followEpochs(answer.Response.Epochs)
}

// followEpochs accepts proofs if they are valid.
func (trust *trust) followEpochs(proofs []auditlog.Proof) {
	extended, err := trust.verifier.ExtendStrict(proofs)
	if branch, isBranch := errors.AsType[*auditlog.BranchError](err); isBranch {
		trust.haltOnConflict(&auditlog.Conflict{
			Reason: branch.Error(), OwnEpochs: trust.verifier.Rewind(branch.Epoch).ListEpochProofs(0),
			OwnCheckpoint: branch.Known.GetCheckpoint(), OtherCheckpoint: branch.Other.GetCheckpoint(),
			OtherEpochs: append(trust.verifier.Rewind(branch.Epoch-1).ListEpochProofs(0), branch.Other),
		})
	}
	if err != nil || extended == trust.verifier {
		return
	}
	requireSaved(trust.config.TrustStore.SaveEpochs(extended.ListEpochProofs(0)))
	trust.verifier = extended
	trust.waitStart = time.Time{}
}

// haltOnConflict stops serving until the operator has removed the evidence. The first evidence stays.
func (trust *trust) haltOnConflict(conflict *auditlog.Conflict) {
	if trust.conflict != nil {
		return
	}
	trust.conflict = conflict
	trust.config.Logger.Error("the ledger has two certified histories, so this gateway has stopped; "+
		"run 'fedledger doctor'", "reason", conflict.Reason)
	requireSaved(trust.config.TrustStore.SaveConflict(conflict))
}

func requireSaved(err error) {
	if err != nil {
		panic(&store.Failure{Operation: "write the trust file", Cause: err})
	}
}

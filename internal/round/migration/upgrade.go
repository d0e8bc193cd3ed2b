package migration

import (
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

var errInterrupted = errors.New("the validators were upgraded from protocol version 1 during the round")

// Upgrade applies the first block with a payload of the current version, and returns its entries and the snapshot from
// which the current rules start.
//
// A round with check-ins fails and keeps its credits. No share of it is released after the upgrade, so none can
// complete a pair with one that version 1 released. A round without check-ins opens again under its number, unless
// a change waits for its end.
func (round *Round) Upgrade(block *protocol.FinalizedBlock) (entries [][]byte, nextSnapshot []byte) {
	round.appendEntry(auditlog.Upgrade{
		Header:   auditlog.Header{Type: auditlog.TypeUpgrade, Round: round.start.Domain.Round},
		Protocol: Version + 1,
	})
	var next snapshot
	switch {
	case len(round.checkIns) > 0:
		round.endWithoutAggregate(auditlog.OutcomeFailed, errInterrupted)
		next = round.buildNextSnapshot(block)
	case round.isChangeWaiting():
		round.endWithoutAggregate(auditlog.OutcomeAborted, errEndedForChange)
		next = round.buildNextSnapshot(block)
	default:
		next = round.copySnapshot(block)
	}
	next.Version = Version + 1
	return round.takeEntries(), wire.Encode(next)
}

// copySnapshot returns the state after block as a snapshot of the same round. It keeps the departed validators,
// whose signatures the proof of the epoch may still need.
func (round *Round) copySnapshot(block *protocol.FinalizedBlock) snapshot {
	current := *round.start
	current.Height = block.Height
	current.Anchor = block.Anchor
	current.Frontier = round.frontier
	current.Certifier = *round.committee
	current.UnixMillis = round.unixMillis
	current.Governance = round.governance
	return current
}

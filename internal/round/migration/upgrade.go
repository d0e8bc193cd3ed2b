package migration

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// upgradeProtocol applies the first block with a payload of version, and returns the snapshot from which the rules of
// that version start.
//
// A round with check-ins fails and keeps its credits. No share of it is released after the upgrade, so none can
// complete a pair with one that was released before. A round without check-ins opens again under its number, unless
// a change or a suspension waits for its end. Each open investigation ends, which lifts its strikes.
func (round *Round) upgradeProtocol(block *protocol.FinalizedBlock, version int) (nextSnapshot []byte) {
	round.appendEntry(auditlog.Upgrade{Header: round.newHeader(auditlog.TypeUpgrade), Protocol: version})
	for _, open := range round.investigations.Open {
		round.canceledRounds = append(round.canceledRounds, open.Round)
	}
	for index, open := range round.governance.Open {
		if open.Change.Kind == cancelInvestigation && open.Outcome == "" {
			round.governance.Open[index].Outcome = auditlog.OutcomeExpired
		}
	}
	switch {
	case len(round.checkIns) > 0:
		round.endWithoutAggregate(auditlog.OutcomeFailed,
			fmt.Errorf("the validators were upgraded from protocol version %d during the round", round.start.Version))
	case round.isChangeWaiting() || len(round.convicted) > 0:
		round.abortRound(errEndedForChange)
	}
	var next snapshot
	if round.result != nil {
		next = round.buildNextSnapshot(block)
	} else {
		round.finishInvestigations()
		next = round.copySnapshot(block)
	}
	next.Version = version
	if version > LastVersion {
		return next.encodeCurrentFields()
	}
	return wire.Encode(next)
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

package round

import (
	"cmp"
	"errors"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

var errUpgradedFromProtocol3 = errors.New("the validators were upgraded from protocol version 3 during the round")

// IsProtocol3 selects the earlier form of each rule that protocol 4 has changed.
func (snapshot *Snapshot) IsProtocol3() bool { return snapshot.Version == 3 }

// GetFirstProtocol4Round returns the first round that protocol 4 opened or, before the upgrade, the current round.
func (snapshot *Snapshot) GetFirstProtocol4Round() uint64 {
	return cmp.Or(snapshot.FirstProtocol4Round, snapshot.Domain.Round)
}

// protocol3Round executes a round that protocol 3 opened, up to the first block with a payload of the current version.
type protocol3Round struct{ state *State }

func (round protocol3Round) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	// Each version votes only for its own payload kinds and any two quorums share an honest validator, so all blocks
	// that protocol 3 certified precede the first payload of a later one.
	if protocol.FindLatestVersion(block.Payloads) > round.state.Snapshot.Version {
		next = round.upgradeProtocol(block)
		return round.state.newEntries, next
	}
	converted := *block
	converted.Payloads = nil
	for _, payload := range block.Payloads {
		if payload.Kind.GetVersion() == round.state.Snapshot.Version {
			current := *payload
			current.Kind += protocol.Version4KindOffset
			converted.Payloads = append(converted.Payloads, &current)
		}
	}
	return round.state.ExecuteBlock(&converted)
}

// upgradeProtocol returns the snapshot from which the current rules start. Validators delete all shares of an earlier
// version, so an open investigation and a round with check-ins fail. Any other round opens again under its number,
// unless a change or a suspension waits for its end.
func (round protocol3Round) upgradeProtocol(block *protocol.FinalizedBlock) (next *Snapshot) {
	state := round.state
	if state.Investigation.IsOpen() {
		state.Investigation.RecordFailure()
	}
	state.appendEntry(auditlog.Upgrade{Header: state.newHeader(auditlog.TypeUpgrade), Protocol: SnapshotVersion})
	switch {
	case len(state.CheckIns) > 0:
		state.failRound(errUpgradedFromProtocol3)
	case state.Governance.IsChangeWaiting() || len(state.ListGuiltyHospitals()) > 0:
		state.abortRound(ErrEndedForChange)
	}
	if state.Result != nil {
		next = state.buildNextSnapshot(block, SnapshotVersion)
	} else {
		next = round.buildReopenedSnapshot(block)
	}
	// No hospital is at fault for the failure of this round, but an earlier failure still needs its investigation.
	next.IsAfterFailure = state.isAfterFailure()
	return next
}

// buildReopenedSnapshot keeps the departed validators, whose signatures the proof of the epoch may still need.
func (round protocol3Round) buildReopenedSnapshot(block *protocol.FinalizedBlock) *Snapshot {
	state := round.state
	next := *state.Snapshot
	next.Version = SnapshotVersion
	next.Height = block.Height
	next.Anchor = block.Anchor
	next.Frontier = state.Frontier.Clone()
	next.Certifier = *state.Committee
	next.Governance = state.Governance.GetState()
	next.Investigation = nil
	return &next
}

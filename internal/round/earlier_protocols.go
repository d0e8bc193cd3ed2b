package round

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// IsProtocol3 selects the earlier form of each rule that protocol 4 has changed.
func (snapshot *Snapshot) IsProtocol3() bool { return snapshot.Version == 3 }

// IsBeforeProtocol5 selects the earlier form of each rule that protocol 5 has changed.
func (snapshot *Snapshot) IsBeforeProtocol5() bool { return snapshot.Version < 5 }

// GetFirstProtocol4Round returns the first round of protocol 4 or later or, before that upgrade, the current round.
func (snapshot *Snapshot) GetFirstProtocol4Round() uint64 {
	return cmp.Or(snapshot.FirstProtocol4Round, snapshot.Domain.Round)
}

// earlierRound executes a round that protocol 3 or 4 opened, up to the first block with a payload of a later version.
type earlierRound struct{ state *State }

func (round earlierRound) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	// Each version votes only for its own payload kinds and any two quorums share an honest validator, so all blocks
	// that one version certified precede the first payload of a later one.
	if version := protocol.FindLatestVersion(block.Payloads); version > round.state.Snapshot.Version {
		next = round.upgradeProtocol(block, version)
		return round.state.newEntries, next
	}
	converted := *block
	converted.Payloads = nil
	for _, payload := range block.Payloads {
		if payload.Kind.GetVersion() == round.state.Snapshot.Version {
			current := *payload
			current.Kind = payload.Kind.GetCurrentKind()
			converted.Payloads = append(converted.Payloads, &current)
		}
	}
	return round.state.ExecuteBlock(&converted)
}

// upgradeProtocol returns the snapshot from which the rules of version start. Validators delete all shares of an
// earlier one, so an open investigation and a round with check-ins fail. Any other round opens again under its number,
// unless a change or a suspension waits for its end.
func (round earlierRound) upgradeProtocol(block *protocol.FinalizedBlock, version int) (next *Snapshot) {
	state := round.state
	if state.Investigation.IsOpen() {
		state.Investigation.RecordFailure()
	}
	state.appendEntry(auditlog.Upgrade{Header: state.newHeader(auditlog.TypeUpgrade), Protocol: version})
	switch {
	case len(state.CheckIns) > 0:
		state.failRound(fmt.Errorf("the validators were upgraded from protocol version %d during the round",
			state.Snapshot.Version))
	case state.Governance.IsChangeWaiting() || len(state.ListGuiltyHospitals()) > 0:
		state.abortRound(ErrEndedForChange)
	}
	if state.Result != nil {
		next = state.buildNextSnapshot(block, version)
	} else {
		next = round.buildReopenedSnapshot(block)
		next.Version = version
	}
	// No hospital is at fault for the failure of this round, but an earlier failure still needs its investigation.
	next.IsAfterFailure = state.isAfterFailure()
	return next
}

// buildReopenedSnapshot keeps the departed validators, whose signatures the proof of the epoch may still need.
func (round earlierRound) buildReopenedSnapshot(block *protocol.FinalizedBlock) *Snapshot {
	state := round.state
	next := *state.Snapshot
	next.Height = block.Height
	next.Anchor = block.Anchor
	next.Frontier = state.Frontier.Clone()
	next.Certifier = *state.Committee
	next.Governance = state.Governance.GetState()
	next.Investigation = nil
	return &next
}

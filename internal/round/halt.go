package round

import (
	"errors"

	"tavora.example/fedledger/internal/protocol"
)

// errHaltEnded is the abort reason of a halted round.
var errHaltEnded = errors.New("a quorum ended the halt without an upgrade")

// executeHaltedPayload is the only rule of a halted round: a quorum of idle notices ends it. Until then the log and the
// state are those of the snapshot, so a later release needs no other rule of this one to continue the ledger.
func (state *State) executeHaltedPayload(payload *protocol.Payload) {
	if payload.Kind == protocol.PayloadIdleNotice && state.countNotice(payload) {
		state.abortRound(errHaltEnded)
	}
}

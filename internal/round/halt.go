package round

import (
	"errors"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
)

// errHaltEnded is the abort reason of a halted round.
var errHaltEnded = errors.New("a quorum ended the halt without an upgrade")

// executeHaltedPayload has the only rules of a halted round: a quorum of idle notices ends it, and revocations wait for
// that end. Until then the log is that of the snapshot, so a later release needs no other rule to continue the ledger.
func (state *State) executeHaltedPayload(payload *protocol.Payload) {
	switch {
	case payload.Kind == protocol.PayloadIdleNotice && state.countNotice(payload):
		state.abortRound(errHaltEnded)
	case payload.Kind == protocol.PayloadGovernance && !state.Snapshot.IsBeforeProtocol6():
		hospital := payload.Author.GetGateway().GetHospital()
		state.Governance.ChargePayload(hospital, len(payload.Body))
		state.Governance.ExecuteSubmission(hospital, decodeValidated[governance.Submission](payload))
	}
}

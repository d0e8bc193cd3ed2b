package governance

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// ErrHalted refuses each action but EndHalt in the round that follows an applied HaltLedger.
var ErrHalted = errors.New("a quorum has halted the ledger for an upgrade, so nothing changes until a quorum of " +
	"validators has upgraded or has run 'fedledger governance end-halt'")

var errNotHalted = errors.New("the ledger is not halted for an upgrade")

// RecordHalt marks the round as halted. It precedes the round's first action.
func (executor *Executor) RecordHalt() { executor.isHalted = true }

// checkHaltedAction is CheckAction in a halted round.
func (executor *Executor) checkHaltedAction(hospital identity.HospitalIndex, action *Action) error {
	switch record := &executor.current.Hospitals[hospital]; {
	case !action.EndHalt:
		return ErrHalted
	case record.IsMember:
		return fmt.Errorf("hospital %q is a member, and only hospitals with a validator vote", record.Name)
	}
	return nil
}

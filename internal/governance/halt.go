package governance

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// ErrHalted refuses each action but EndHalt and a revocation in the round that follows an applied HaltLedger.
var ErrHalted = errors.New("a quorum has halted the ledger for an upgrade, so it takes only revocations until " +
	"a quorum of validators has upgraded or has run 'fedledger governance end-halt'")

var errNotHalted = errors.New("the ledger is not halted for an upgrade")

// RecordHalt marks the round as halted. It precedes the round's first action.
func (executor *Executor) RecordHalt() { executor.isHalted = true }

// IsRevocation reports whether action only revokes workstations or a standby.
func (action *Action) IsRevocation() bool { return len(action.Revoke) > 0 || action.RevokeStandby }

// isAllowedInHalt admits the revocations. They append no entry before the round ends, so the halted log stays final.
func (executor *Executor) isAllowedInHalt(action *Action) bool {
	return action.IsRevocation() && !executor.isBeforeProtocol6
}

// checkHaltedAction is CheckAction in a halted round.
func (executor *Executor) checkHaltedAction(hospital identity.HospitalIndex, action *Action) error {
	switch record := &executor.current.Hospitals[hospital]; {
	case executor.isAllowedInHalt(action):
		_, err := executor.prepareOwnAction(hospital, action)
		return err
	case !action.EndHalt:
		return ErrHalted
	case record.IsMember:
		return fmt.Errorf("hospital %q is a member, and only hospitals with a validator vote", record.Name)
	}
	return nil
}

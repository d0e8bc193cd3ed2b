package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/durable"
)

const lockPollInterval = 50 * time.Millisecond

// lockActions waits until no other command with keyDirectory submits an action. Concurrent commands would sign the
// same index, and the ledger charges the member's quota for each payload, although it executes only one.
func lockActions(ctx context.Context, keyDirectory string) (unlock func(), err error) {
	for {
		unlock, err = durable.LockDirectory(keyDirectory, durable.ExclusiveLock)
		if err == nil {
			return unlock, nil
		}
		if !errors.Is(err, durable.ErrLocked) {
			return func() {}, nil // A file system without locks must not prevent a revocation.
		}
		if cause := waitForDelay(ctx, lockPollInterval); cause != nil {
			return nil, fmt.Errorf("wait for another command that has locked %s: %w", keyDirectory, cause)
		}
	}
}

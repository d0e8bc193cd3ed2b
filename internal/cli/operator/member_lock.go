package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"tavora.example/fedledger/internal/durable"
)

const (
	lockPollInterval = 50 * time.Millisecond
	// lockRenewalInterval is the period with which a lock's holder updates the directory's modification time.
	lockRenewalInterval = time.Second
	// lockRenewalTimeout is the time without a renewal after which the holder counts as stopped, as by SIGTSTP.
	lockRenewalTimeout = 10 * time.Second
)

// actionLock is the lease under which a command submits a member's action. The zero value holds no lock.
type actionLock struct {
	directory string

	mutex      sync.Mutex
	unlock     func()
	timer      *time.Timer
	renewedAt  time.Time
	wasExpired bool
}

// lockActions waits until no other running command with directories submits an action. Concurrent commands would sign
// the same index, and the ledger charges the member's quota for each payload, although it executes only one.
func lockActions(ctx context.Context, directories []string) (*actionLock, error) {
	// The lock on a later directory serializes the commands that bypass a stopped holder.
	for _, directory := range directories {
		unlock, err := waitForLock(ctx, directory)
		if err != nil {
			return nil, err
		}
		if unlock != nil {
			lock := &actionLock{directory: directory, unlock: unlock, renewedAt: time.Now()}
			lock.renewLease()
			return lock, nil
		}
	}
	return &actionLock{}, nil // An unavailable lock must not prevent a revocation.
}

// waitForLock returns a nil unlock if the file system has no locks, or after lockRenewalTimeout without a renewal.
func waitForLock(ctx context.Context, directory string) (unlock func(), err error) {
	var modifiedAt time.Time
	for changedAt := time.Now(); ; {
		unlock, err = durable.LockDirectory(directory, durable.ExclusiveLock)
		if !errors.Is(err, durable.ErrLocked) {
			return unlock, nil
		}
		now := time.Now()
		if info, err := os.Stat(directory); err == nil && !info.ModTime().Equal(modifiedAt) {
			modifiedAt, changedAt = info.ModTime(), time.Now()
		}
		if now.Sub(changedAt) >= lockRenewalTimeout {
			return unlock, nil
		}
		if cause := waitForDelay(ctx, lockPollInterval); cause != nil {
			return nil, fmt.Errorf("wait for another command that has locked %s: %w", directory, cause)
		}
	}
}

func (lock *actionLock) renewLease() {
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	if lock.unlock == nil {
		return
	}
	now := time.Now()
	_ = os.Chtimes(lock.directory, time.Time{}, now) // After a failure, other commands bypass this one.
	lock.wasExpired = lock.wasExpired || time.Since(lock.renewedAt) >= lockRenewalTimeout
	lock.renewedAt = now
	lock.timer = time.AfterFunc(lockRenewalInterval, lock.renewLease)
}

// hasExpired reports whether the renewals have ever paused for lockRenewalTimeout.
func (lock *actionLock) hasExpired() bool {
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	return lock.unlock != nil && (lock.wasExpired || time.Since(lock.renewedAt) >= lockRenewalTimeout)
}

func (lock *actionLock) releaseLease() {
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	if lock.unlock != nil {
		lock.timer.Stop()
		lock.unlock()
		lock.unlock = nil
	}
}

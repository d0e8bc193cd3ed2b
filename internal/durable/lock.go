package durable

import "errors"

// LockMode states whether other processes may hold a lock at the same time.
type LockMode int

// A shared lock excludes only exclusive ones.
const (
	SharedLock LockMode = iota
	ExclusiveLock
)

// ErrLocked reports a conflicting lock.
var ErrLocked = errors.New("another process holds the lock")

// LockDirectory takes an advisory lock on directory without waiting. It lasts until unlock or the end of the process.
func LockDirectory(directory string, mode LockMode) (unlock func(), err error) {
	return lockDirectory(directory, mode)
}

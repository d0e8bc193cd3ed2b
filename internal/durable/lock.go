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

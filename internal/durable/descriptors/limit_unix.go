//go:build unix

package descriptors

import "syscall"

// getLimit returns the soft limit, which the Go runtime has raised as far as the hard limit allows.
func getLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, maxLimit))
}

//go:build unix

package localcluster

import "syscall"

// requestShutdown reaches a paused process too.
func (process *Process) requestShutdown() {
	process.Signal(syscall.SIGTERM)
	process.Signal(syscall.SIGCONT)
}

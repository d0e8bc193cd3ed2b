package localcluster

import "syscall"

// requestShutdown kills the process, because Windows has no SIGTERM.
func (process *Process) requestShutdown() { process.Signal(syscall.SIGKILL) }

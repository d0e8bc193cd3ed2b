package localcluster

import "syscall"

// newProcessAttributes keeps Ctrl-C away from the child, which its parent stops in order, and kills it if the parent
// dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

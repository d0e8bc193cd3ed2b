//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves the child in its parent's process group, so that the terminal's signals end both.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

//go:build !linux

package transport

// LimitReceiveWindow does nothing on a system that cannot undo the limit.
func (*Connection) LimitReceiveWindow(bool) {}

// ShareReceiveWindow does nothing either.
func (*Connection) ShareReceiveWindow(int) {}

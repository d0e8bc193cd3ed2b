//go:build linux && !race

package transport

import (
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Package net tells the Go scheduler of each read and write as if it could block. That wakes the runtime's monitor
// thread, which then polls every 20 µs and hands the caller's processor to another thread. A socket is non-blocking,
// so the calls here skip that step (journal/round-cpu.md). The race detector needs the annotations of package net.

// readSocket is connection.Read.
func readSocket(connection net.Conn, buffer []byte) (int, error) {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP || len(buffer) == 0 {
		return connection.Read(buffer)
	}
	count, err := transferBytes(tcpConnection, unix.SYS_READ, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// writeSocket is connection.Write, except that concurrent calls may interleave their bytes.
func writeSocket(connection net.Conn, data []byte) (totalCount int, err error) {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection.Write(data)
	}
	for totalCount < len(data) && err == nil {
		var count int
		count, err = transferBytes(tcpConnection, unix.SYS_WRITE, data[totalCount:])
		totalCount += count
	}
	return totalCount, err
}

// transferBytes reads or writes a prefix of buffer, which is not empty, once connection is ready.
func transferBytes(connection *net.TCPConn, systemCall uintptr, buffer []byte) (int, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	// The garbage collector cannot interrupt a raw call, so its length is limited.
	length := uintptr(min(len(buffer), socketBufferSize))
	var count uintptr
	var errno unix.Errno
	tryTransfer := func(descriptor uintptr) (isDone bool) {
		for {
			count, _, errno = unix.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&buffer[0])), length)
			if errno != unix.EINTR {
				return errno != unix.EAGAIN
			}
		}
	}
	operation := "read"
	if systemCall == unix.SYS_READ {
		err = raw.Read(tryTransfer)
	} else {
		operation = "write"
		err = raw.Write(tryTransfer)
	}
	if err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, &net.OpError{
			Op: operation, Net: "tcp", Source: connection.LocalAddr(), Addr: connection.RemoteAddr(),
			Err: os.NewSyscallError(operation, errno),
		}
	}
	return int(count), nil
}

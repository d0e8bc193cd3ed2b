package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connectOverLoopback(t *testing.T) (local, remote *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	local, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	remote, err = listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(local.Close(), remote.Close()) })
	return local, remote
}

func TestSocketTransfersMoreThanTheKernelBuffers(t *testing.T) {
	local, remote := connectOverLoopback(t)
	expected := make([]byte, 32<<20+1)
	_, _ = rand.Read(expected)
	writeResult := make(chan error, 1)
	go func() {
		_, err := writeSocket(local, expected)
		writeResult <- errors.Join(err, local.Close())
	}()
	actual, err := io.ReadAll(&timedSocket{Conn: remote})
	err = errors.Join(err, <-writeResult)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the %d written bytes", len(actual), err, len(expected))
	}
}

func TestSocketCountsTheBytesWrittenBeforeADeadline(t *testing.T) {
	local, remote := connectOverLoopback(t)
	_ = local.SetDeadline(time.Now().Add(50 * time.Millisecond))
	expectedCount, writeErr := writeSocket(local, make([]byte, 128<<20))
	_, readErr := readSocket(local, make([]byte, 1))
	if !errors.Is(writeErr, os.ErrDeadlineExceeded) || !errors.Is(readErr, os.ErrDeadlineExceeded) {
		t.Fatalf("write error is %v and read error %v, expected expired deadlines", writeErr, readErr)
	}
	_ = local.Close()
	actualCount, err := io.Copy(io.Discard, remote)
	if err != nil || int(actualCount) != expectedCount {
		t.Fatalf("read %d bytes with error %v, expected %d", actualCount, err, expectedCount)
	}
}

func TestSocketReportsAResetAndItsOwnClosing(t *testing.T) {
	local, remote := connectOverLoopback(t)
	_ = errors.Join(remote.SetLinger(0), remote.Close())
	_, err := readSocket(local, make([]byte, 1))
	if _, isSystemError := errors.AsType[*os.SyscallError](err); !isSystemError {
		t.Errorf("error after a reset is %v, expected that of the system call", err)
	}
	_ = local.Close()
	_, err = writeSocket(local, []byte{0})
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("error after Close is %v, expected net.ErrClosed", err)
	}
}

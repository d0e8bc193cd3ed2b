package byzantine

import (
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const (
	// Each of replayingConnectionCount connections to a victim is replaced after replayDelay: 1,000 a second.
	replayingConnectionCount = 100
	replayDelay              = 100 * time.Millisecond
	// With stalledHandshakeCount each, four flooders take all of a victim's unauthenticated connections.
	stalledHandshakeCount = 1024
	// stalledHandshakeBytes is nearly the largest certificate that crypto/tls buffers.
	stalledHandshakeBytes = 240 << 10
)

// startHandshakeFlood makes victim compute handshakes that never finish, and buffer certificates that never end.
func (adversary *Adversary) startHandshakeFlood(
	ctx context.Context, victim membership.Hospital, group *sync.WaitGroup,
) {
	start := func(connectionCount int, delay time.Duration, use func(net.Conn)) {
		for range connectionCount {
			group.Go(func() { repeatUntilCanceled(ctx, delay, func() { useSocket(ctx, victim, use) }) })
		}
	}
	start(replayingConnectionCount, replayDelay, adversary.replayClientHello)
	start(stalledHandshakeCount, floodRedialDelay, adversary.stallHandshake)
}

// getSocketSlots leaves a quarter of the descriptors to the flooder's own validator, which exits without them.
var getSocketSlots = sync.OnceValue(func() *semaphore.Weighted {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return semaphore.NewWeighted(int64(min(limit.Cur, math.MaxInt32)) * 3 / 4)
})

func useSocket(ctx context.Context, victim membership.Hospital, use func(net.Conn)) {
	slots := getSocketSlots()
	if slots.Acquire(ctx, 1) != nil {
		return
	}
	defer slots.Release(1)
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", victim.Address)
	if err != nil {
		return
	}
	// A reset leaves no local port in TIME_WAIT.
	_ = socket.(*net.TCPConn).SetLinger(0)
	closeSocket := func() { _ = socket.Close() }
	defer closeSocket()
	defer context.AfterFunc(ctx, closeSocket)()
	use(socket)
}

// replayClientHello costs the victim a key exchange and a signature, and the flooder neither.
func (adversary *Adversary) replayClientHello(socket net.Conn) {
	_, _ = socket.Write(getClientHello()) // The read fails too.
	if _, err := socket.Read(make([]byte, 1)); err == nil {
		adversary.countAction(scenario.HandshakeFlood, "answered_handshakes")
	}
}

var getClientHello = sync.OnceValue(func() []byte {
	socket := &recordingSocket{}
	_ = tls.Client(socket, &tls.Config{ServerName: "validator"}).Handshake() // It fails after its first write.
	return socket.firstWrite
})

// recordingSocket fails each write.
type recordingSocket struct {
	net.Conn
	firstWrite []byte
}

func (socket *recordingSocket) Write(content []byte) (int, error) {
	if socket.firstWrite == nil {
		socket.firstWrite = slices.Clone(content)
	}
	return 0, io.ErrClosedPipe
}

func (adversary *Adversary) stallHandshake(socket net.Conn) {
	adversary.countAction(scenario.HandshakeFlood, "stalled_handshakes")
	certificate := tls.Certificate{
		Certificate: [][]byte{zeroChunk[:stalledHandshakeBytes]}, PrivateKey: adversary.key.GetEd25519(),
	}
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}
	if tls.Client(&truncatingSocket{socket, stalledHandshakeBytes}, config).Handshake() == nil {
		discardStream(socket)
	}
}

// truncatingSocket discards what is written after remainingBytes.
type truncatingSocket struct {
	net.Conn
	remainingBytes int
}

func (socket *truncatingSocket) Write(content []byte) (int, error) {
	count, err := socket.Conn.Write(content[:min(len(content), socket.remainingBytes)])
	socket.remainingBytes -= count
	return len(content), err
}

// Package partition cuts network links without a change to the product. Validators dial through a Proxy, and
// workstations through a Gate. A cut link holds its bytes and resets nothing, as a real one does.
package partition

import (
	"context"
	"io"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/testing/bench/shaping"
	"tavora.example/fedledger/internal/transport"
)

// Gate holds the addresses that one hospital cannot reach. The zero value blocks none.
type Gate struct {
	// Network, if not nil, limits the traffic between the hospital with Address and the others.
	Network *shaping.Network
	Address string

	mutex   sync.Mutex
	blocked []string
	changed chan struct{}
}

// SetBlocked replaces the unreachable addresses.
func (gate *Gate) SetBlocked(addresses []string) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.changed != nil {
		close(gate.changed)
	}
	gate.blocked, gate.changed = addresses, make(chan struct{})
}

// waitUntilOpen returns once address is reachable, or with the cause of ctx.
func (gate *Gate) waitUntilOpen(ctx context.Context, address string) error {
	for {
		gate.mutex.Lock()
		isBlocked, changed := slices.Contains(gate.blocked, address), gate.changed
		gate.mutex.Unlock()
		if !isBlocked {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// WaitAsClient fails as a client's socket would, whose timeout lies below the round tripper and cannot see the wait.
func (gate *Gate) WaitAsClient(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, transport.DefaultSilenceTimeout, transport.ErrSilent)
	defer cancel()
	return gate.waitUntilOpen(ctx, address)
}

// WrapStream puts a client's connection to address behind gate.
func (gate *Gate) WrapStream(stream io.ReadWriteCloser, address string) io.ReadWriteCloser {
	return &gatedStream{stream, gate, address}
}

type gatedStream struct {
	io.ReadWriteCloser
	gate    *Gate
	address string
}

func (stream *gatedStream) Read(buffer []byte) (int, error) {
	count, err := stream.ReadWriteCloser.Read(buffer)
	stream.gate.Network.GetRoute(stream.address, stream.gate.Address).ConsumeBytes(count)
	if err := stream.gate.WaitAsClient(context.Background(), stream.address); err != nil {
		return 0, err
	}
	return count, err
}

func (stream *gatedStream) Write(data []byte) (int, error) {
	if err := stream.gate.WaitAsClient(context.Background(), stream.address); err != nil {
		return 0, err
	}
	stream.gate.Network.GetRoute(stream.gate.Address, stream.address).ConsumeBytes(len(data))
	return stream.ReadWriteCloser.Write(data)
}

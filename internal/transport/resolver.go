package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// fallbackDelay is how long a dial waits for a name server before it uses that host's last addresses, and for one
// address before it also tries the next.
const fallbackDelay = 250 * time.Millisecond

// LookupHost resolves every host name. Only tests replace it, together with DialContext.
var LookupHost = net.DefaultResolver.LookupHost

var (
	lookups singleflight.Group
	// lastAddresses maps each host name to the result of its latest successful lookup. An outdated address is harmless,
	// because the handshake proves the server's key.
	lastAddresses sync.Map
)

// resolveHost returns the IP addresses of host. Only the first lookup of a name can fail, or take as long as the
// system's resolver does.
func resolveHost(ctx context.Context, host string) ([]string, error) {
	if host == "" || net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	results := lookups.DoChan(host, func() (any, error) {
		// The lookup outlives the dial, so that the next dial has the answer of a slow name server.
		addresses, err := LookupHost(context.Background(), host)
		if err == nil {
			lastAddresses.Store(host, addresses)
		}
		return addresses, err
	})
	var fallback <-chan time.Time
	last, isKnown := lastAddresses.Load(host)
	if isKnown {
		fallback = time.After(fallbackDelay)
	}
	select {
	case result := <-results:
		if result.Err == nil || !isKnown {
			return result.Val.([]string), result.Err
		}
	case <-fallback:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: context.Cause(ctx).Error(), UnwrapErr: context.Cause(ctx)}
	}
	return last.([]string), nil
}

// dialAddresses returns the first connection to port at any of ipAddresses. net.Dialer races addresses only if it has
// resolved them itself.
func dialAddresses(ctx context.Context, ipAddresses []string, port string) (net.Conn, error) {
	if len(ipAddresses) == 1 {
		return DialContext(ctx, "tcp", net.JoinHostPort(ipAddresses[0], port))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make([]net.Conn, len(ipAddresses))
	failures := make([]error, len(ipAddresses))
	var attempts sync.WaitGroup
	for index := 0; index < len(ipAddresses) && (index == 0 || ctx.Err() == nil); index++ {
		failed := make(chan struct{})
		attempts.Go(func() {
			connections[index], failures[index] = DialContext(ctx, "tcp", net.JoinHostPort(ipAddresses[index], port))
			if failures[index] == nil {
				cancel()
			} else {
				close(failed)
			}
		})
		select {
		case <-failed:
		case <-time.After(fallbackDelay):
		case <-ctx.Done():
		}
	}
	attempts.Wait()
	var first net.Conn
	for _, connection := range connections {
		if first == nil {
			first = connection
		} else if connection != nil {
			_ = connection.Close()
		}
	}
	if first == nil {
		return nil, errors.Join(failures...)
	}
	return first, nil
}

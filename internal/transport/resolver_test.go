package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/testing/memorynet"
)

const (
	// nameServerTimeout is the default time after which a resolver asks its next name server.
	nameServerTimeout = 5 * time.Second
	// silentHost answers no connection attempt.
	silentHost = "192.0.2.1"
)

// lookupAnswer is a failure if it has no addresses.
type lookupAnswer struct {
	delay     time.Duration
	addresses []string
}

// startNamedValidator returns a validator whose address has a host name, and the answer to lookups of that name.
func startNamedValidator(t *testing.T) (*testValidator, *atomic.Pointer[lookupAnswer]) {
	validator := startTestValidator(t, 1, serveEcho)
	_, port, _ := net.SplitHostPort(validator.address)
	validator.address = net.JoinHostPort(rand.Text()+".test", port)
	var answer atomic.Pointer[lookupAnswer]
	LookupHost = func(context.Context, string) ([]string, error) {
		current := answer.Load()
		time.Sleep(current.delay)
		if current.addresses == nil {
			return nil, &net.DNSError{Err: "no name server answers"}
		}
		return current.addresses, nil
	}
	DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == net.JoinHostPort(memorynet.Host, port) {
			return memorynet.DialContext(ctx, network, address)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	t.Cleanup(func() {
		time.Sleep(2 * nameServerTimeout) // Lookups outlive their dial.
		LookupHost = memorynet.LookupHost
		DialContext = memorynet.DialContext
	})
	return validator, &answer
}

func TestDialSurvivesSlowAndFailingNameServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, answer := startNamedValidator(t)
		answer.Store(&lookupAnswer{})
		_, err := Dialer{Key: clientKey}.Dial(t.Context(), validator.address, validator.key)
		if _, isLookupFailure := errors.AsType[*net.DNSError](err); !isLookupFailure {
			t.Fatalf("Dial returns %v, expected the failure of the lookup", err)
		}
		slow := lookupAnswer{nameServerTimeout, []string{memorynet.Host}}
		answer.Store(&slow)
		requireEcho(t, validator.dial(t, Dialer{}), 1)
		for _, later := range []lookupAnswer{slow, {delay: nameServerTimeout}, {}} {
			answer.Store(&later)
			startedAt := time.Now()
			validator.dial(t, Dialer{})
			if delay := time.Since(startedAt); delay >= DefaultSilenceTimeout/3 {
				t.Errorf("with the answer %+v, a dial of a known host takes %v", later, delay)
			}
			time.Sleep(2 * nameServerTimeout)
		}
	})
}

func TestDialFollowsAChangedRecordAndSkipsASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, answer := startNamedValidator(t)
		answer.Store(&lookupAnswer{addresses: []string{silentHost}})
		_, err := Dialer{Key: clientKey}.Dial(t.Context(), validator.address, validator.key)
		if !errors.Is(err, ErrSilent) {
			t.Fatalf("Dial returns %v, expected %v", err, ErrSilent)
		}
		answer.Store(&lookupAnswer{100 * time.Millisecond, []string{silentHost, memorynet.Host}})
		requireEcho(t, validator.dial(t, Dialer{}), 1)
	})
}

package partition

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"tavora.example/fedledger/internal/transport"
)

// Firewall lets a workstation connect only to its own hospital.
type Firewall struct {
	// AllowedAddresses holds each HOST:PORT of the hospital's validator.
	AllowedAddresses []string
	// DropsPackets makes other connections time out. Without it they are refused at once.
	DropsPackets bool
}

// WrapRoundTripper is a value for workstation.Config.WrapRoundTripper.
func (firewall Firewall) WrapRoundTripper(inner http.RoundTripper) http.RoundTripper {
	return filteredRoundTripper{firewall, inner}
}

type filteredRoundTripper struct {
	Firewall
	inner http.RoundTripper
}

// RoundTrip implements http.RoundTripper. It returns the errors that package transport reports for a real firewall.
func (filtered filteredRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	address := request.URL.Host
	if slices.Contains(filtered.AllowedAddresses, address) {
		return filtered.inner.RoundTrip(request)
	}
	if !filtered.DropsPackets {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	select {
	case <-time.After(transport.DefaultSilenceTimeout):
		return nil, fmt.Errorf("dial %s: %w", address, transport.ErrSilent)
	case <-request.Context().Done():
		return nil, context.Cause(request.Context())
	}
}

package fleet

import (
	"io"
	"net/http"
)

type roundTripperFunc func(*http.Request) (*http.Response, error)

// RoundTrip implements http.RoundTripper.
func (roundTrip roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return roundTrip(request)
}

// wrapUpgradedBody replaces the stream of response, which may be nil, and reports whether it has one.
func wrapUpgradedBody(response *http.Response, wrap func(io.ReadWriteCloser) io.ReadWriteCloser) bool {
	if response == nil {
		return false
	}
	stream, isUpgraded := response.Body.(io.ReadWriteCloser)
	if isUpgraded {
		response.Body = wrap(stream)
	}
	return isUpgraded
}

// wrapLink puts a connection under the descriptor limit and behind the hospital's partition gate.
func (simulated *member) wrapLink(inner http.RoundTripper) http.RoundTripper {
	fleet := simulated.fleet
	inner = simulated.wrapFirewall(fleet.remoteLimiter.wrap(inner, simulated.getOwnHospital().ListAddresses()...))
	if fleet.GetGate == nil || fleet.GetGate(simulated.Hospital) == nil {
		return inner
	}
	gate := fleet.GetGate(simulated.Hospital)
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		if err := gate.WaitAsClient(request.Context(), request.URL.Host); err != nil {
			return nil, err
		}
		response, err := inner.RoundTrip(request)
		wrapUpgradedBody(response, func(stream io.ReadWriteCloser) io.ReadWriteCloser {
			return gate.WrapStream(stream, request.URL.Host)
		})
		return response, err
	})
}

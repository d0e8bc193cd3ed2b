package transport

// A login such as Winter%27 is valid both as percent-encoded and as literal text, and only the proxy knows which it is.

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
)

// wasLiteralLoginAccepted is the reading to try first. Each refused login may count toward a lockout of the account.
var wasLiteralLoginAccepted atomic.Bool

type literalLoginKey struct{}

func isLoginLiteral(ctx context.Context) bool {
	isLiteral, _ := ctx.Value(literalLoginKey{}).(bool)
	return isLiteral
}

// ProxyLoginRetrier repeats a request with the other reading of an ambiguous login, if the proxy refuses the first.
type ProxyLoginRetrier struct{ transport *http.Transport }

// NewProxyLoginRetrier sets the proxy of transport. A request with a body needs GetBody.
func NewProxyLoginRetrier(transport *http.Transport) ProxyLoginRetrier {
	transport.Proxy = getProxy
	transport.OnProxyConnectResponse = checkProxyResponse
	return ProxyLoginRetrier{transport}
}

// RoundTrip implements http.RoundTripper.
func (retrier ProxyLoginRetrier) RoundTrip(request *http.Request) (*http.Response, error) {
	isLiteral := wasLiteralLoginAccepted.Load()
	first := request.WithContext(context.WithValue(request.Context(), literalLoginKey{}, isLiteral))
	second := request.WithContext(context.WithValue(request.Context(), literalLoginKey{}, !isLiteral))
	response, err := retrier.transport.RoundTrip(first)
	if !isLoginRefused(response, err) || retrier.formatLogin(first) == retrier.formatLogin(second) {
		return response, err
	}
	if response != nil {
		_ = response.Body.Close()
	}
	if request.GetBody != nil {
		if second.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	response, err = retrier.transport.RoundTrip(second)
	if !isLoginRefused(response, err) {
		wasLiteralLoginAccepted.Store(!isLiteral)
	}
	return response, err
}

func (retrier ProxyLoginRetrier) formatLogin(request *http.Request) string {
	if proxyURL, _ := retrier.transport.Proxy(request); proxyURL != nil {
		return proxyURL.User.String()
	}
	return ""
}

// isLoginRefused compares text for SOCKS, because net/http does not export that error.
func isLoginRefused(response *http.Response, err error) bool {
	if err == nil {
		return response.StatusCode == http.StatusProxyAuthRequired
	}
	refusal, isRefusal := errors.AsType[*ProxyRefusalError](err)
	return isRefusal && refusal.StatusCode == http.StatusProxyAuthRequired ||
		strings.Contains(err.Error(), "username/password authentication failed")
}

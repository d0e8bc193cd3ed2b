package transport

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/testing/memorynet"
)

// Each refused login may count toward a lockout of the account, so the accepted reading is kept.
func TestProxyLoginWithAPercentSignIsTriedInBothReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, listener := startTestValidator(t, 1, serveEcho), listenInMemory(t)
		var password atomic.Value
		var refusalCount atomic.Int64
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				request.Header.Set("Authorization", request.Header.Get("Proxy-Authorization"))
				if _, actual, _ := request.BasicAuth(); actual != password.Load() {
					refusalCount.Add(1)
					writer.WriteHeader(http.StatusProxyAuthRequired)
					return
				}
				source, _, _ := http.NewResponseController(writer).Hijack()
				destination, _ := memorynet.DialContext(t.Context(), "tcp", validator.address)
				_, _ = io.WriteString(source, "HTTP/1.1 200 OK\r\n\r\n")
				go func() { _, _ = io.Copy(source, destination) }()
				_, _ = io.Copy(destination, source)
			}))
		}()
		t.Setenv("HTTPS_PROXY", "service:Winter%27@"+listener.Addr().String())
		getProxy = func(request *http.Request) (*url.URL, error) {
			remote := request.Clone(request.Context())
			remote.URL.Host = "validator.invalid:7400"
			return FindProxy(remote)
		}
		defer func() { getProxy = FindProxy }()
		for _, expected := range []string{"Winter%27", "Winter'"} {
			password.Store(expected)
			for range 3 {
				requireEcho(t, validator.dial(t, Dialer{}), 1)
			}
			if count := refusalCount.Swap(0); count != 1 {
				t.Errorf("the proxy with password %q has refused %d logins, expected 1", expected, count)
			}
		}
		t.Setenv("HTTPS_PROXY", "service:wrong@"+listener.Addr().String())
		_, err := Dialer{Key: clientKey}.Dial(t.Context(), validator.address, validator.key)
		if _, isRefused := errors.AsType[*ProxyRefusalError](err); !isRefused || refusalCount.Load() != 1 {
			t.Errorf("error is %v after %d logins, expected the refusal of 1", err, refusalCount.Load())
		}
	})
}

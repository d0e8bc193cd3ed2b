package main

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// startProxy returns the URL of a proxy that has Squid's default port rule and inspects TLS. It dials nothing.
func startProxy(t *testing.T) string {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		configuration := certificateSource.TLS.Clone()
		switch host := request.URL.Hostname(); {
		case request.URL.Port() != "443", host == "denied.invalid":
			writer.WriteHeader(http.StatusForbidden)
		case host == "login.invalid":
			writer.WriteHeader(http.StatusProxyAuthRequired)
		case host == "down.invalid":
			writer.WriteHeader(http.StatusServiceUnavailable)
		case host == "tls12.invalid":
			configuration.MaxVersion = tls.VersionTLS12
			fallthrough
		default:
			connection, _, err := http.NewResponseController(writer).Hijack()
			if err != nil {
				t.Error(err)
				return
			}
			_, _ = io.WriteString(connection, "HTTP/1.1 200 Connection established\r\n\r\n")
			_ = tls.Server(connection, configuration).Handshake()
			_ = connection.Close()
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestDoctorNamesTheCauseBehindAProxy(t *testing.T) {
	t.Parallel()
	runScript(t, "export HTTPS_PROXY="+startProxy(t)+"\n"+readFile(t, "testdata", "proxy.sh"))
}

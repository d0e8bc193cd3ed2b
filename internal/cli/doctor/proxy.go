package doctor

import (
	"errors"
	"fmt"
	"net"
	"net/http"

	"tavora.example/fedledger/internal/transport"
)

const inspectionFix = "A proxy or firewall performs TLS inspection, or another service has that address. Exempt the " +
	"address from inspection (in Squid: ssl_bump splice). Installing the inspector's CA certificate has no effect, " +
	"because both sides pin keys."

// getProxyFix returns "" unless err comes from a proxy.
func getProxyFix(err error) string {
	if errors.Is(err, transport.ErrMalformedProxy) {
		return "Correct HTTPS_PROXY, or unset it."
	}
	if failure, isNetwork := errors.AsType[*net.OpError](err); isNetwork && failure.Op == "proxyconnect" {
		return "The proxy itself is unreachable. Correct HTTPS_PROXY, or allow outgoing TCP to the proxy."
	}
	refusal, isRefusal := errors.AsType[*transport.ProxyRefusalError](err)
	if !isRefusal {
		return ""
	}
	host, port, _ := net.SplitHostPort(refusal.TargetAddress)
	switch {
	case refusal.StatusCode == http.StatusProxyAuthRequired:
		return "The proxy requires a login. Set HTTPS_PROXY=http://USER:PASSWORD@" + refusal.ProxyAddress +
			" for Basic authentication, or have this machine exempted."
	case refusal.StatusCode >= http.StatusInternalServerError:
		return "The proxy cannot resolve or reach that address. Allow the proxy's outgoing TCP to it, and ask " +
			"that hospital whether its validator runs and admits the proxy's address."
	case port != "443":
		return fmt.Sprintf("The proxy refuses the tunnel; a stock Squid allows CONNECT only to port 443. Add "+
			"'acl SSL_ports port %s' to squid.conf, list %s in NO_PROXY, or ask that hospital to use port 443.",
			port, host)
	}
	return fmt.Sprintf("The proxy's access rules refuse this machine or %s. Have both allowed, or list that host "+
		"in NO_PROXY.", host)
}

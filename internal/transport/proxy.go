package transport

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// ErrMalformedProxy reports a proxy variable that cannot be used. No error quotes its value, which can hold a password.
var ErrMalformedProxy = errors.New("the proxy's URL is malformed")

// FindProxy replaces http.ProxyFromEnvironment, which takes a URL that it cannot parse for another host or for no
// proxy. It returns nil for a loopback address and for a host in NO_PROXY.
func FindProxy(request *http.Request) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	name, value := "HTTPS_PROXY", strings.TrimSpace(config.HTTPSProxy)
	if request.URL.Scheme == "http" {
		name, value = "HTTP_PROXY", strings.TrimSpace(config.HTTPProxy)
	}
	if value == "" {
		return nil, nil
	}
	// The library decides only whether the host is exempt.
	config.HTTPSProxy = "proxy.invalid"
	config.HTTPProxy = "proxy.invalid"
	if placeholder, err := config.ProxyFunc()(request.URL); placeholder == nil {
		return nil, err
	}
	proxyURL, err := parseProxyURL(value, isLoginLiteral(request.Context()))
	if err != nil {
		return nil, fmt.Errorf("%w in %s: %w, expected http://[USER:PASSWORD@]HOST:PORT", ErrMalformedProxy, name, err)
	}
	return proxyURL, nil
}

// parseProxyURL takes all before the last @ for the login, so that it may hold any character.
func parseProxyURL(value string, isLiteral bool) (*url.URL, error) {
	scheme, rest, hasScheme := strings.Cut(value, "://")
	if !hasScheme || strings.ContainsAny(scheme, ":@") {
		scheme, rest = "http", value
	}
	if !slices.Contains([]string{"http", "https", "socks5", "socks5h"}, strings.ToLower(scheme)) {
		return nil, errors.New("its scheme is unknown")
	}
	loginEnd := strings.LastIndex(rest, "@")
	parsed, err := url.Parse(scheme + "://" + rest[loginEnd+1:])
	if err != nil || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" && parsed.Port() == "" {
		return nil, errors.New("it has no valid host and port")
	}
	proxyURL := &url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
	if loginEnd >= 0 {
		user, password, _ := strings.Cut(rest[:loginEnd], ":")
		if !isLiteral {
			user, password = decodeLoginPart(user), decodeLoginPart(password)
		}
		proxyURL.User = url.UserPassword(user, password)
	}
	return proxyURL, nil
}

// decodeLoginPart decodes a user name or a password if it is valid in a URL. Any other was not percent-encoded.
func decodeLoginPart(part string) string {
	if parsed, err := url.Parse("http://:" + part + "@host"); err == nil && !strings.ContainsAny(part, "/?#") {
		part, _ = parsed.User.Password()
	}
	return part
}

package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// ErrForeignTLS reports a handshake that no validator makes, as under TLS inspection.
var ErrForeignTLS = errors.New("the TLS endpoint is not fedledger")

// ProxyRefusalError is a proxy's response to CONNECT with another status than 200.
type ProxyRefusalError struct {
	ProxyAddress  string
	TargetAddress string
	StatusCode    int
}

func (refusal *ProxyRefusalError) Error() string {
	return fmt.Sprintf("proxy %s answered CONNECT %s with status %d %s",
		refusal.ProxyAddress, refusal.TargetAddress, refusal.StatusCode, http.StatusText(refusal.StatusCode))
}

// checkProxyResponse names only the host of proxyURL, because the URL can hold a password.
func checkProxyResponse(_ context.Context, proxyURL *url.URL, request *http.Request, response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	return &ProxyRefusalError{ProxyAddress: proxyURL.Host, TargetAddress: request.Host, StatusCode: response.StatusCode}
}

// classifyHandshakeError compares texts, because crypto/tls does not export received alerts.
func classifyHandshakeError(err error) error {
	switch text := err.Error(); {
	case errors.Is(err, ErrForeignTLS):
		// Its text quotes a certificate's issuer, which the other side chooses.
		return err
	case strings.Contains(text, "remote error: tls: bad certificate"):
		return ErrKeyRejected
	case strings.Contains(text, "remote error: tls: protocol version not supported"),
		strings.Contains(text, "tls: server selected unsupported protocol version"),
		strings.Contains(text, "tls: first record does not look like a TLS handshake"):
		return fmt.Errorf("%w: it does not support TLS 1.3: %w", ErrForeignTLS, err)
	}
	return err
}

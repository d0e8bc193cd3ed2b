package invitation

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transport"
)

// networkTimeout limits a connect, a handshake and the reading of a request, but not the wait for the ledger.
const networkTimeout = 15 * time.Second

var errWrongServer = errors.New("the server's key is not the invitation's: the invitation is mistyped or from an " +
	"earlier 'invite' command, or another machine answers at that address")

// FetchOffer returns the hospital's offer.
func (invitation Invitation) FetchOffer(ctx context.Context) (*Offer, error) {
	temporaryKey, err := identity.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	body, err := invitation.sendRequest(ctx, temporaryKey, http.MethodGet, offerPath, nil)
	if err != nil {
		return nil, err
	}
	offer := &Offer{}
	return offer, json.Unmarshal(body, offer)
}

// EnrollKey returns once the ledger has accepted key under name. It can be repeated.
func (invitation Invitation) EnrollKey(ctx context.Context, key *identity.PrivateKey, hospital, name string) error {
	body, err := json.Marshal(enrollmentRequest{Name: name, PossessionProof: governance.ProvePossession(key, hospital)})
	if err == nil {
		_, err = invitation.sendRequest(ctx, key, http.MethodPost, enrollmentPath, body)
	}
	return err
}

// sendRequest uses no proxy, because the server is on the hospital's own network.
func (invitation Invitation) sendRequest(
	ctx context.Context, key *identity.PrivateKey, method, path string, body []byte,
) ([]byte, error) {
	tlsConfig, err := transport.NewPinnedTLSConfig(key, func(serverKey identity.PublicKey) error {
		if serverKey.GetPrefix() != invitation.serverKey {
			return errWrongServer
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+invitation.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", invitation.formatAuthorization())
	roundTripper := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: networkTimeout}).DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: networkTimeout,
		DisableKeepAlives:   true,
	}
	response, err := roundTripper.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from a running 'hospital invite' or 'gateway invite' at %s: %w",
			invitation.address, err)
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(io.LimitReader(response.Body, textfile.MaxSizeBytes))
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the hospital refuses: %s", bytes.TrimSpace(content))
	}
	return content, err
}

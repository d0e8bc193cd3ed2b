package transport

// A validator that was offline during its removal must learn of it, to delete its secrets. A former validator's key
// therefore passes the handshake, and gets the proof that ends its epoch in the refusal of its upgrade request.

import (
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/identity"
)

const (
	// departureProofInterval limits what a stolen key can cost the uplink.
	departureProofInterval = time.Minute
	// maxDepartureProofBytes holds about 500 epochs of 60 validators.
	maxDepartureProofBytes = 8 << 20
)

// FormerKeys describes the validators of ended epochs. It is safe for concurrent use.
type FormerKeys interface {
	IsFormerValidator(key identity.PublicKey) bool
	EncodeDepartureProof(key identity.PublicKey) []byte
}

// SetFormerKeys replaces the keys that get the proof of their departure.
func (acceptor *Acceptor) SetFormerKeys(formerKeys FormerKeys) {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	acceptor.formerKeys = formerKeys
}

// isFormerKey needs the mutex.
func (acceptor *Acceptor) isFormerKey(key identity.PublicKey) bool {
	return acceptor.formerKeys != nil && !acceptor.isKnown(key) && acceptor.formerKeys.IsFormerValidator(key)
}

// refuseFormerKey needs the mutex. The text of its result is the body of a response with http.StatusGone.
func (acceptor *Acceptor) refuseFormerKey(key identity.PublicKey, needsProof bool) error {
	if acceptor.departureLimiters[key] == nil {
		acceptor.departureLimiters[key] = rate.NewLimiter(rate.Every(departureProofInterval), 1)
	}
	if !needsProof || !acceptor.departureLimiters[key].Allow() {
		return departureProofBody("")
	}
	return departureProofBody(acceptor.formerKeys.EncodeDepartureProof(key))
}

type departureProofBody string

func (body departureProofBody) Error() string { return string(body) }

// departureError is an errKeyRejectedByServer with the server's unverified proof, which may be empty.
type departureError struct{ proof []byte }

func (*departureError) Error() string { return errKeyRejectedByServer.Error() }
func (*departureError) Unwrap() error { return errKeyRejectedByServer }

// IsDeparture reports whether err is a server's statement that the dialer's key is that of a former validator.
func IsDeparture(err error) bool {
	_, isDeparture := errors.AsType[*departureError](err)
	return isDeparture
}

func readDepartureError(response *http.Response) error {
	proof, _ := io.ReadAll(io.LimitReader(response.Body, maxDepartureProofBytes)) // A partial proof does not verify.
	_ = response.Body.Close()
	return &departureError{proof}
}

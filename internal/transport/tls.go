package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"strconv"
	"sync"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// ClientPath is the path that clients upgrade. Validators upgrade GetLanePath.
const ClientPath = "/client"

// GetLanePath returns the path at which a peer opens lane.
func GetLanePath(lane wire.Lane) string { return "/peer/" + strconv.Itoa(int(lane)) }

// certificateEncodings maps each identity.PublicKey that this process has used to its certificate. It holds no secret.
var certificateEncodings sync.Map

// getCertificate wraps key for TLS. Nobody reads anything else in it, so it has no name and cannot expire.
func getCertificate(key *identity.PrivateKey) (tls.Certificate, error) {
	publicKey, signer := key.GetPublicKey(), key.GetEd25519()
	encoding, isCached := certificateEncodings.Load(publicKey)
	if !isCached {
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		created, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
		if err != nil {
			return tls.Certificate{}, fmt.Errorf("create the certificate of %v: %w", publicKey, err)
		}
		encoding, _ = certificateEncodings.LoadOrStore(publicKey, created)
	}
	return tls.Certificate{Certificate: [][]byte{encoding.([]byte)}, PrivateKey: signer}, nil
}

// NewPinnedTLSConfig is newTLSConfig for connections that carry plain HTTP instead of frames.
func NewPinnedTLSConfig(key *identity.PrivateKey, verifyKey func(identity.PublicKey) error) (*tls.Config, error) {
	certificate, err := getCertificate(key)
	if err != nil {
		return nil, err
	}
	return newTLSConfig(certificate, verifyKey), nil
}

// newTLSConfig returns a configuration for either side. TLS checks that the other side holds the private key of
// its certificate, and verifyKey replaces the check of the chain.
func newTLSConfig(certificate tls.Certificate, verifyKey func(identity.PublicKey) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{certificate},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := GetRemoteKey(state)
			if err != nil && len(state.PeerCertificates) > 0 {
				return fmt.Errorf("%w: its certificate's issuer is %.200q: %w",
					ErrForeignTLS, state.PeerCertificates[0].Issuer, err)
			}
			if err != nil {
				return err
			}
			return verifyKey(key)
		},
	}
}

// GetRemoteKey returns the identity key in the certificate of the other side.
func GetRemoteKey(state tls.ConnectionState) (identity.PublicKey, error) {
	if len(state.PeerCertificates) != 1 {
		return identity.PublicKey{}, fmt.Errorf("the other side sent %d certificates, expected 1",
			len(state.PeerCertificates))
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return identity.PublicKey{}, fmt.Errorf("the certificate's key is %v, expected Ed25519",
			state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	return identity.PublicKey(key), nil
}

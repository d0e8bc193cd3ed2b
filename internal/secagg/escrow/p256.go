package escrow

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
)

// A ledger that was upgraded from format version 1 has P-256 share keys until its validators have rotated them. Shares
// for such a key use HPKE with this suite.
var (
	suiteKEM  = hpke.DHKEM(ecdh.P256())
	suiteKDF  = hpke.HKDFSHA256()
	suiteAEAD = hpke.AES128GCM()
)

// ValidateP256 is the Validate of format version 1.
func (key PublicShareKey) ValidateP256() error {
	if _, err := suiteKEM.NewPublicKey(key[:]); err != nil {
		// The library's text is left out, because this error can become the reason in a log entry.
		return fmt.Errorf("share key %s is not a P-256 point", key)
	}
	return nil
}

func deriveP256Key(seed [32]byte) hpke.PrivateKey {
	key, err := suiteKEM.DeriveKeyPair(seed[:])
	if err != nil {
		panic(fmt.Errorf("derive share key from a %d-byte seed: %w", len(seed), err))
	}
	return key
}

func (key *PrivateShareKey) getP256PublicKey() PublicShareKey {
	return PublicShareKey(key.p256Key.PublicKey().Bytes())
}

// sealP256 returns zero bytes if recipient is not a P-256 point.
func sealP256(recipient PublicShareKey, info, plaintext []byte) ([]byte, error) {
	key, err := suiteKEM.NewPublicKey(recipient[:])
	if err != nil {
		return make([]byte, publicShareKeyLength+len(plaintext)+authenticationTagLength), nil
	}
	return hpke.Seal(key, suiteKDF, suiteAEAD, info, plaintext)
}

func (key *PrivateShareKey) openP256(info, ciphertext []byte) ([]byte, error) {
	return hpke.Open(key.p256Key, suiteKDF, suiteAEAD, info, ciphertext)
}

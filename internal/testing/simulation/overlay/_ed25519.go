package identity

// `make simulator` builds fedledger-simulate with this file in place of internal/identity/ed25519.go; no other build
// reads it. A signature is a hash of the public key and the text, so anyone could forge it. No simulated party does,
// and a wrong key, text or signature still fails. Every schedule has the same trace as with Ed25519.

import "crypto/sha512"

func computeSignature(key PublicKey, text []byte) Signature {
	return sha512.Sum512(append(key[:], text...))
}

func (key *PrivateKey) SignText(text []byte) Signature {
	return computeSignature(key.GetPublicKey(), text)
}

func (key PublicKey) VerifyText(text []byte, signature Signature) bool {
	return signature == computeSignature(key, text)
}

func (key PublicKey) VerifyTextStrict(text []byte, signature Signature) bool {
	return key.VerifyText(text, signature)
}

func VerifyBatch(count int, getSigned func(index int) (key PublicKey, text []byte, signature Signature)) bool {
	for index := range count {
		if key, text, signature := getSigned(index); !key.VerifyText(text, signature) {
			return false
		}
	}
	return true
}

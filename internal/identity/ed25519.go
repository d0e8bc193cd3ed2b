package identity

// All signing and verification is in this file, so that `make simulator` can replace it with a cheaper scheme.

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// cachedKeyCount is the number of public keys that stay decompressed, at 1.5 KB each.
const cachedKeyCount = 4096

var (
	cachingVerifier = cache.NewVerifier(cache.NewLRUCache(cachedKeyCount))
	zip215Options   = &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	strictOptions   = &voi.Options{Verify: voi.VerifyOptionsStdLib}
)

// SignText signs text, which must name its purpose. Only formats that others define need it; the rest use Sign.
func (key *PrivateKey) SignText(text []byte) Signature { return Signature(ed25519.Sign(key.key, text)) }

// VerifyText reports whether signature is a signature of text by key under ZIP-215.
func (key PublicKey) VerifyText(text []byte, signature Signature) bool {
	return cachingVerifier.VerifyWithOptions(key[:], text, signature[:], zip215Options)
}

// VerifyTextStrict is VerifyText for a signature that must also pass the rules of crypto/ed25519. ZIP-215 accepts
// every signature that those accept, so one check decides both.
func (key PublicKey) VerifyTextStrict(text []byte, signature Signature) bool {
	return cachingVerifier.VerifyWithOptions(key[:], text, signature[:], strictOptions)
}

// VerifyBatch reports whether VerifyText holds for all of count signatures, at about half the cost. count is positive.
func VerifyBatch(count int, getSigned func(index int) (key PublicKey, text []byte, signature Signature)) bool {
	verifier := voi.NewBatchVerifierWithCapacity(count)
	for index := range count {
		key, text, signature := getSigned(index)
		cachingVerifier.AddWithOptions(verifier, key[:], text, signature[:], zip215Options)
	}
	return verifier.VerifyBatchOnly(nil)
}

package escrow

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/curve"
	"tavora.example/fedledger/internal/wire"
)

// Shares are encrypted with hashed Diffie-Hellman and one ephemeral key for all validators. docs/share-encryption.md
// has the security argument. A ciphertext is
//
//	| ephemeral Point | AES-256-GCM of the two shares |
const (
	authenticationTagLength = 16
	sealedSharesLength      = 2*ScalarLength + authenticationTagLength
	edwardsCiphertextLength = PointLength + sealedSharesLength

	// CiphertextLength is the greatest length of one validator's encrypted Shares, which is that for a P-256 key.
	CiphertextLength = publicShareKeyLength + sealedSharesLength
)

// zeroNonce is safe because each AES key encrypts one message.
var zeroNonce = make([]byte, 12)

// encryptionContext binds a ciphertext to its round, workstation and commitments. Without it, a workstation could
// check in with a copy of another's ciphertexts, drop out, and have the other's mask key published.
type encryptionContext wire.Digest

func newEncryptionContext(domain wire.Domain, workstation uint32, commitments Commitments) encryptionContext {
	return encryptionContext(domain.Hash("share-encryption", workstation, commitments))
}

func (context encryptionContext) getInfo(validatorIndex int) []byte {
	return binary.BigEndian.AppendUint32(context[:], uint32(validatorIndex))
}

// deriveCipher hashes inputs of fixed lengths. With the ephemeral key among them, another encoding of the same element
// gives another AES key.
func deriveCipher(info []byte, ephemeralKey Point, recipient PublicShareKey, sharedPoint curve.Encoding) cipher.AEAD {
	key := wire.HashBytes(slices.Concat(info, ephemeralKey[:], recipient[:], sharedPoint[:]))
	block, _ := aes.NewCipher(key[:]) // Only another length is an error.
	authenticated, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return authenticated
}

// encryptShares returns the ciphertext of shares[i] for recipients[i]. A malformed recipient gets zero bytes, and its
// owner then holds no share.
func (context encryptionContext) encryptShares(recipients []PublicShareKey, shares []Shares) ([][]byte, error) {
	uniformBytes := make([]byte, 2*ScalarLength)
	_, _ = rand.Read(uniformBytes) // Never fails.
	ephemeral, err := edwards25519.NewScalar().SetUniformBytes(uniformBytes)
	if err != nil {
		return nil, fmt.Errorf("draw the ephemeral key: %w", err)
	}
	ephemeralKey := CommitScalar(ephemeral)
	scalars := slices.Repeat([]edwards25519.Scalar{*ephemeral}, len(recipients))
	points := make([]curve.Encoding, len(recipients))
	for index, recipient := range recipients {
		points[index] = recipient.getPoint()
	}
	ciphertexts := make([][]byte, len(recipients))
	for index, sharedPoint := range curve.MultiplyPoints(scalars, points) {
		info := context.getInfo(index)
		plaintext := slices.Concat(shares[index].MaskKey[:], shares[index].SelfMaskSeed[:])
		switch {
		case !recipients[index].isEdwards():
			ciphertexts[index], err = sealP256(recipients[index], info, plaintext)
		case sharedPoint == curve.Identity:
			ciphertexts[index] = make([]byte, edwardsCiphertextLength)
		default:
			sealer := deriveCipher(info, ephemeralKey, recipients[index], sharedPoint)
			ciphertexts[index] = sealer.Seal(slices.Clone(ephemeralKey[:]), zeroNonce, plaintext, nil)
		}
		if err != nil {
			return nil, fmt.Errorf("encrypt shares for validatorIndex=%d: %w", index, err)
		}
	}
	return ciphertexts, nil
}

// decryptShares returns nil for each entry of sealed whose ciphertext was not made for key, domain, validatorIndex and
// the entry's workstation and commitments.
func (key *PrivateShareKey) decryptShares(domain wire.Domain, validatorIndex int, sealed []SealedShares) []*Shares {
	ephemeralKeys := make([]curve.Encoding, len(sealed))
	for index, entry := range sealed {
		copy(ephemeralKeys[index][:], entry.Ciphertext)
	}
	sharedPoints := curve.MultiplyPoints(slices.Repeat([]edwards25519.Scalar{key.scalar}, len(sealed)), ephemeralKeys)
	decrypted := make([]*Shares, len(sealed))
	for index, entry := range sealed {
		info := newEncryptionContext(domain, entry.Workstation, entry.Commitments).getInfo(validatorIndex)
		var plaintext []byte
		var err error
		switch {
		case len(entry.Ciphertext) == CiphertextLength:
			plaintext, err = key.openP256(info, entry.Ciphertext)
		case len(entry.Ciphertext) == edwardsCiphertextLength && sharedPoints[index] != curve.Identity:
			opener := deriveCipher(info, ephemeralKeys[index], key.publicKey, sharedPoints[index])
			plaintext, err = opener.Open(nil, zeroNonce, entry.Ciphertext[PointLength:], nil)
		default:
			continue
		}
		if err == nil {
			decrypted[index] = &Shares{MaskKey: Scalar(plaintext), SelfMaskSeed: Scalar(plaintext[ScalarLength:])}
		}
	}
	return decrypted
}

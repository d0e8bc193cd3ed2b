package escrow

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/wire"
)

// Shares are encrypted with hashed Diffie-Hellman and one ephemeral key for all validators. docs/share-encryption.md
// has the security argument. A ciphertext is
//
//	| ephemeral Point | AES-256-GCM of the shares |
const (
	authenticationTagLength = 16

	// CiphertextLength is the greatest length of one validator's encrypted Shares, which is that for a P-256 key.
	CiphertextLength = publicShareKeyLength + int(maxSecretCount)*ScalarLength + authenticationTagLength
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
func deriveCipher(info []byte, ephemeralKey Point, recipient PublicShareKey, sharedPoint SharedPoint) cipher.AEAD {
	key := wire.HashBytes(slices.Concat(info, ephemeralKey[:], recipient[:], sharedPoint[:]))
	block, _ := aes.NewCipher(key[:]) // Only another length is an error.
	authenticated, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return authenticated
}

// encryptShares returns the ciphertext of plaintexts[i] for recipients[i]. A malformed recipient gets zero bytes, and
// its owner then holds no share.
func (context encryptionContext) encryptShares(recipients []PublicShareKey, plaintexts [][]byte) ([][]byte, error) {
	uniformBytes := make([]byte, 2*ScalarLength)
	_, _ = rand.Read(uniformBytes) // Never fails.
	ephemeral, err := edwards25519.NewScalar().SetUniformBytes(uniformBytes)
	if err != nil {
		return nil, fmt.Errorf("draw the ephemeral key: %w", err)
	}
	ephemeralKey := CommitScalar(ephemeral)
	ciphertexts := make([][]byte, len(recipients))
	for index, recipient := range recipients {
		info := context.getInfo(index)
		plaintext := plaintexts[index]
		if !recipient.isEdwards() {
			ciphertexts[index], err = sealP256(recipient, info, plaintext)
			if err != nil {
				return nil, fmt.Errorf("encrypt shares for validatorIndex=%d: %w", index, err)
			}
			continue
		}
		ciphertext := make([]byte, PointLength+len(plaintext)+authenticationTagLength)
		if sharedPoint, isValid := recipient.getPoint().computeSharedPointCached(ephemeral); isValid {
			sealer := deriveCipher(info, ephemeralKey, recipient, sharedPoint)
			ciphertext = sealer.Seal(append(ciphertext[:0], ephemeralKey[:]...), zeroNonce, plaintext, nil)
		}
		ciphertexts[index] = ciphertext
	}
	return ciphertexts, nil
}

// decryptShares returns nil unless the ciphertext was made for key, domain, validatorIndex and the rest of sealed.
func (key *PrivateShareKey) decryptShares(
	domain wire.Domain, scheme Scheme, validatorIndex int, sealed SealedShares,
) *Shares {
	info := newEncryptionContext(domain, sealed.Workstation, sealed.Commitments).getInfo(validatorIndex)
	var plaintext []byte
	var err error
	switch len(sealed.Ciphertext) - int(scheme.countSecrets())*ScalarLength - authenticationTagLength {
	case PointLength:
		ephemeralKey := Point(sealed.Ciphertext)
		sharedPoint, isValid := ephemeralKey.ComputeSharedPoint(&key.scalar)
		if !isValid {
			return nil
		}
		opener := deriveCipher(info, ephemeralKey, key.publicKey, sharedPoint)
		plaintext, err = opener.Open(nil, zeroNonce, sealed.Ciphertext[PointLength:], nil)
	case publicShareKeyLength:
		plaintext, err = key.openP256(info, sealed.Ciphertext)
	default:
		return nil
	}
	if err != nil {
		return nil
	}
	var shares Shares
	for secret := range scheme.countSecrets() {
		shares[secret] = Scalar(plaintext[secret*ScalarLength:])
	}
	return &shares
}

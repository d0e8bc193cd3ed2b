package answer

import (
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// keyProofLength covers the challenge and the response.
const keyProofLength = 2 * escrow.ScalarLength

// relation says that image is the mask key times base.
type relation struct{ base, image *edwards25519.Point }

// verifyKeyProof checks a Chaum-Pedersen proof. All points must be in the subgroup of prime order.
func verifyKeyProof(message wire.Digest, proof []byte, publicKey *edwards25519.Point, relations ...relation) bool {
	if len(proof) != keyProofLength {
		return false
	}
	challenge, challengeErr := escrow.Scalar(proof[:escrow.ScalarLength]).Decode()
	response, responseErr := escrow.Scalar(proof[escrow.ScalarLength:]).Decode()
	if challengeErr != nil || responseErr != nil {
		return false
	}
	relations = append(relations, relation{edwards25519.NewGeneratorPoint(), publicKey})
	transcript := encodeRelations(message, relations)
	scalars := []*edwards25519.Scalar{response, new(edwards25519.Scalar).Negate(challenge)}
	for _, relation := range relations {
		points := []*edwards25519.Point{relation.base, relation.image}
		transcript = append(transcript, new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points).Bytes()...)
	}
	return hashToScalar("challenge", transcript).Equal(challenge) == 1
}

func encodeRelations(message wire.Digest, relations []relation) []byte {
	data := message[:]
	for _, relation := range relations {
		data = slices.Concat(data, relation.base.Bytes(), relation.image.Bytes())
	}
	return data
}

func hashToScalar(purpose string, inputs ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(wire.Encode([]any{"fedledger/mask-key-proof/" + purpose, inputs}))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // Only another length is an error.
	return scalar
}

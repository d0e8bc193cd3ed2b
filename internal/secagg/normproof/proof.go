package normproof

import (
	"errors"
	"slices"
)

const (
	// projectionCount is the number of rows of R, and the range check's security in bits.
	projectionCount = 128
	// projectionLength is the length of an element of z in bytes. It is the range check: no larger value has an
	// encoding.
	projectionLength = 15
	// equationCount is the number of commitments whose opening is proven: W, C and T.
	equationCount = 3
	// projectionsEnd is the offset after W and z, and headerLength that after T, A₀, A₁ and A₂. v and d follow.
	projectionsEnd = encodingLength + projectionCount*projectionLength
	headerLength   = projectionsEnd + (1+equationCount)*encodingLength

	// ProofLength is the length of a proof in bytes.
	ProofLength = headerLength + (witnessLength+equationCount)*encodingLength
)

// ErrInvalidProof reports a proof that does not verify.
var ErrInvalidProof = errors.New("invalid norm proof")

// CreateProof proves statement. openings is parallel to statement.Masks. The proof of a false statement is invalid.
func CreateProof(statement *Statement, openings []Opening) []byte {
	secret, blinding := buildWitness(statement, openings)
	// One nonce under two challenges reveals the witness. As in Ed25519, the nonces are a pseudorandom function of the
	// statement, which determines the challenges. Its key is the blinding, which is as secret as the witness.
	encoding := statement.encode()
	inputs := [][]byte{blinding.Bytes()}
	for _, element := range secret {
		// The witness enters too, so that a fault in its computation repeats no nonce.
		inputs = append(inputs, element.Bytes())
	}
	return proveWitness(newStream("nonces", append(inputs, encoding)...), encoding, secret, blinding)
}

// proveWitness runs steps 1 to 5 of the protocol.
func proveWitness(random stream, statement []byte, secret witness, statementBlinding *scalar) []byte {
	projectionMasks := make([]*scalar, projectionCount)
	for index := range projectionMasks {
		data := random.readBytes(projectionLength)
		// Bit 118 is set and bit 119 is clear, so that adding an element of R·w neither underflows nor overflows.
		data[projectionLength-1] = data[projectionLength-1]&0x3f | 0x40
		projectionMasks[index] = reduceBytes(data)
	}
	blindings := random.readScalars(equationCount)
	blindings[1] = statementBlinding
	proof := commitSecret(slices.Concat([]*scalar(secret), projectionMasks), blindings[0]).Bytes()

	matrix := deriveMatrix(statement, proof)
	for index, projection := range secret.computeProjections(matrix) {
		proof = append(proof, projection.Add(projection, projectionMasks[index]).Bytes()[:projectionLength]...)
	}
	nonces := witness(random.readScalars(witnessLength))
	maskNonces := nonces.computeProjections(matrix)
	for _, nonce := range maskNonces {
		nonce.Negate(nonce)
	}
	crossTerm := computeDotProduct(secret.getSquaredPart(), nonces.getSquaredPart())
	proof = append(proof, commitSecret([]*scalar{crossTerm.Add(crossTerm, crossTerm)}, blindings[2]).Bytes()...)

	blindingNonces := random.readScalars(equationCount)
	nonceSquare := computeDotProduct(nonces.getSquaredPart(), nonces.getSquaredPart())
	proof = slices.Concat(proof,
		commitSecret(slices.Concat([]*scalar(nonces), maskNonces), blindingNonces[0]).Bytes(),
		commitSecret(nonces.addCarries(), blindingNonces[1]).Bytes(),
		commitSecret([]*scalar{nonceSquare}, blindingNonces[2]).Bytes())

	challenge := deriveChallenge(statement, proof)
	secrets := slices.Concat([]*scalar(secret), blindings)
	for index, nonce := range slices.Concat([]*scalar(nonces), blindingNonces) {
		proof = append(proof, new(scalar).MultiplyAdd(challenge, secrets[index], nonce).Bytes()...)
	}
	return proof
}

func deriveMatrix(statement, witnessCommitment []byte) []byte {
	return newStream("projection", statement, witnessCommitment).readBytes(projectionCount * rowLength)
}

func deriveChallenge(statement, header []byte) *scalar {
	return newStream("challenge", statement, header).readScalars(1)[0]
}

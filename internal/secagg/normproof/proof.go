package normproof

import (
	"errors"
	"fmt"
	"io"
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

var (
	// ErrOverBudget reports a statement that is false, and so has no proof.
	ErrOverBudget = errors.New("the sketch of the update exceeds its norm budget")
	// ErrInvalidProof reports a proof that does not verify.
	ErrInvalidProof = errors.New("invalid norm proof")
)

// CreateProof proves statement. openings is parallel to statement.Edges.
func CreateProof(random io.Reader, statement *Statement, openings []Opening) ([]byte, error) {
	if len(openings) != len(statement.Edges) {
		return nil, fmt.Errorf("len(openings)=%d, expected %d", len(openings), len(statement.Edges))
	}
	secret, blinding, err := buildWitness(statement, openings)
	if err != nil {
		return nil, err
	}
	entropy := make([]byte, encodingLength)
	if _, err := io.ReadFull(random, entropy); err != nil {
		return nil, fmt.Errorf("read the randomness of a norm proof: %w", err)
	}
	// One nonce under two challenges reveals the witness. The statement and the secret blinding enter the nonces, so
	// that a generator that repeats, as in a cloned virtual machine, does not repeat them.
	encoding := statement.encode()
	return proveWitness(newStream("nonces", entropy, blinding.Bytes(), encoding), encoding, secret, blinding), nil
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
	return newStream("projection", statement, witnessCommitment).readBytes(projectionCount * witnessLength)
}

func deriveChallenge(statement, header []byte) *scalar {
	return newStream("challenge", statement, header).readScalars(1)[0]
}

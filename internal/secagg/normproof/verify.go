package normproof

import (
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/field"
)

// Claim is a statement with its proof. Only Statement.Budget must be trusted.
type Claim struct {
	Statement *Statement
	Proof     []byte
}

// VerifyClaims returns nil or ErrInvalidProof for each claim. A verdict does not depend on the other claims.
func VerifyClaims(claims []Claim) []error {
	errs := make([]error, len(claims))
	var batch []*transcript
	var claimIndexes []int
	for index, claim := range claims {
		decoded, err := decodeClaim(claim)
		if err != nil {
			errs[index] = fmt.Errorf("%w: %w", ErrInvalidProof, err)
			continue
		}
		batch = append(batch, decoded)
		claimIndexes = append(claimIndexes, index)
	}
	if len(batch) > 1 && checkEquations(batch) {
		return errs
	}
	for position, index := range claimIndexes {
		if !checkEquations(batch[position : position+1]) {
			errs[index] = fmt.Errorf("%w: its equations do not hold", ErrInvalidProof)
		}
	}
	return errs
}

// transcript is a well-formed claim.
type transcript struct {
	challenge *scalar
	// responseBytes is the part of the proof that challenge does not cover.
	responseBytes []byte
	equations     [equationCount]equation
}

// equation says that nonceCommitment + challenge·commitment = Commit(values; blinding).
type equation struct {
	nonceCommitment *point
	commitment      *point
	values          []*scalar
	blinding        *scalar
}

func decodeClaim(claim Claim) (*transcript, error) {
	if !field.IsCanonical(claim.Statement.MaskedSketch[:]) {
		return nil, fmt.Errorf("the masked sketch has an element that is not below %d", field.Modulus)
	}
	points, scalars, err := decodeElements(claim.Proof)
	if err != nil {
		return nil, err
	}
	maskSum, err := claim.Statement.sumMasks()
	if err != nil {
		return nil, err
	}
	statement := claim.Statement.encode()
	challenge := deriveChallenge(statement, claim.Proof[:headerLength])
	responses := witness(scalars[:witnessLength])
	blindings := scalars[witnessLength:]

	maskResponses := responses.computeProjections(deriveMatrix(statement, claim.Proof[:encodingLength]))
	for index, response := range maskResponses {
		projection := reduceBytes(claim.Proof[encodingLength+index*projectionLength:][:projectionLength])
		response.MultiplyAdd(challenge, projection, response.Negate(response))
	}
	// Commit(P; 0) moves to the right side, where it shares the multiplication by the generators.
	sketchResponses := responses.addCarries()
	for row, response := range sketchResponses {
		response.MultiplyAdd(challenge, convertInteger(-int64(claim.Statement.MaskedSketch[row])), response)
	}
	excess := convertInteger(-claim.Statement.getSquaredLimit())
	excess.Multiply(excess, challenge)
	excess.MultiplyAdd(excess, challenge, computeDotProduct(responses.getSquaredPart(), responses.getSquaredPart()))

	nonceCommitments := points[2:]
	return &transcript{challenge, claim.Proof[headerLength:], [...]equation{
		{nonceCommitments[0], points[0], slices.Concat([]*scalar(responses), maskResponses), blindings[0]},
		{nonceCommitments[1], maskSum.Negate(maskSum), sketchResponses, blindings[1]},
		{nonceCommitments[2], points[1], []*scalar{excess}, blindings[2]},
	}}, nil
}

// decodeElements returns W, T, A₀, A₁ and A₂, and the elements of v and d.
func decodeElements(proof []byte) (points []*point, scalars []*scalar, err error) {
	if len(proof) != ProofLength {
		return nil, nil, fmt.Errorf("it has %d bytes, expected %d", len(proof), ProofLength)
	}
	pointBytes := slices.Concat(proof[:encodingLength], proof[projectionsEnd:headerLength])
	for data := range slices.Chunk(pointBytes, encodingLength) {
		value, err := new(point).SetBytes(data)
		if err != nil {
			return nil, nil, fmt.Errorf("point %d: %w", len(points), err)
		}
		points = append(points, value)
	}
	for data := range slices.Chunk(proof[headerLength:], encodingLength) {
		value, err := new(scalar).SetCanonicalBytes(data)
		if err != nil {
			return nil, nil, fmt.Errorf("scalar %d: %w", len(scalars), err)
		}
		scalars = append(scalars, value)
	}
	return points, scalars, nil
}

// checkEquations reports whether a random linear combination of the equations holds.
func checkEquations(batch []*transcript) bool {
	var inputs [][]byte
	for _, decoded := range batch {
		inputs = append(inputs, decoded.challenge.Bytes(), decoded.responseBytes)
	}
	factors := newStream("batch", inputs...)
	generatorCount := len(getGenerators())
	scalars := convertIntegers(make([]int64, generatorCount))
	var points []*point
	for _, decoded := range batch {
		for _, equation := range decoded.equations {
			factor := factors.readScalars(1)[0]
			scalars[0].MultiplyAdd(factor, equation.blinding, scalars[0])
			for index, value := range equation.values {
				scalars[1+index].MultiplyAdd(factor, value, scalars[1+index])
			}
			factor.Negate(factor)
			scalars = append(scalars, factor, new(scalar).Multiply(factor, decoded.challenge))
			points = append(points, equation.nonceCommitment, equation.commitment)
		}
	}
	sum := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars[generatorCount:], points)
	sum.Add(sum, commitPublic(scalars[:generatorCount]))
	return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

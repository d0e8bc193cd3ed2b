package normproof

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

var updatesVector = flag.Bool("update", false, "rewrite testdata/vector.json")

const testBudget = 29_080

// sketchAtLimit has a squared norm of exactly 128·testBudget².
var sketchAtLimit = Sketch{8 * testBudget, field.Modulus - 8*testBudget}

func newRandom(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func buildStatement(updateSketch Sketch, maskCount int) (*Statement, []Opening) {
	random := newRandom(1)
	statement := &Statement{Context: wire.Digest{7}, Budget: testBudget, MaskedSketch: updateSketch}
	openings := make([]Opening, maskCount)
	for index := range openings {
		opening := &openings[index]
		for row := range opening.Sketch {
			opening.Sketch[row] = uint32(random.Uint64() % field.Modulus)
		}
		_, _ = random.Read(opening.BlindingSeed[:])
		statement.MaskedSketch = statement.MaskedSketch.Add(opening.Sketch)
		statement.Masks = append(statement.Masks, opening.ComputeCommitment())
	}
	return statement, openings
}

func verifyProof(statement *Statement, proof []byte) error {
	return VerifyClaims([]Claim{{statement, proof}})[0]
}

func requireProof(t testing.TB, statement *Statement, openings []Opening) []byte {
	t.Helper()
	proof := CreateProof(statement, openings)
	if err := verifyProof(statement, proof); err != nil {
		t.Fatal(err)
	}
	return proof
}

func TestTrueStatementsAreProven(t *testing.T) {
	for _, maskCount := range []int{0, 1, 59} {
		for _, updateSketch := range []Sketch{{}, {63: field.Modulus - 1}, sketchAtLimit} {
			statement, openings := buildStatement(updateSketch, maskCount)
			requireProof(t, statement, openings)
		}
	}
	for _, largeCount := range []int{0, 1, 7} {
		var updateSketch Sketch
		for row := range largeCount {
			updateSketch[row] = field.Modulus / 2
		}
		statement, openings := buildStatement(updateSketch, 2)
		statement.Budget = MaxBudget
		requireProof(t, statement, openings)
	}
}

func TestSketchJustOverTheLimitHasNoProof(t *testing.T) {
	statement, openings := buildStatement(sketchAtLimit.Add(Sketch{127: 1}), 3)
	if err := verifyProof(statement, CreateProof(statement, openings)); !errors.Is(err, ErrInvalidProof) {
		t.Fatalf("error is %v, expected %v", err, ErrInvalidProof)
	}
}

// Each false witness satisfies all but one of the three relations, for a sketch whose first element is 2²⁹.
func TestFalseWitnessesAreRejected(t *testing.T) {
	const oversizedValue = 1 << 29
	statement, _ := buildStatement(Sketch{oversizedValue}, 3)
	squareRootOfMinusOne := computeSquareRootOfMinusOne()
	for name, modify := range map[string]func(witness){
		"the opening of another sketch": func(witness) {},
		"the true sketch":               func(secret witness) { secret[0] = convertInteger(oversizedValue) },
		"a fractional carry": func(secret witness) {
			inverse := new(scalar).Invert(convertInteger(field.Modulus))
			secret[squaredCount].MultiplyAdd(convertInteger(oversizedValue), inverse, secret[squaredCount])
		},
		"slack whose square is negative": func(secret witness) {
			secret[0] = convertInteger(oversizedValue)
			secret[squaredCount-1] = new(scalar).Multiply(secret[0], squareRootOfMinusOne)
			squaredNorm := computeDotProduct(secret.getSquaredPart(), secret.getSquaredPart())
			if squaredNorm.Equal(convertInteger(statement.getSquaredLimit())) != 1 {
				t.Fatal("the witness does not satisfy the norm equation")
			}
		},
	} {
		secret, blinding := buildWitness(buildStatement(Sketch{}, 3))
		modify(secret)
		proof := proveWitness(newStream("test"), statement.encode(), secret, blinding)
		if err := verifyProof(statement, proof); !errors.Is(err, ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidProof)
		}
	}
}

func computeSquareRootOfMinusOne() *scalar {
	encoding := convertInteger(-1).Bytes()
	slices.Reverse(encoding)
	minusOne := new(big.Int).SetBytes(encoding)
	root := new(big.Int).ModSqrt(minusOne, new(big.Int).Add(minusOne, big.NewInt(1))).Bytes()
	slices.Reverse(root)
	return reduceBytes(root)
}

func TestProofIsBoundToEachFieldOfItsStatement(t *testing.T) {
	statement, openings := buildStatement(Sketch{5}, 3)
	proof := requireProof(t, statement, openings)
	for name, modify := range map[string]func(*Statement){
		"context":       func(other *Statement) { other.Context[31]++ },
		"budget":        func(other *Statement) { other.Budget++ },
		"masked sketch": func(other *Statement) { other.MaskedSketch[63]++ },
		"mask order":    func(other *Statement) { slices.Reverse(other.Masks) },
		"mask count":    func(other *Statement) { other.Masks = other.Masks[1:] },
		"not a point":   func(other *Statement) { other.Masks[0] = Commitment{2} },
		// The zero bytes encode a point of order 4, which leaves C unchanged in the quotient group.
		"small order": func(other *Statement) { other.Masks = append(other.Masks, Commitment{}) },
	} {
		other, _ := buildStatement(Sketch{5}, 3)
		modify(other)
		if err := verifyProof(other, proof); !errors.Is(err, ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidProof)
		}
	}
}

func TestEachElementOfAProofIsChecked(t *testing.T) {
	statement, openings := buildStatement(Sketch{5}, 1)
	proof := requireProof(t, statement, openings)
	offsets := []int{0}
	for index := range projectionCount {
		offsets = append(offsets, encodingLength+index*projectionLength+index%projectionLength)
	}
	for offset := projectionsEnd; offset < ProofLength; offset += encodingLength {
		offsets = append(offsets, offset+len(offsets)%encodingLength)
	}
	parallel.ForEach(len(offsets), func(index int) {
		modified := slices.Clone(proof)
		modified[offsets[index]] ^= 0x80
		if verifyProof(statement, modified) == nil {
			t.Errorf("a proof with a flipped bit in byte %d verifies", offsets[index])
		}
	})
	for _, modified := range [][]byte{nil, proof[1:], append(proof, 0)} {
		if verifyProof(statement, modified) == nil {
			t.Errorf("a proof of %d bytes verifies", len(modified))
		}
	}
}

func TestErrorsInABatchDoNotCancel(t *testing.T) {
	statement, openings := buildStatement(Sketch{5}, 1)
	valid := requireProof(t, statement, openings)
	// addToBlindings changes d, which the challenge does not cover.
	addToBlindings := func(addends ...int64) Claim {
		proof := slices.Clone(valid)
		for index, addend := range addends {
			data := proof[ProofLength-(equationCount-index)*encodingLength:][:encodingLength]
			copy(data, new(scalar).Add(reduceBytes(data), convertInteger(addend)).Bytes())
		}
		return Claim{statement, proof}
	}
	claims := []Claim{addToBlindings(), addToBlindings(1), addToBlindings(-1), addToBlindings(1, -1), {statement, nil}}
	for index, err := range VerifyClaims(claims) {
		if (err == nil) != (index == 0) {
			t.Errorf("claim %d: error is %v", index, err)
		}
	}
}

func TestComponentOfSmallOrderChangesNoVerdict(t *testing.T) {
	var claims []Claim
	for context := range byte(4) {
		statement, openings := buildStatement(Sketch{5}, 1)
		statement.Context[0] = context
		commitment, _ := new(point).SetBytes(statement.Masks[0][:])
		orderFour, _ := new(point).SetBytes(make([]byte, encodingLength))
		statement.Masks[0] = Commitment(commitment.Add(commitment, orderFour).Bytes())
		claims = append(claims, Claim{statement, requireProof(t, statement, openings)})
	}
	if err := errors.Join(VerifyClaims(claims)...); err != nil {
		t.Fatal(err)
	}
}

func TestTwoProofsOfOneWitnessDoNotRevealTheSketch(t *testing.T) {
	first, openings := buildStatement(Sketch{5}, 3)
	second := *first
	second.Context[0]++
	// extractsSketch solves two responses for the first element of the witness, as if they shared a nonce.
	extractsSketch := func(firstProof, secondProof []byte) bool {
		left, _ := decodeClaim(Claim{first, firstProof})
		right, _ := decodeClaim(Claim{&second, secondProof})
		value := new(scalar).Invert(new(scalar).Subtract(left.challenge, right.challenge))
		value.Multiply(value, new(scalar).Subtract(left.equations[0].values[0], right.equations[0].values[0]))
		return value.Equal(convertInteger(5)) == 1
	}
	if extractsSketch(requireProof(t, first, openings), requireProof(t, &second, openings)) {
		t.Error("two proofs of one witness reveal the sketch")
	}
	secret, blinding := buildWitness(first, openings)
	if !extractsSketch(proveWitness(newStream("test"), first.encode(), secret, blinding),
		proveWitness(newStream("test"), second.encode(), secret, blinding)) {
		t.Error("control: two proofs with equal nonces do not reveal the sketch")
	}
}

func TestSquaresAddUpToTheRemainder(t *testing.T) {
	// 42,600,227,803,223 is the smallest integer that needs nine squares.
	remainders := []int64{0, 1, 23, 42_600_227_803_223, math.MaxInt64}
	random := newRandom(3)
	for index := range 10_000 {
		remainders = append(remainders, int64(random.Uint64()>>(1+index%60)))
	}
	for _, remainder := range remainders {
		var sum int64
		for _, root := range splitIntoSquares(remainder) {
			sum += root * root
		}
		if sum != remainder {
			t.Fatalf("the squares add up to %d, expected %d", sum, remainder)
		}
	}
}

func TestPublicCommitmentEqualsTheSecretOne(t *testing.T) {
	scalars := newStream("test").readScalars(len(getGenerators()))
	copy(scalars, convertIntegers([]int64{-1, 0, 1, maxDigit, maxDigit + 1, math.MaxInt64}))
	if commitPublic(scalars).Equal(commitSecret(scalars[1:], scalars[0])) != 1 {
		t.Fatal("the commitments differ")
	}
}

func TestProjectionsEqualSumsOfScalars(t *testing.T) {
	vector := witness(newStream("test").readScalars(witnessLength))
	matrix := deriveMatrix(nil, nil)
	for row, actual := range vector.computeProjections(matrix) {
		expected := new(scalar)
		for column, element := range vector {
			if matrix[row*rowLength+column/8]>>(column%8)&1 == 1 {
				expected.Add(expected, element)
			}
		}
		if actual.Equal(expected) != 1 {
			t.Fatalf("projection %d differs", row)
		}
	}
}

func TestVector(t *testing.T) {
	statement, openings := buildStatement(sketchAtLimit, 2)
	actual, err := json.MarshalIndent(map[string]string{
		"statement":     hex.EncodeToString(statement.encode()),
		"openings_cbor": hex.EncodeToString(wire.Encode(openings)),
		"proof":         hex.EncodeToString(requireProof(t, statement, openings)),
	}, "", "\t")
	if err != nil {
		t.Fatal(err)
	}
	const path = "testdata/vector.json"
	if *updatesVector {
		if err := os.WriteFile(path, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the proof differs from %s (read error: %v)", path, err)
	}
}

func FuzzVerifyClaims(f *testing.F) {
	statement, openings := buildStatement(Sketch{5}, 2)
	valid := requireProof(f, statement, openings)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if err := verifyProof(statement, proof); (err == nil) != bytes.Equal(proof, valid) {
			t.Fatalf("error is %v for proof %x", err, proof)
		}
	})
}

func BenchmarkProof(b *testing.B) {
	statement, openings := buildStatement(sketchAtLimit, 2)
	proof := requireProof(b, statement, openings)
	b.Run("create", func(b *testing.B) {
		for b.Loop() {
			CreateProof(statement, openings)
		}
	})
	b.Run("commit", func(b *testing.B) {
		for b.Loop() {
			openings[0].ComputeCommitment()
		}
	})
	b.Run("commit to full scalars", func(b *testing.B) {
		for b.Loop() {
			commitSecret(convertIntegers(openings[0].Sketch[:]), openings[0].deriveBlinding())
		}
	})
	b.Run("verify 38", func(b *testing.B) {
		for b.Loop() {
			VerifyClaims(slices.Repeat([]Claim{{statement, proof}}, 38))
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			_ = verifyProof(statement, proof)
		}
	})
}

package curve

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

var kernelNames = map[kernel]string{kernelNone: "library", kernelAVX2: "avx2", kernelAVX512: "avx512"}

// visitKernels activates each kernel from first on that the CPU has.
func visitKernels(first kernel, visit func(name string)) {
	defer func() { activeKernel = detectKernel() }()
	for activeKernel = first; activeKernel <= detectKernel(); activeKernel++ {
		visit(kernelNames[activeKernel])
	}
}

// drawScalars mixes uniform scalars with 0, 1, −1 and those whose digits are all extreme.
func drawScalars(random *rand.ChaCha8, count int) []edwards25519.Scalar {
	scalars := make([]edwards25519.Scalar, count)
	for index := range scalars {
		data := make([]byte, 64)
		switch random.Uint64() % 8 {
		case 0:
			data[0] = byte(random.Uint64() % 2)
		case 1:
			copy(data, slices.Repeat([]byte{[]byte{0x77, 0x88, 0xff}[random.Uint64()%3]}, 31))
		default:
			_, _ = random.Read(data)
		}
		_, _ = scalars[index].SetUniformBytes(data)
		if random.Uint64()%2 == 0 {
			scalars[index].Negate(&scalars[index])
		}
	}
	return scalars
}

// listEdgeEncodings returns each y from −20 to 18 with both signs. They include the points of order 1, 2 and 4, and all
// encodings that are not canonical.
func listEdgeEncodings() (encodings []Encoding) {
	for value := range byte(39) {
		high := Encoding(slices.Repeat([]byte{0xff}, EncodingLength))
		high[0] -= value
		for _, encoding := range []Encoding{{value}, high} {
			encodings = append(encodings, encoding)
			encoding[EncodingLength-1] ^= 0x80
			encodings = append(encodings, encoding)
		}
	}
	return encodings
}

func TestMultiplicationsMatchTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	// Half of all byte strings are off the curve, and 7 of 8 others have a component of small order.
	points := make([]Encoding, 1000)
	for index := range points {
		_, _ = random.Read(points[index][:])
	}
	orderEight := parseElement("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	points = append(append(points, Encoding(orderEight.Bytes())), listEdgeEncodings()...)
	scalars := drawScalars(random, len(points))
	visitKernels(kernelNone, func(name string) {
		for _, count := range []int{0, 1, minVectorCount, laneCount - 1, laneCount, laneCount + 1, len(points)} {
			products := MultiplyPoints(scalars[:count], points[:count])
			if len(products) != count {
				t.Fatalf("%s: %d results, expected %d", name, len(products), count)
			}
			for index := range count {
				if expected := multiplyOnePoint(&scalars[index], points[index]); products[index] != expected {
					t.Fatalf("%s: product of %x is %x, expected %x", name, points[index], products[index], expected)
				}
			}
		}
	})
}

// drawPoints returns count encodings of points on the curve.
func drawPoints(random *rand.ChaCha8, count int) (points []byte) {
	for len(points) < count*EncodingLength {
		var encoding Encoding
		_, _ = random.Read(encoding[:])
		if computeOneHint(encoding) != (Encoding{}) {
			points = append(points, encoding[:]...)
		}
	}
	return points
}

// evaluateByAddition shares no code with the package.
func evaluateByAddition(argument uint, coefficients []byte) *edwards25519.Point {
	if len(coefficients) == 0 {
		return edwards25519.NewIdentityPoint()
	}
	rest := evaluateByAddition(argument, coefficients[EncodingLength:])
	sum, err := new(edwards25519.Point).SetBytes(coefficients[:EncodingLength])
	if err != nil || rest == nil {
		return nil
	}
	sum.MultByCofactor(sum)
	for range argument {
		sum.Add(sum, rest)
	}
	return sum
}

func checkEvaluations(t *testing.T, argument uint, polynomials []Polynomial) {
	t.Helper()
	visitKernels(kernelNone, func(name string) {
		for index, actual := range EvaluatePolynomials(argument, polynomials) {
			expected := evaluateByAddition(argument, polynomials[index].Coefficients)
			if (actual == nil) != (expected == nil) || actual != nil && actual.Equal(expected) != 1 {
				t.Fatalf("%s: argument=%d: wrong value of %x", name, argument, polynomials[index])
			}
		}
	})
}

func TestEvaluationsMatchTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for _, argument := range []uint{1, 2, 3, 31, 32, 60, 148} {
		var hinted, plain []Polynomial
		for index, edge := range listEdgeEncodings() {
			coefficients := drawPoints(random, 4)
			copy(coefficients[index%3*EncodingLength:], edge[:])
			hinted = append(hinted, Polynomial{coefficients, ComputeHints(coefficients)})
			plain = append(plain, Polynomial{Coefficients: coefficients})
		}
		checkEvaluations(t, argument, append(hinted, plain...))
	}
}

func TestComputedHintsReplaceEveryDecompression(t *testing.T) {
	points := drawPoints(rand.NewChaCha8([32]byte{4}), laneCount-1)
	visitKernels(kernelAVX2, func(name string) {
		var encodings, hints []Encoding
		for hint := range slices.Chunk(ComputeHints(points), EncodingLength) {
			encodings = append(encodings, Encoding(points[len(hints)*EncodingLength:]))
			hints = append(hints, Encoding(hint))
		}
		if len(hints) != laneCount-1 || !new(point).decodeWithHints(encodings, hints) {
			t.Errorf("%s: %d hints were not all accepted", name, len(hints))
		}
	})
}

// The other lanes have valid hints, so only the fuzzed one can cause a decompression.
func FuzzHintsDoNotChangeEvaluations(f *testing.F) {
	valid := drawPoints(rand.NewChaCha8([32]byte{5}), 1)
	validHint := ComputeHints(valid)
	negated := slices.Clone(valid)
	negated[EncodingLength-1] ^= 0x80
	altered := slices.Clone(validHint)
	altered[1]++
	f.Add(negated, validHint)
	f.Add(valid, altered)
	f.Add(valid, validHint[1:])
	for _, edge := range listEdgeEncodings() {
		f.Add(edge[:], make([]byte, EncodingLength))
		// The point with this x coordinate has the opposite sign if the coordinate is not canonical.
		var x, u, v field.Element
		_, _ = x.SetBytes(edge[:])
		unit := new(field.Element).One()
		v.Subtract(unit, v.Multiply(scalarD, u.Square(&x)))
		y, _ := new(field.Element).SqrtRatio(u.Add(&u, unit), &v)
		encoding := y.Bytes()
		encoding[EncodingLength-1] |= edge[0] << 7
		f.Add(encoding, edge[:])
	}
	f.Fuzz(func(t *testing.T, data, hint []byte) {
		var encoding Encoding
		copy(encoding[:], data)
		polynomials := slices.Repeat([]Polynomial{{valid, validHint}}, minVectorCount)
		checkEvaluations(t, 1, append(polynomials, Polynomial{encoding[:], hint}))
	})
}

// Random operands are far from the bound at which a float would round, so these have every limb near its extreme.
func TestProductsOfExtremeLimbsAreExact(t *testing.T) {
	random := rand.New(rand.NewChaCha8([32]byte{6}))
	modulus := new(big.Int).Lsh(big.NewInt(1), 255)
	modulus.Sub(modulus, big.NewInt(19))
	getBound := func(limb int) float64 { return math.Floor(1.002 * getPowerOfTwo(int(getLimbWidth(limb))-1)) }
	drawElement := func(magnitude float64) *element {
		result := new(element)
		for lane := range laneCount {
			sign := float64(1 - 2*random.IntN(2))
			for limb := range result {
				units := magnitude*getBound(limb) - float64(random.IntN(64))
				result[limb][lane] = sign * units * getPowerOfTwo(int(limbOffsets[limb]))
			}
		}
		return result
	}
	sumLimbs := func(value *element, lane int) *big.Int {
		sum := new(big.Int)
		for limb := range value {
			integer, _ := big.NewFloat(value[limb][lane]).Int(nil)
			sum.Add(sum, integer)
		}
		return sum
	}
	checkProduct := func(name string, product, left, right *element) {
		for lane, encoding := range product.encode() {
			slices.Reverse(encoding[:])
			expected := new(big.Int).Mul(sumLimbs(left, lane), sumLimbs(right, lane))
			if new(big.Int).SetBytes(encoding[:]).Cmp(expected.Mod(expected, modulus)) != 0 {
				t.Fatalf("%s: product is %x, expected %x", name, encoding, expected)
			}
			for limb := range product {
				units := math.Abs(product[limb][lane]) * getPowerOfTwo(-int(limbOffsets[limb]))
				if units > getBound(limb) {
					t.Fatalf("%s: limb %d has %v units, expected at most %v", name, limb, units, getBound(limb))
				}
			}
		}
	}
	visitKernels(kernelAVX2, func(name string) {
		for range 100 {
			var product element
			left, right := drawElement(3), drawElement(4)
			product.multiply(left, right)
			checkProduct(name, &product, left, right)
			product.square(left)
			checkProduct(name, &product, left, left)
		}
	})
}

func BenchmarkOperations(b *testing.B) {
	const count = 64
	random := rand.NewChaCha8([32]byte{3})
	scalars := drawScalars(random, count)
	coefficients := drawPoints(random, 20)
	points := slices.Repeat([]Encoding{Encoding(coefficients)}, count)
	plain := slices.Repeat([]Polynomial{{Coefficients: coefficients}}, count)
	hinted := slices.Repeat([]Polynomial{{coefficients, ComputeHints(coefficients)}}, count)
	visitKernels(kernelNone, func(kernelName string) {
		measureOperation := func(name string, operation func()) {
			b.Run(fmt.Sprint(name, "/", kernelName), func(b *testing.B) {
				for b.Loop() {
					operation()
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/item")
			})
		}
		measureOperation("MultiplyPoints", func() { MultiplyPoints(scalars, points) })
		measureOperation("EvaluateWithHints", func() { EvaluatePolynomials(29, hinted) })
		measureOperation("EvaluateWithoutHints", func() { EvaluatePolynomials(29, plain) })
	})
}

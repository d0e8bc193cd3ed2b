package gaussian

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/prg"
)

func newDistribution(t testing.TB, deviation float64) *Distribution {
	distribution, err := NewDistribution(deviation)
	if err != nil {
		t.Fatal(err)
	}
	return distribution
}

func TestAliasTableHoldsTheExactMasses(t *testing.T) {
	const termDeviation = 96
	distribution := newDistribution(t, termDeviation/32)
	var actual [columnCount]big.Int
	for index, threshold := range distribution.thresholds {
		alias := &actual[distribution.columns[index].alias]
		actual[index].Add(&actual[index], threshold)
		alias.Add(alias, new(big.Int).Lsh(big.NewInt(1), heightBits)).Sub(alias, threshold)
	}
	for index, expected := range computeMasses(termDeviation) {
		if actual[index].Cmp(expected) != 0 {
			t.Fatalf("column %d has mass %v, expected %v", index, &actual[index], expected)
		}
		ratio := float64(index-columnCount/2) / termDeviation
		density := math.Exp(-ratio*ratio/2) / termDeviation / math.Sqrt(2*math.Pi)
		mass, _ := expected.Float64()
		if math.Abs(mass-math.Ldexp(density, columnBits+heightBits)) > 1+1e-12*mass {
			t.Fatalf("column %d has mass %g, expected the density %g", index, mass, density)
		}
	}
}

// By Poisson summation, the mass of 0 is 1/(deviation·√(2π)) far beyond this precision.
func TestMassOfZeroIsAccurateTo140Bits(t *testing.T) {
	const twoPi = "6.283185307179586476925286766559005768394338798750211641949889184615632812572"
	product, _ := new(big.Float).SetPrec(precisionBits).SetString(twoPi)
	mass := new(big.Float).SetInt(computeMasses(96)[columnCount/2])
	product.Sqrt(product).Mul(product, big.NewFloat(96)).Mul(product, mass)
	product.SetMantExp(product, -columnBits-heightBits)
	if deviation, _ := product.Sub(product, big.NewFloat(1)).Float64(); math.Abs(deviation) > 0x1p-140 {
		t.Errorf("the relative error is %g, expected at most 2⁻¹⁴⁰", deviation)
	}
}

func TestSamplesPassChiSquareTests(t *testing.T) {
	const sampleCount, binCount = 1 << 20, 256
	samples := make([]int64, sampleCount)
	for _, deviation := range []float64{MinDeviation, 11.3, 146, 2000, MaxDeviation} {
		distribution := newDistribution(t, deviation)
		if distribution.FractionBits < 16 || distribution.FractionBits > 20 {
			t.Errorf("deviation=%g: FractionBits=%d, expected 16 to 20", deviation, distribution.FractionBits)
		}
		distribution.FillSamples(samples, prg.NewWordStream([32]byte{1}))
		expectedDeviation := math.Ldexp(deviation, distribution.FractionBits) * math.Sqrt(1024.0/1023)
		var quantileCounts, residueCounts [binCount]float64
		for _, sample := range samples {
			quantileCounts[int(binCount*math.Erfc(float64(sample)/expectedDeviation/math.Sqrt2)/2)]++
			residueCounts[sample&(binCount-1)]++
		}
		for name, counts := range map[string][binCount]float64{"quantiles": quantileCounts, "residues": residueCounts} {
			statistic := 0.0
			for _, count := range counts {
				statistic += (count - sampleCount/binCount) * (count - sampleCount/binCount) / (sampleCount / binCount)
			}
			if score := (statistic - binCount + 1) / math.Sqrt(2*binCount); math.Abs(score) > 4 {
				t.Errorf("deviation=%g: the %s have the score %g, expected at most 4", deviation, name, score)
			}
		}
	}
}

func TestSuffixDecidesAnEqualPrefix(t *testing.T) {
	const index, drawCount = columnCount/2 + 300, 10_000
	distribution := newDistribution(t, MinDeviation)
	source := prg.NewWordStream([32]byte{})
	prefix := distribution.columns[index].prefix
	threshold, _ := distribution.thresholds[index].Float64()
	expected := math.Ldexp(threshold, -suffixBits) - float64(prefix)
	actual := 0.0
	for range drawCount {
		if distribution.isBelowThreshold(prefix<<columnBits|index, source) {
			actual += 1.0 / drawCount
		}
	}
	if math.Abs(actual-expected) > 0.02 || expected < 0.05 || expected > 0.95 {
		t.Errorf("%g of the heights are below the threshold, expected %g", actual, expected)
	}
}

func TestSeedsGiveDifferentSamples(t *testing.T) {
	var samples [2][8]int64
	for index := range samples {
		newDistribution(t, MinDeviation).FillSamples(samples[index][:], prg.NewWordStream([32]byte{byte(index)}))
	}
	if slices.Equal(samples[0][:], samples[1][:]) {
		t.Errorf("both seeds give %d", samples[0])
	}
}

func TestDeviationOutsideItsRangeIsRefused(t *testing.T) {
	for _, deviation := range []float64{2.9, 2 * MaxDeviation, math.NaN()} {
		if _, err := NewDistribution(deviation); err == nil {
			t.Errorf("deviation=%g is accepted, expected an error", deviation)
		}
	}
}

func BenchmarkFillSamples(b *testing.B) {
	distribution := newDistribution(b, MinDeviation)
	source := prg.NewWordStream([32]byte{})
	samples := make([]int64, 512)
	for b.Loop() {
		distribution.FillSamples(samples, source)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(samples)), "ns/sample")
}

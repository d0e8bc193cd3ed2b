package rice

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func newNormalValues(count int, deviation float64) []int32 {
	random := rand.New(rand.NewPCG(1, uint64(count)))
	values := make([]int32, count)
	for index := range values {
		values[index] = int32(math.Round(random.NormFloat64() * deviation))
	}
	return values
}

func requireRoundTrip(t *testing.T, expected []int32) {
	t.Helper()
	data := Encode(expected)
	actual := slices.Repeat([]int32{7}, len(expected))
	if err := Decode(actual, data); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
	}
	if limit := GetMaxSize(len(expected)); len(data) > limit {
		t.Fatalf("%d values take %d bytes, expected at most %d", len(expected), len(data), limit)
	}
	if Decode(actual, data[:len(data)-1]) == nil || Decode(actual, append(data, 0)) == nil {
		t.Fatalf("%d values decode from data of another length, expected an error", len(expected))
	}
}

func TestDecodeReturnsTheEncodedValues(t *testing.T) {
	for _, count := range []int{0, 1, 7, 255, 256, 257, 1000} {
		for exponent := -3; exponent < 29; exponent++ {
			values := newNormalValues(count, math.Ldexp(1, exponent))
			requireRoundTrip(t, values)
			for _, outlier := range []int32{math.MinInt32, math.MaxInt32} {
				requireRoundTrip(t, append(values, outlier))
				requireRoundTrip(t, slices.Repeat([]int32{outlier >> max(exponent, 0)}, count))
			}
		}
	}
}

func TestNormalValuesTakeLittleMoreThanTheirEntropy(t *testing.T) {
	const count = 1 << 14
	for deviation := 4.0; deviation < 1e6; deviation *= 1.7 {
		sizeBytes := len(Encode(newNormalValues(count, deviation)))
		bitCount := 8 * float64(sizeBytes) / count
		if entropy := math.Log2(deviation * math.Sqrt(2*math.Pi*math.E)); bitCount > entropy+0.3 {
			t.Errorf("deviation=%g: %.2f bits a value, expected at most %.2f", deviation, bitCount, entropy+0.3)
		}
		estimate := EstimateSize(count, uint64(deviation*math.Sqrt(count)))
		if math.Abs(float64(estimate-sizeBytes)) > 0.4*count/8 {
			t.Errorf("deviation=%g: the estimate is %d bytes, expected about %d", deviation, estimate, sizeBytes)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(uint16(300), Encode(newNormalValues(300, 100)))
	f.Add(uint16(2), []byte{32, 1, 2, 3, 4, 5, 6, 7, 8, 9})
	f.Fuzz(func(t *testing.T, count uint16, data []byte) {
		if values := make([]int32, count); Decode(values, data) == nil {
			requireRoundTrip(t, values)
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	values := newNormalValues(1<<19, 2000)
	data := Encode(values)
	for name, run := range map[string]func(){
		"encode": func() { Encode(values) }, "decode": func() { _ = Decode(values, data) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(4 * len(values)))
			for b.Loop() {
				run()
			}
			b.ReportMetric(8*float64(len(data))/float64(len(values)), "bits/value")
		})
	}
}

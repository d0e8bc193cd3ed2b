package answer

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/querytest"
)

// All 999 replicates of these 4,000 quantiles would take 128 MB.
func TestIntervalsDoNotRetainTheReplicates(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var quantiles string
	for index := range 20 {
		quantiles += fmt.Sprintf("%.2f,", 0.02+0.04*float64(index))
	}
	definition := querytest.Parse(querytest.Differential + `
		[columns]
		district = { min = 0, max = 199, decimals = 0, bin_width = 1 }
		age = { min = 0, max = 100, decimals = 0, bin_width = 100 }
		[[questions]]
		kind = "histogram"
		columns = ["age"]
		by = ["district"]
		quantiles = [` + quantiles + "]")
	file := querytest.NewNoisyResult(definition, querytest.ComputeSums(definition, nil), 5, rand.New(rand.NewPCG(1, 1)))
	readLiveBytes := func() int64 {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64())
	}
	runtime.GC()
	initialBytes := readLiveBytes()
	done := make(chan struct{})
	go func() {
		defer close(done)
		querytest.RequireValue(Compute(definition, file, true))
	}()
	var peakBytes int64
	for isRunning := true; isRunning; {
		select {
		case <-done:
			isRunning = false
		case <-time.After(time.Millisecond):
		}
		peakBytes = max(peakBytes, readLiveBytes()-initialBytes)
	}
	if peakBytes > 50<<20 {
		t.Errorf("the live heap grows by %d MiB, expected at most 50", peakBytes>>20)
	}
}

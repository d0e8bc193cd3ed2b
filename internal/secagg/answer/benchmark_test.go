package answer

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"tavora.example/fedledger/internal/secagg/sketch"
)

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	if err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAnswer measures all the computation of a workstation with 59 credited neighbors.
func BenchmarkAnswer(b *testing.B) {
	for _, length := range []int{20_000, 5_000_000} {
		b.Run(fmt.Sprint("parameters=", length), func(b *testing.B) {
			round := newFixtureWithMembers(60)
			round.subject.ParameterCount = length
			question := round.buildQuestion(0)
			update := sketch.NewVectorSource(make([]uint32, length))
			start := measureCPUTime(b)
			for b.Loop() {
				witness := requireValue(question.ComputeWitness(round.maskKeys[0], update))
				requireValue(question.CreateAnswer(rand.Reader, round.maskKeys[0], witness))
			}
			b.ReportMetric((measureCPUTime(b)-start).Seconds()/float64(b.N), "core-s/op")
		})
	}
}

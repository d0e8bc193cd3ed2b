package report

import (
	"testing"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// newLoadedPart returns a machine of 4 cores that computes on 2 of them until second 10, and then sends at 100 Mbit/s.
func newLoadedPart(hospitals ...int) *record.Part {
	return &record.Part{Machine: record.Machine{CoreCount: 4}, Hospitals: hospitals, Loads: []record.LoadSample{
		{At: 0},
		{At: 10, BusySeconds: 20, StealSeconds: 4, DiskSeconds: 1},
		{At: 20, BusySeconds: 20, StealSeconds: 4, DiskSeconds: 1, SentBytes: 125e6, Links: map[int]record.LinkTimes{
			1: {Receiving: 8},
		}},
	}}
}

func TestUtilizationCountsTheOverlapOfEachSample(t *testing.T) {
	input := &scenario.Scenario{Links: []scenario.Link{{MbitPerSecond: 200}}}
	for name, test := range map[string]struct {
		part                *record.Part
		hospital            int
		send, receive, wait float64
	}{
		"own machine at the link's rate": {newLoadedPart(0), 0, 2.5, 0, 2 + 2.5},
		"shared machine":                 {newLoadedPart(0, 1), 0, 0.5, 0, 2 + 4.5},
		"emulated link":                  {newLoadedPart(0, 1), 1, 0.5, 4, 2 + 1},
	} {
		used := measureUtilization(input, test.part, test.hospital, 5, 15)
		requireSeconds(t, name+": total", used.Total, 10)
		requireSeconds(t, name+": compute", used.Compute, 2.5)
		requireSeconds(t, name+": steal", used.Steal, 0.5)
		requireSeconds(t, name+": disk", used.Disk, 0.5)
		requireSeconds(t, name+": send", used.Send, test.send)
		requireSeconds(t, name+": receive", used.Receive, test.receive)
		requireSeconds(t, name+": wait", used.Wait, test.wait)
	}
}

func TestPhaseSeparatesTheTailAndSkipsAFaultyValidator(t *testing.T) {
	part := newLoadedPart()
	round := &Round{FaultyValidators: []int{10}}
	for hospital, closedSeconds := range []float64{2, 2, 2, 2, 2, 3, 3, 3, 3, 9, 19} {
		part.Hospitals = append(part.Hospitals, hospital)
		round.Hospitals = append(round.Hospitals, HospitalTimes{receiptEvent: 1, record.ClosedAt.Name: closedSeconds})
	}
	input := &scenario.Scenario{Hospitals: make([]int, len(round.Hospitals))}
	phases := (&mergedRun{scenario: input, parts: []*record.Part{part}}).buildPhases(round, 0)
	if len(phases) != 2 || phases[0].HospitalCount != 11 || phases[1].HospitalCount != 10 ||
		phases[1].Slowest[0].Hospital != 9 {
		t.Fatalf("the phases are %+v, expected 11 receipts, and 10 closes of which that of hospital 9 is last", phases)
	}
	closed := phases[1]
	requireSeconds(t, "p50", closed.P50, 2)
	requireSeconds(t, "p90", closed.P90, 3)
	requireSeconds(t, "last", closed.Last, 9)
	requireSeconds(t, "the mean time until p90", closed.Utilization.Total, 1.5)
	requireSeconds(t, "the last hospital's compute time", closed.Slowest[0].Utilization.Compute, 4)
}

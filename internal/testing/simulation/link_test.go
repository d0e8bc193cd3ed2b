package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestLinksQueueMessagesAtTheirRate(t *testing.T) {
	const sizeBytes, latency = 1000, 10 * time.Second
	for name, test := range map[string]struct {
		bytesPerSecond  []int
		routes          [][2]int
		expectedSeconds []float64
	}{
		"unlimited":           {[]int{0, 0}, [][2]int{{0, 1}, {0, 1}}, []float64{10, 10}},
		"shared uplink":       {[]int{1000, 0, 0}, [][2]int{{0, 1}, {0, 2}}, []float64{11, 12}},
		"shared downlink":     {[]int{0, 0, 500}, [][2]int{{0, 2}, {1, 2}}, []float64{12, 14}},
		"slower uplink":       {[]int{250, 1000}, [][2]int{{0, 1}}, []float64{14}},
		"opposite directions": {[]int{1000, 1000}, [][2]int{{0, 1}, {1, 0}}, []float64{11, 11}},
		"within a site":       {[]int{1}, [][2]int{{0, 0}}, []float64{10}},
	} {
		network := &world{schedule: &Schedule{}, result: Result{Counts: Counts{}}}
		var sites []*validator
		for _, rate := range test.bytesPerSecond {
			sites = append(sites, &validator{world: network, hospital: &Hospital{LinkBytesPerSecond: rate}})
		}
		var actual []float64
		for _, route := range test.routes {
			network.transferBytes(sites[route[0]], sites[route[1]], sizeBytes, latency, func() {
				actual = append(actual, network.Elapsed.Seconds())
			})
		}
		for len(actual) < len(test.routes) {
			network.RunNextEvent()
		}
		if !slices.Equal(actual, test.expectedSeconds) {
			t.Errorf("%s: messages arrive after %v s, expected %v", name, actual, test.expectedSeconds)
		}
	}
}

func TestRoundIsPublishedOverSlowLinks(t *testing.T) {
	t.Parallel()
	schedule := NewSchedule(1, 4)
	schedule.ParameterCount = 5000
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].LinkBytesPerSecond = 100_000
	}
	// A shard has at least a quarter of an update's 20,000 bytes, and a gateway sends three at once.
	const minQueueDelay = 100 * time.Millisecond
	result := Run(schedule, nil)
	if result.Err != nil || result.Counts["receipts"] != 4 || result.MaxQueueDelay < minQueueDelay {
		t.Errorf("error is %v with %d receipts and MaxQueueDelay=%v, expected 4 receipts and at least %v",
			result.Err, result.Counts["receipts"], result.MaxQueueDelay, minQueueDelay)
	}
}

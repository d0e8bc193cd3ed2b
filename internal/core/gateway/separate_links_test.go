package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// separateLinks gives each of 400 workstations its own link. The first fastCount uploads have fastBytesPerSecond.
type separateLinks struct {
	fastCount, fastBytesPerSecond, slowBytesPerSecond int
	// From outageSecond on, no link carries a byte for 2 s, unless it is 0.
	outageSecond int
}

// runUploads starts each upload of 1 MB 36 s before the deadline, and returns an error unless all are credited.
func (links separateLinks) runUploads(t *testing.T) error {
	const workstationCount, parameterCount, stepsPerSecond = 400, 250_000, 5
	cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, parameterCount, usePhaseLength(36*time.Second),
		func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
	all := cluster.Workstations
	own := all[:workstationCount]
	cluster.CheckIn(append(slices.Clone(all[:workstationCount+20]),
		all[2*workstationCount], all[3*workstationCount])...)
	cluster.Mask(own...)
	network := &localNetwork{cluster: cluster}
	for _, workstation := range own {
		network.startUpload(t, workstation, workstation.Home)
	}
	isWaiting := func(waiting *nodetest.Workstation) bool { return waiting.Response == nil }
	for step := 0; slices.ContainsFunc(own, isWaiting); step++ {
		cluster.RunFor(time.Second / stepsPerSecond)
		elapsed := step/stepsPerSecond - links.outageSecond
		if links.outageSecond > 0 && elapsed >= 0 && elapsed < 2 {
			continue
		}
		network.advanceFlows(func(index, _ int) int {
			if index < links.fastCount {
				return links.fastBytesPerSecond / stepsPerSecond
			}
			return links.slowBytesPerSecond / stepsPerSecond
		})
	}
	refused := slices.DeleteFunc(slices.Clone(own), func(answered *nodetest.Workstation) bool {
		return answered.Response.Refusal == nil
	})
	if len(refused) > 0 {
		return fmt.Errorf("%d uploads are refused, expected 0: %w", len(refused), refused[0].Response.Refusal)
	}
	return nil
}

// Without the queue, each upload would end before the deadline.
func TestFastFirstUploadsCostSeparateSlowLinksNoCredit(t *testing.T) {
	t.Parallel()
	for _, links := range []separateLinks{
		{fastCount: 30, fastBytesPerSecond: 200_000, slowBytesPerSecond: 33_000},
		{fastCount: 10, fastBytesPerSecond: 250_000, slowBytesPerSecond: 33_000},
		{fastCount: 64, fastBytesPerSecond: 100_000, slowBytesPerSecond: 30_000},
	} {
		if err := links.runUploads(t); err != nil {
			t.Errorf("%+v: %v", links, err)
		}
	}
}

func TestEarlyOutageCostsSeparateSlowLinksNoCredit(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "an outage counts as a congestion, which keeps the queue slow", func() error {
		return separateLinks{slowBytesPerSecond: 33_000, outageSecond: 3}.runUploads(t)
	})
}

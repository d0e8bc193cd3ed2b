package main

import "testing"

func TestRoundsArePublishedOnSlowLinksWithDeepQueues(t *testing.T) {
	t.Parallel()
	const shardBytes, slowBytesPerSecond = 4e6, 100e6 / 8
	directory := t.TempDir()
	requireSuccess(t, "run", "../../scenarios/slow-links.json", "--output", directory)
	for _, round := range readReport(t, directory).Rounds {
		// A certificate needs the shards of 4 peers, so a shorter time means that the links limit nothing.
		if minSeconds := 4 * shardBytes / slowBytesPerSecond; float64(round.IngestSeconds) < minSeconds {
			t.Errorf("round %d: ingest_s is %v, expected at least %.2f", round.Round, round.IngestSeconds, minSeconds)
		}
	}
}

func TestInvalidLinkIsRefused(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `"links":[{"mbit_s":0,"delay_s":0,"queue_s":1}]`)
	requireFailure(t, "links[0].mbit_s is 0", "run", path, "--output", t.TempDir())
}

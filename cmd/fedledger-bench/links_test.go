package main

import "testing"

func TestRoundsOnSlowLinksWithDeepQueuesRepeatNoData(t *testing.T) {
	t.Parallel()
	// A validator sends 6 shards for each batch, and at most 6 shard sums. Stripes and payloads are less than 3 shards.
	const shardBytes, hospitalCount, slowBytesPerSecond = 4e6 / 3, 7, 30e6 / 8
	directory := t.TempDir()
	requireSuccess(t, "run", "../../scenarios/slow-links.json", "--output", directory)
	for _, round := range readReport(t, directory).Rounds {
		// A certificate needs the shards of 4 peers, so a shorter time means that the links limit nothing.
		if minSeconds := 4 * shardBytes / slowBytesPerSecond; float64(round.IngestSeconds) < minSeconds {
			t.Errorf("round %d: ingest_s is %v, expected at least %.2f", round.Round, round.IngestSeconds, minSeconds)
		}
		maxBatchCount := 1 + round.BatchCount - hospitalCount
		if maxBytes := float64(6*maxBatchCount+9) * shardBytes; float64(round.MaxEgressBytes) > maxBytes {
			t.Errorf("round %d: egress is %d bytes, expected at most %.0f", round.Round, round.MaxEgressBytes, maxBytes)
		}
	}
}

func TestInvalidLinkIsRefused(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `"links":[{"mbit_s":0,"delay_s":0,"queue_s":1}]`)
	requireFailure(t, "links[0].mbit_s is 0", "run", path, "--output", t.TempDir())
}

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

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

// The runner fails if a workstation lacks its receipt. Hospital 3 has a slow link, and hospital 2 shares its own.
func TestWeakHospitalsKeepTheirCreditOverRealTCP(t *testing.T) {
	t.Parallel()
	const isolation = "--map-root-user --net --mount"
	output, err := exec.Command("sh", "-c", "unshare "+isolation+" ip link add type veth").CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("network namespaces or iproute2 are unavailable: %v: %s", err, output)
	}
	path := writeScenario(t, `"hospitals":[6,6,6,6],"parameters":2000000,"rounds":2,"submit_timeout_s":120,
		"check_in_timeout_s":60,"expect":{"outcomes":["published","published"]},"links":[
		{"hospitals":[3],"mbit_s":25,"queue_s":0.25},{"hospitals":[2],"mbit_s":100,"queue_s":0.05},
		{"mbit_s":1000,"queue_s":0.05}]`)
	for _, algorithm := range []string{"cubic", "bbr"} {
		t.Run(algorithm, func(t *testing.T) {
			t.Parallel()
			available, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_available_congestion_control")
			if !strings.Contains(string(available), algorithm) {
				t.Skipf("the kernel has only %s", available)
			}
			directory := t.TempDir()
			arguments := append(strings.Fields(isolation), "sh", "-c", `mount -t tmpfs tmpfs /run && exec "$0" "$@"`,
				filepath.Join(binaryDirectory, "fedledger-bench"), "namespaces", path, "--cross-traffic", "2",
				"--congestion-control", algorithm, "--output", directory)
			if output, err := exec.CommandContext(t.Context(), "unshare", arguments...).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			// A validator sends each peer at most a shard, a shard sum and its half of the stripes.
			const shardBytes, peerCount = 4e6, 3
			for _, round := range readReport(t, directory).Rounds {
				if limit := int64(3 * peerCount * shardBytes * 1.1); round.MaxEgressBytes > limit {
					t.Errorf("round %d: max_egress_bytes is %d, expected at most %d",
						round.Round, round.MaxEgressBytes, limit)
				}
				t.Logf("round %d: %.1f s, %d bytes", round.Round, round.RoundSeconds, round.MaxEgressBytes)
			}
		})
	}
}

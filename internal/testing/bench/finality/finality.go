// Package finality measures consensus alone. Each validator is a process with the production ledger, mesh, store and
// event loop, and an application that only counts payloads. A sample lasts from the command to submit its payloads
// until the last validator has executed them all, and fails unless all validators executed the same blocks.
package finality

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// ReplicaCommand is the subcommand of Options.BenchPath that calls RunReplica.
	ReplicaCommand = "consensus-replica"
	// minPayloadBytes holds the sample's payload count and enough random bytes to make each payload distinct.
	minPayloadBytes = 20
	// Samples are between minSampleGap and twice that apart, so that each finds the ledger idle.
	minSampleGap = 20 * time.Millisecond
)

// Options describes one run.
type Options struct {
	BenchPath string
	// WorkDirectory gets the temporary directory for the stores. The default is that of the system.
	WorkDirectory                                   string
	ValidatorCount, PayloadBytes, BurstPayloadCount int
	LightSampleCount, BurstSampleCount              int
	LeaderPolicy                                    consensus.LeaderPolicy
}

func (options *Options) validate() error {
	if options.ValidatorCount < 1 || options.ValidatorCount > membership.MaxValidators {
		return fmt.Errorf("the validator count is %d, expected 1 to %d",
			options.ValidatorCount, membership.MaxValidators)
	}
	if options.PayloadBytes < minPayloadBytes || options.PayloadBytes > protocol.MaxPayloadBodyBytes {
		return fmt.Errorf("the payload size is %d bytes, expected %d to %d",
			options.PayloadBytes, minPayloadBytes, protocol.MaxPayloadBodyBytes)
	}
	if limit := options.ValidatorCount * min(mempool.QuotaPayloadCount,
		mempool.QuotaBodyBytes/options.PayloadBytes); options.BurstPayloadCount < 1 ||
		options.BurstPayloadCount > limit {
		return fmt.Errorf("a burst has %d payloads, expected 1 to %d, the sum of the validators' quotas",
			options.BurstPayloadCount, limit)
	}
	if options.LightSampleCount < 1 || options.BurstSampleCount < 1 {
		return fmt.Errorf("the sample counts are %d and %d, expected at least 1",
			options.LightSampleCount, options.BurstSampleCount)
	}
	return nil
}

// Run measures single payloads and then bursts, and writes one line for each to summary.
func Run(ctx context.Context, options Options, summary io.Writer) error {
	if err := options.validate(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(options.WorkDirectory, "fedledger-consensus-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	cluster := newCluster(ctx)
	defer cluster.stop()
	if err := cluster.start(options, directory); err != nil {
		return err
	}
	// The first commit includes the view changes of the restart rule, and uses every payload connection.
	if _, err := cluster.measureSample(options.ValidatorCount); err != nil {
		return err
	}
	if err := cluster.measureLoad("light", 1, options.LightSampleCount, summary); err != nil {
		return err
	}
	return cluster.measureLoad("burst", options.BurstPayloadCount, options.BurstSampleCount, summary)
}

func (cluster *cluster) measureLoad(name string, payloadCount, sampleCount int, summary io.Writer) error {
	var atAll, atQuorum []float64
	earlierViewChangeCount := cluster.viewChangeCount
	for range sampleCount {
		time.Sleep(minSampleGap + rand.N(minSampleGap))
		milliseconds, err := cluster.measureSample(payloadCount)
		if err != nil {
			return err
		}
		atAll = append(atAll, slices.Max(milliseconds))
		atQuorum = append(atQuorum, milliseconds[identity.GetQuorum(len(milliseconds))-1])
	}
	slices.Sort(atAll)
	slices.Sort(atQuorum)
	_, err := fmt.Fprintf(summary, "%s: payloads=%d samples=%d median_ms=%.1f p90_ms=%.1f max_ms=%.1f "+
		"quorum_median_ms=%.1f view_changes=%d\n", name, payloadCount,
		sampleCount, atAll[sampleCount/2], atAll[sampleCount*9/10], atAll[sampleCount-1], atQuorum[sampleCount/2],
		cluster.viewChangeCount-earlierViewChangeCount)
	return err
}

// measureSample spreads payloadCount payloads evenly over the validators, from a random one on.
// It returns the time that each validator took to execute them all, in ascending order.
func (cluster *cluster) measureSample(payloadCount int) (milliseconds []float64, err error) {
	validatorCount := len(cluster.commands)
	first, startedAt := rand.N(validatorCount), time.Now()
	for offset := range min(payloadCount, validatorCount) {
		command := submitCommand{
			OwnCount: (payloadCount - offset + validatorCount - 1) / validatorCount, TotalCount: payloadCount,
		}
		if err := cluster.commands[(first+offset)%validatorCount].Encode(command); err != nil {
			return nil, fmt.Errorf("send a command: %w", err)
		}
	}
	reports, err := cluster.collectReports()
	for _, report := range reports {
		if report.Round != reports[0].Round || !bytes.Equal(report.Anchor, reports[0].Anchor) {
			return nil, fmt.Errorf("validators disagree: one ended sample %d at block %x, and one sample %d at "+
				"block %x", report.Round, report.Anchor, reports[0].Round, reports[0].Anchor)
		}
		milliseconds = append(milliseconds, report.ExecutedAt.Sub(startedAt).Seconds()*1000)
		cluster.viewChangeCount = max(cluster.viewChangeCount, report.ViewChangeCount)
	}
	slices.Sort(milliseconds)
	return milliseconds, err
}

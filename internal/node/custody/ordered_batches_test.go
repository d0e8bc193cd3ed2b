package custody_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestHonestMemberUsesItsBatchLimitWhileTheDiskHasRoom(t *testing.T) {
	const (
		validatorCount, memberCount, hospitalSize, parameterCount = 4, 30, 8, 20_000
		// The disk has room for 20 shards, fewer than there are gateways, of which only five take part.
		diskBytes = custody.MinFreeDiskBytes + (validatorCount+memberCount)*3<<20 + 20*2*parameterCount
	)
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, memberCount, hospitalSize, parameterCount,
		func(settings *membership.Settings) {
			settings.MinSurvivorFraction = 0.01
			settings.SubmitTimeout = membership.Duration(time.Minute)
		})
	for _, validator := range cluster.Validators[:validatorCount] {
		validator.Stop()
		initialBytes := validator.Disk.GetSizeBytes()
		validator.AdjustConfig = func(config *core.Config) {
			config.MeasureFreeDiskBytes = func() (uint64, error) {
				return uint64(diskBytes + initialBytes - validator.Disk.GetSizeBytes()), nil
			}
		}
		validator.Start()
	}
	member := cluster.Validators[validatorCount]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	present := cluster.Workstations[:(validatorCount+1)*hospitalSize]
	own := present[validatorCount*hospitalSize:]
	cluster.CheckIn(present...)
	cluster.Mask(own...)
	for single := range slices.Chunk(own, 1) {
		cluster.Upload(single...)
	}
}

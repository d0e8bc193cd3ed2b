package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// measureModelDownload returns the time from a round's result until the member's gateway serves the next model. With
// hasStandby, an idle standby shares the member's link of 1 Mbit/s.
func measureModelDownload(t *testing.T, hasStandby bool) time.Duration {
	// The aggregate needs more pieces than one gateway requests at a time, or the two downloads would not interleave.
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, 1, 3*downloadParameterCount)
	fixture := &fixture{
		Cluster: cluster, member: cluster.Validators[memberIndex],
		own: cluster.Workstations[memberIndex:], others: cluster.Workstations[:memberIndex],
	}
	fixture.startMember().requireModel(t, cluster.Genesis.Model)
	gateways := []*nodetest.Validator{fixture.member}
	if hasStandby {
		gateways = append(gateways, fixture.member.AddMemberStandby())
		fixture.RunFor(time.Second)
	}
	fixture.LimitDownlink(wire.KindArtifact, 125_000, gateways...)
	result := fixture.RunRound(fixture.others...)
	start := fixture.Elapsed
	fixture.requireModel(t, result.ModelDigest)
	return fixture.Elapsed - start
}

func TestStandbyDoesNotDelayTheModelOfItsMember(t *testing.T) {
	t.Parallel()
	alone, shared := measureModelDownload(t, false), measureModelDownload(t, true)
	knownissue.ExpectFailure(t, "a member and its standby download at the same time", func() error {
		if limit := alone * 5 / 4; shared > limit {
			return fmt.Errorf("the model takes %v with a standby and %v without, expected at most %v",
				shared, alone, limit)
		}
		return nil
	})
}

package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func TestLoggedEvaluationIsTheSameWhicheverWorkstationOmitsItsReport(t *testing.T) {
	const voteCount, totalSampleCount = 1 << 14, 7320
	sampleCounts := [][]uint32{{410, 1250}, {730, 980}, {560, 1420}, {860, 1110}}
	values := map[auditlog.MetricValue]bool{}
	for _, missingCount := range []int32{0, 410, 860, 1420} {
		fixture := newSizedFixture(repeatValue(2, 4))
		fixture.Snapshot.Version = round.SnapshotVersion
		fixture.Snapshot.Membership.Settings.Metrics = "auroc:0:1"
		fixture.State, _ = round.Open(fixture.Snapshot)
		fixture.sealRoster(sampleCounts)
		fixture.closeUploads(selectAll)
		fixture.executeQuorum(protocol.PayloadResult, protocol.Result{
			IsModelApplied: true,
			MetricSums: model.MetricSums{{
				Score:    model.Tally{For: voteCount / 2, Against: voteCount / 2},
				Coverage: model.Tally{For: voteCount - voteCount*missingCount/totalSampleCount},
			}},
		})
		values[fixture.Result.Evaluation.Metrics[0]] = true
	}
	if len(values) != 1 {
		t.Errorf("the logged values are %+v, expected one", values)
	}
}

// One of two heavy workstations drops out. The other alone reports, and draws nearly the largest factor on its weight.
func TestNoiseOnTheWeightDoesNotPublishALoneReport(t *testing.T) {
	const voteCount = (1 << 14) * 1000 / 2200
	fixture := newSizedFixture(repeatValue(1, 4))
	fixture.Snapshot.Version = round.SnapshotVersion
	fixture.Snapshot.Membership.Settings.Metrics = "auroc:0:1"
	fixture.Snapshot.Membership.Settings.WeightCapRatio = 10
	fixture.State, _ = round.Open(fixture.Snapshot)
	fixture.sealRoster([][]uint32{{1000}, {1000}, {100}, {100}})
	fixture.closeUploads(func(position int) bool { return position > 0 })
	fixture.executeQuorum(protocol.PayloadResult, protocol.Result{
		IsModelApplied: true,
		MetricSums: model.MetricSums{{
			Score: model.Tally{For: voteCount}, Coverage: model.Tally{For: voteCount * 113 / 100},
		}},
	})
	if evaluation := fixture.Result.Evaluation; evaluation != nil {
		t.Errorf("evaluation is %+v, expected none", evaluation)
	}
}

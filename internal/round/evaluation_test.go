package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func TestEvaluationAllowsForNoiseAndIgnoresAnAggregateAboveItsBudget(t *testing.T) {
	for _, test := range []struct {
		percent           int32
		excessNorm        uint64
		expectedDropCount uint64
	}{{percent: 83}, {percent: 80, expectedDropCount: 1}, {percent: 99, excessNorm: 1}} {
		fixture := newSizedFixture(repeatValue(1, 4))
		fixture.Snapshot.Membership.Settings.Metrics = "accuracy:0:1"
		fixture.Snapshot.Evaluation = protocol.EvaluationSummary{BestModel: wire.Digest{1}, BestScore: 0.9}
		fixture.State, _ = round.Open(fixture.Snapshot)
		fixture.sealRoster(listEqualCheckIns(4, 1, 10))
		fixture.closeUploads(selectAll)
		fixture.executeQuorum(protocol.PayloadResult, protocol.Result{
			IsModelApplied: true, AggregateNorm: fixture.GetClosure().Budget + test.excessNorm,
			MetricSums: model.MetricSums{test.percent << 18, (100 - test.percent) << 18},
		})
		evaluation := fixture.Result.Evaluation
		if (evaluation == nil) != (test.excessNorm > 0) ||
			evaluation != nil && evaluation.DropRoundCount != test.expectedDropCount {
			t.Errorf("%+v gives the evaluation %+v", test, evaluation)
		}
	}
}

package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func TestEvaluationAllowsForNoiseAndIgnoresATallyWithExcessVotes(t *testing.T) {
	for _, test := range []struct {
		score             float64
		excessVoteCount   int32
		expectedDropCount uint64
	}{{score: 0.7}, {score: 0.68, expectedDropCount: 1}, {score: 0.99, excessVoteCount: 7}} {
		const voteCount, scoreSpan = 1 << 14, 1.62
		forCount := int32(voteCount * (0.5 + (test.score-0.5)/scoreSpan))
		fixture := newSizedFixture(repeatValue(1, 4))
		fixture.Snapshot.Membership.Settings.Metrics = "accuracy:0:1"
		fixture.Snapshot.Evaluation = protocol.EvaluationSummary{BestModel: wire.Digest{1}, BestScore: 0.9}
		fixture.State, _ = round.Open(fixture.Snapshot)
		fixture.sealRoster(listEqualCheckIns(4, 1, 10))
		fixture.closeUploads(selectAll)
		fixture.executeQuorum(protocol.PayloadResult, protocol.Result{
			IsModelApplied: true,
			MetricSums: model.MetricSums{{
				Score:    model.Tally{For: forCount + test.excessVoteCount, Against: voteCount - forCount},
				Coverage: model.Tally{For: voteCount},
			}},
		})
		evaluation := fixture.Result.Evaluation
		if (evaluation == nil) != (test.excessVoteCount > 0) ||
			evaluation != nil && evaluation.DropRoundCount != test.expectedDropCount {
			t.Errorf("%+v gives the evaluation %+v", test, evaluation)
		}
	}
}

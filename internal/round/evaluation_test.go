package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func TestEvaluationCountsDropsAndIgnoresATallyWithExcessVotes(t *testing.T) {
	for _, test := range []struct {
		score             float64
		excessVoteCount   int32
		expectedDropCount uint64
	}{{score: 0.86}, {score: 0.84, expectedDropCount: 1}, {score: 0.99, excessVoteCount: 7}} {
		evaluation := evaluateScore(test.score, test.excessVoteCount, 0)
		if (evaluation == nil) != (test.excessVoteCount > 0) ||
			evaluation != nil && evaluation.DropRoundCount != test.expectedDropCount {
			t.Errorf("%+v gives the evaluation %+v", test, evaluation)
		}
	}
}

func TestSmallImprovementChangesTheBestModel(t *testing.T) {
	for score, expected := range map[float64]bool{0.899: false, 0.9: false, 0.9001: false, 0.901: true, 0.91: true} {
		if evaluation := evaluateScore(score, 0, 0); evaluation.IsBest != expected {
			t.Errorf("score %g gives %+v, expected IsBest=%t", score, evaluation, expected)
		}
	}
}

func TestOnlyARecoveryResetsTheDropCount(t *testing.T) {
	for score, expected := range map[float64]uint64{0.84: 3, 0.8498: 2, 0.86: 0, 0.99: 0} {
		if evaluation := evaluateScore(score, 0, 2); evaluation.DropRoundCount != expected {
			t.Errorf("score %g after 2 drops gives DropRoundCount=%d, expected %d",
				score, evaluation.DropRoundCount, expected)
		}
	}
}

// evaluateScore returns the evaluation of a round of four workstations, after a best score of 0.9.
func evaluateScore(score float64, excessVoteCount int32, dropCount uint64) *auditlog.Evaluation {
	const voteCount, scoreSpan = 1 << 14, 1.25
	forCount := int32(voteCount * (0.5 + (score-0.5)/scoreSpan))
	fixture := newSizedFixture(repeatValue(1, 4))
	fixture.Snapshot.Version = round.SnapshotVersion
	fixture.Snapshot.Membership.Settings.Metrics = "accuracy:0:1"
	fixture.Snapshot.Evaluation = protocol.EvaluationSummary{BestModel: wire.Digest{1}, BestScore: 0.9}
	fixture.Snapshot.Evaluation.DropRoundCount = dropCount
	fixture.State, _ = round.Open(fixture.Snapshot)
	fixture.sealRoster(listEqualCheckIns(4, 1, 10))
	fixture.closeUploads(selectAll)
	fixture.executeQuorum(protocol.PayloadResult, protocol.Result{
		IsModelApplied: true,
		MetricSums: model.MetricSums{{
			Score:    model.Tally{For: forCount + excessVoteCount, Against: voteCount - forCount},
			Coverage: model.Tally{For: voteCount},
		}},
	})
	return fixture.Result.Evaluation
}

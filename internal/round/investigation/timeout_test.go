package investigation

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
)

func TestTimeoutFollowsWorkAndProgressWithinItsBounds(t *testing.T) {
	const sampled, skipped = auditlog.TriggerSampled, auditlog.TriggerSkipped
	for name, test := range map[string]struct {
		trigger                                           string
		parameterCount                                    int
		currentRound                                      uint64
		submitSeconds, lastAnswerSeconds, expectedSeconds int
	}{
		"prompt answers":        {sampled, 0, 3, 14, 4, 14},
		"large model":           {sampled, 5_000_000, 3, 14, 0, 17},
		"slow answers":          {sampled, 0, 3, 14, 20, 60},
		"skipped round":         {skipped, 0, 3, 14, 20, 60},
		"round over its budget": {auditlog.TriggerOverBudget, 5_000_000, 3, 14, 16, 17},
		"answers one by one":    {skipped, 0, 3, 14, 599, 600},
		"last extended round":   {sampled, 0, 17, 14, 20, 60},
		"later round":           {sampled, 0, 18, 14, 20, 14},
		"long submit timeout":   {sampled, 5_000_000, 3, 3600, 3000, 3600},
	} {
		pending := &Investigation{
			Round: 1, Trigger: test.trigger, Scope: &Scope{},
			Cases: []Case{{MaxNeighborCount: 48}, {MaxNeighborCount: 60}, {}},
		}
		pending.Scope.Subject.ParameterCount = test.parameterCount
		actual := pending.ComputeTimeout(test.currentRound,
			time.Duration(test.submitSeconds)*time.Second, time.Duration(test.lastAnswerSeconds)*time.Second)
		if expected := time.Duration(test.expectedSeconds) * time.Second; actual != expected {
			t.Errorf("%s: the timeout is %v, expected %v", name, actual, expected)
		}
	}
}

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
		answerTime := time.Duration(test.lastAnswerSeconds) * time.Second
		actual := pending.ComputeTimeout(test.currentRound, time.Duration(test.submitSeconds)*time.Second,
			Progress{LastAnswerTime: answerTime, HonestPendingTime: answerTime})
		if expected := time.Duration(test.expectedSeconds) * time.Second; actual != expected {
			t.Errorf("%s: the timeout is %v, expected %v", name, actual, expected)
		}
	}
}

func TestLastHospitalsExtendTheTimeoutOfASkippedRoundOnlyByTheirWork(t *testing.T) {
	for name, test := range map[string]struct {
		trigger                                                 string
		workstationCount, honestPendingSeconds, expectedSeconds int
	}{
		"small hospital":       {auditlog.TriggerSkipped, 40, 5, 3 * (14 + 1)},
		"large hospital":       {auditlog.TriggerSkipped, 1000, 5, 3 * (14 + 25)},
		"slow honest hospital": {auditlog.TriggerSkipped, 40, 20, 3 * 20},
		"no recent answer":     {auditlog.TriggerSkipped, 40, 100, 3 * 84},
		"sampled round":        {auditlog.TriggerSampled, 40, 5, 3 * 84},
	} {
		pending := &Investigation{
			Round: 1, Trigger: test.trigger, Scope: &Scope{},
			Cases: []Case{{MaxNeighborCount: 50, Items: make([]Item, test.workstationCount)}, {}},
		}
		pending.Scope.Subject.ParameterCount = 50_000
		actual := pending.ComputeTimeout(3, 14*time.Second, Progress{
			LastAnswerTime: 84 * time.Second, HonestPendingTime: time.Duration(test.honestPendingSeconds) * time.Second,
		})
		if expected := time.Duration(test.expectedSeconds) * time.Second; actual != expected {
			t.Errorf("%s: the timeout is %v, expected %v", name, actual, expected)
		}
	}
}

package agent

import (
	"testing"
	"time"
)

func TestCutoffLeadLeavesTimeToTrainInEachPartOfAPeriod(t *testing.T) {
	const submitTimeout, period = 236 * time.Second, 10 * time.Minute
	periodEnd := time.Unix(6000, 0)
	for remaining := time.Second; remaining < period; remaining += 7 * time.Second {
		now := periodEnd.Add(-remaining)
		deadline := estimateTaskDeadline(now, periodEnd, submitTimeout, period)
		if actual := subtractCutoffLead(now, deadline, period/2, submitTimeout).Sub(now); actual < submitTimeout*4/10 {
			t.Errorf("remaining=%v: the deadline is in %v, expected 40%% of %v", remaining, actual, submitTimeout)
		}
		actual := deadline.Sub(subtractCutoffLead(now, deadline, time.Minute, submitTimeout))
		if actual != time.Minute {
			t.Errorf("remaining=%v: the lead is %v, expected %v", remaining, actual, time.Minute)
		}
	}
}

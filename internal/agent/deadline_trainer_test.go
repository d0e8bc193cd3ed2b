package agent

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"tavora.example/fedledger/workstation"
)

func parseDeadline(t *testing.T, header http.Header) time.Time {
	seconds, err := strconv.ParseInt(header.Get("Fedledger-Deadline"), 10, 64)
	requireNoError(t, err)
	return time.Unix(seconds, 0)
}

func TestTrainerThatTrainsUntilTheDeadlineGetsATaskAfterADelay(t *testing.T) {
	const delay = 25 * time.Second
	for _, outcome := range []workstation.Outcome{workstation.OutcomeFinalized, workstation.OutcomeLate} {
		t.Run(string(outcome), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, shortTimeout, 40*time.Second)
				client, _ := startSocketTest(cluster)
				trainUntilDeadline := func(round uint64) {
					time.Sleep(time.Until(parseDeadline(t, client.requireTask(t, round))))
				}
				trainUntilDeadline(1)
				client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
				trainUntilDeadline(2)
				resumeAt := time.Now().Add(delay)
				if outcome == workstation.OutcomeLate {
					time.Sleep(delay)
				}
				client.requireOutcome(t, 2, encodeModel("", 2, 2), outcome)
				time.Sleep(time.Until(resumeAt))
				trainUntilDeadline(3)
				client.requireOutcome(t, 3, encodeModel("", 3, 2), workstation.OutcomeFinalized)
				cluster.waitForRecord(0, 4, workstation.OutcomeLate, "the trainer did not ask for the task")
			})
		})
	}
}

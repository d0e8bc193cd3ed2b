package agent

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// The first run of workstation 0 fails, and its round is repeated with the updates of the others.
func TestRunAfterARepeatedRoundGetsAWholeTrainingTime(t *testing.T) {
	const trainingTime = 12 * time.Second
	for checkInTimeout, isInRepetition := range map[string]bool{"3s": false, "20s": true} {
		t.Run("check_in_timeout="+checkInTimeout, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newStudyCluster(t)
				cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{
					"training_time": trainingTime.String(), "check_in_timeout": checkInTimeout, "norm_limit": "0",
				}, nil, 0, 1, 2, 3)
				for index := 1; index < hospitalCount; index++ {
					cluster.startStudyAgent(index, Options{Study: "lung"})
					client := cluster.connectTrainer(index, "lung")
					go func() {
						number, _, _ := client.fetchTask(t.Context(), 0)
						_, _ = client.sendUpdate(t.Context(), number, encodeModel("", 100, 0))
					}()
				}
				cluster.startStudyAgent(0, Options{Study: "lung"})
				client := cluster.connectTrainer(0, "lung")
				failed, _, err := client.fetchTask(t.Context(), 0)
				requireNoError(t, err)
				_, _, err = client.call(t.Context(), http.MethodPut, fmt.Sprintf("/v1/rounds/%d/failure", failed), nil)
				requireNoError(t, err)
				number, header, err := client.fetchTask(t.Context(), failed)
				requireNoError(t, err)
				deadline, _ := strconv.ParseInt(header.Get("Fedledger-Deadline"), 10, 64)
				available := time.Until(time.Unix(deadline, 0))
				repeated := cluster.waitForCredits(1, "lung", 1)[0]
				if !repeated.Result.IsRepeated || available < trainingTime-2*time.Second ||
					(number == repeated.Round+1) != isInRepetition {
					t.Fatalf("task %d has %v after the result %+v, expected %v and isInRepetition=%t",
						number, available, repeated.Result, trainingTime, isInRepetition)
				}
				if isInRepetition {
					time.Sleep(time.Until(time.Unix(deadline, 0)))
					client.requireOutcome(t, number, encodeModel("", 100, 0), workstation.OutcomeFinalized)
				}
			})
		})
	}
}

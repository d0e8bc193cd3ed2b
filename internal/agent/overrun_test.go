package agent

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/workstation"
)

func TestFailureOnTheSocketIsRecordedAndCostsOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, shortTimeout)
		client, _ := startSocketTest(cluster)
		client.requireTask(t, 1)
		_, _, err := client.call(t.Context(), http.MethodPut, "/v1/rounds/1/failure", []byte("unreadable\nscan"))
		requireNoError(t, err)
		_, _, err = client.call(t.Context(), http.MethodGet, "/v1/rounds/1/end", nil)
		requireNoError(t, err)
		cluster.waitForRecord(0, 1, OutcomeTrainerFailed, `"unreadable\nscan"`)
		cluster.requireTrainerFailureReported("unreadable")
		client.requireTask(t, 2)
		client.requireOutcome(t, 2, encodeModel("", 1, 2), workstation.OutcomeFinalized)
	})
}

func TestTrainerThatReturnsAfterTheRosterGetsTheNextRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		var clients []*socketClient
		for index := range hospitalCount {
			cluster.startAgent(index)
			clients = append(clients, cluster.newSocketClient(index))
		}
		clients[0].requireTask(t, 1)
		// No trainer sends an update, so each round lasts until its deadline.
		for round := uint64(1); round <= 3; round++ {
			for _, client := range clients[1:] {
				client.requireTask(t, round)
			}
		}
		// A refusal by Mask proves that the roster of round 3 is sealed.
		clients[1].requireOutcome(t, 3, encodeModel("", 1), workstation.OutcomeRefused)
		// The outage delays the refusal of the check-in.
		cluster.stopValidators[0]()
		var trainer sync.WaitGroup
		trainer.Go(func() {
			round, _, err := clients[0].fetchTask(t.Context(), 1)
			if err != nil || round <= 3 {
				t.Errorf("round=%d, error=%v, expected a task after round 3", round, err)
			}
		})
		synctest.Wait() // The check-in of round 3 now waits for the validator.
		cluster.startValidator(0)
		trainer.Wait()
	})
}

func TestTrainingThatNeverFitsIsReported(t *testing.T) {
	cluster := newRealTimeCluster(t, shortTimeout)
	cluster.startAgent(0, "sleep", "600")
	cluster.startOtherAgents(0)
	// A round that a loaded machine aborts has another outcome.
	round := uint64(3)
	for round < uint64(longTimeout/shortTimeout) && !cluster.waitForResult(0, round).Result.IsPublished {
		round++
	}
	cluster.waitForRecord(0, round, workstation.OutcomeLate, "submit_timeout")
	cluster.waitForLog(0, `level=ERROR msg="training does not fit the round"`)
}

// Rounds last 10 s and runs 8 s. The run of round 2 takes 17 s, so it overlaps rounds 2 and 3.
func TestSlowRunCostsOnlyTheRoundsThatItOverlaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trainer := &socketTrainer{directory: Directory(t.TempDir()), changed: make(chan struct{})}
		ctx, cancel := context.WithCancel(t.Context())
		var worker sync.WaitGroup
		worker.Go(func() { runSlowTrainer(ctx, trainer) })
		var lostRounds []uint64
		for round := uint64(1); round <= 9; round++ {
			deadline := time.Now().Add(10 * time.Second)
			offered := task{round: round, uploadDeadline: &atomic.Pointer[time.Time]{}}
			offered.uploadDeadline.Store(&deadline)
			roundContext, cancelRound := context.WithDeadline(ctx, deadline)
			_, err := trainer.waitUntilAvailable(roundContext)
			if err == nil {
				_, err = trainer.train(roundContext, offered)
			}
			if err != nil {
				lostRounds = append(lostRounds, round)
			}
			trainer.reportOutcome(resultUse{task: round, round: round})
			<-roundContext.Done()
			cancelRound()
		}
		cancel()
		worker.Wait()
		if !slices.Equal(lostRounds, []uint64{2, 3}) {
			t.Errorf("lost rounds are %v, expected 2 and 3", lostRounds)
		}
	})
}

func runSlowTrainer(ctx context.Context, trainer *socketTrainer) {
	handler := trainer.newHandler()
	call := func(method, target string) http.Header {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, method, target, nil))
		return recorder.Header()
	}
	for round := "0"; ctx.Err() == nil; {
		round = call(http.MethodGet, "/v1/task?after_round="+round).Get("Fedledger-Round")
		time.Sleep(8 * time.Second)
		if round == "2" {
			time.Sleep(9 * time.Second)
		}
		call(http.MethodPut, "/v1/rounds/"+round+"/update")
	}
}

package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// answerCost takes a bucket half a second to earn.
var (
	answerBody = make([]byte, 2*minLargeAnswerBytes)
	answerCost = ratelimit.ComputeFrameCost(0, len(answerBody))
)

// overdrawWork leaves work a debt of cost.
func overdrawWork(work *ratelimit.Work, cost time.Duration) {
	work.Refund(time.Hour)
	work.Charge(ratelimit.ComputeFrameCost(0, 4*testMaxBodyBytes) + cost)
}

// startLargeAnswer returns once the first bytes of a requested answer have reached requester.
func startLargeAnswer(t *testing.T) (requester, source *testValidator, work *ratelimit.Work) {
	requester, source = startVictim(t)
	work = requester.getPeer(source.key).limiters[wire.KindArtifact.GetLane()].work
	requester.Send(source.key, wire.NewMessage(wire.KindArtifactRequest, "request"))
	source.receiveMessage(t)
	source.Send(requester.key, wire.NewMessage(wire.KindArtifact, "answer").WithBody(answerBody))
	for requester.GetProgress(source.key, wire.KindArtifact).ReceivedBytes == 0 {
		time.Sleep(time.Millisecond)
	}
	return requester, source, work
}

func TestAnswerDoesNotWaitForItsOwnPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requester, _, work := startLargeAnswer(t)
		overdrawWork(work, 16*answerCost)
		start, delay := time.Now(), work.GetDelay()
		requester.requireHeader(t, "answer")
		if elapsed := time.Since(start); elapsed > delay/2 {
			t.Errorf("the answer takes %v, expected far less than the %v of the debt", elapsed, delay)
		}
	})
}

func TestDeclinedAnswerCostsOnlyItsReceivedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requester, source, work := startLargeAnswer(t)
		overdrawWork(work, 4*answerCost)
		delay := work.GetDelay()
		requester.Send(source.key, wire.NewMessage(wire.KindDecline, wire.KindArtifact))
		time.Sleep(delay * 7 / 8)
		if remaining := work.GetDelay(); remaining > 0 {
			t.Errorf("the debt takes another %v to pay, expected 0", remaining)
		}
	})
}

func TestOnlyTheLatestRequestIsServedAfterADebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, requester := startVictim(t)
		work := source.getPeer(requester.key).links[wire.KindArtifact.GetLane()].sendingWork
		overdrawWork(work, 4*answerCost)
		for _, header := range []string{"first", "second", "latest"} {
			requester.Send(source.key, wire.NewMessage(wire.KindArtifactRequest, header))
		}
		source.requireHeader(t, "latest")

		overdrawWork(work, 4*answerCost)
		requester.Send(source.key, wire.NewMessage(wire.KindArtifactRequest, "declined"))
		time.Sleep(time.Second)
		requester.Send(source.key, wire.NewMessage(wire.KindDecline, wire.KindArtifact))
		time.Sleep(work.GetDelay())
		source.requireNoMessage(t)
	})
}

func TestDeclineOfAShardIsDeliveredInTheOrderOfItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, requester := startVictim(t)
		overdrawWork(source.getPeer(requester.key).links[wire.KindShardResponse.GetLane()].sendingWork, answerCost)
		requester.Send(source.key, wire.NewMessage(wire.KindShardRequest, "declined"))
		requester.Send(source.key, wire.NewMessage(wire.KindDecline, wire.KindShardResponse))
		requester.Send(source.key, wire.NewMessage(wire.KindShardRequest, "awaited"))
		for index, expected := range []wire.Kind{wire.KindShardRequest, wire.KindDecline, wire.KindShardRequest} {
			if actual := source.receiveMessage(t).Kind; actual != expected {
				t.Fatalf("message %d has kind %d, expected %d", index, actual, expected)
			}
		}
	})
}

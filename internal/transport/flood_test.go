package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

var (
	testLimits       = wire.Limits{MaxBytes: 1 << 20, MaxItemCount: 10}
	testMessageTypes = wire.MessageTypes{
		wire.KindPeerStatus:      {Decode: wire.DecodeAs[any], Limits: testLimits},
		wire.KindShardSum:        {Decode: wire.DecodeAs[any], Limits: testLimits, Body: wire.BodyShard},
		wire.KindCheckInProbe:    {Decode: wire.DecodeAs[any], Limits: testLimits},
		wire.KindDecline:         {Decode: wire.DecodeAs[any], Limits: testLimits},
		wire.KindShardProbe:      {Decode: wire.DecodeAs[any], Limits: testLimits},
		wire.KindCheckInDelivery: {Decode: wire.DecodeAs[any], Limits: testLimits, ItemCost: 4 * testMaxBodyBytes},
		wire.KindArtifactRequest: {Decode: wire.DecodeAs[any], Limits: testLimits, AnswerKind: wire.KindArtifact},
		wire.KindShardRequest:    {Decode: wire.DecodeAs[any], Limits: testLimits, AnswerKind: wire.KindShardResponse},
		wire.KindFragment: {
			Decode: wire.DecodeAs[any], Limits: testLimits, Body: wire.BodyShard, MaxBodyBytes: 8,
		},
		wire.KindArtifact: {
			Decode: wire.DecodeAs[any], Limits: testLimits, Body: wire.BodyArtifact, IsSolicited: true,
		},
	}
)

// startVictim returns a validator with testMessageTypes, and a peer that may send anything.
func startVictim(t *testing.T) (victim, flooder *testValidator) {
	victim = startTestValidator(t, 1, nil)
	flooder = startTestValidator(t, 2, nil)
	victim.config.MessageTypes = testMessageTypes
	connectVictim(victim, flooder)
	return victim, flooder
}

// connectVictim starts the goroutines that read the configurations.
func connectVictim(victim, flooder *testValidator) {
	victim.acceptor.SetPolicy(ratelimit.Policy{ShardBytes: 100})
	victim.setPeerAddresses(map[identity.PublicKey]string{flooder.key: flooder.address})
	flooder.setPeerAddresses(map[identity.PublicKey]string{victim.key: victim.address})
}

func (validator *testValidator) requireHeader(t *testing.T, expected string) {
	t.Helper()
	message := validator.receiveMessage(t)
	// Without its bytes, the header is available only if the transport has decoded it.
	message.Header = nil
	if header, err := wire.DecodeHeader[any](message); err != nil || *header != expected {
		t.Fatalf("message of kind %d has error %v, expected the decoded header %q", message.Kind, err, expected)
	}
}

func (validator *testValidator) requireNoMessage(t *testing.T) {
	t.Helper()
	select {
	case received := <-validator.deliveries:
		t.Fatalf("a message of kind %d was delivered, expected none", received.message.Kind)
	case <-time.After(200 * time.Millisecond):
	}
}

func TestMessagesBeyondTheirTypeNeverReachTheHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		victim, flooder := startVictim(t)
		for _, message := range []wire.Message{
			wire.NewMessage(wire.KindShardProbe, make([]any, testLimits.MaxItemCount)),
			wire.NewMessage(wire.KindShardProbe, make([]byte, testLimits.MaxBytes)),
			wire.NewMessage(wire.KindShardProbe, "unexpected body").WithBody(make([]byte, 4)),
			wire.NewMessage(wire.KindShardSum, "large body").WithBody(make([]byte, 104)),
			wire.NewMessage(wire.KindFragment, "body above MaxBodyBytes").WithBody(make([]byte, 12)),
			wire.NewMessage(wire.KindArtifact, "unsolicited"),
			wire.NewMessage(wire.KindStripe, "unknown kind"),
			wire.NewMessage(wire.KindShardSum, "valid").WithBody(make([]byte, 100)),
		} {
			flooder.Send(victim.key, message)
		}
		victim.requireHeader(t, "valid")

		victim.Send(flooder.key, wire.NewMessage(wire.KindArtifactRequest, "request"))
		flooder.Send(victim.key, wire.NewMessage(wire.KindArtifact, "solicited"))
		flooder.Send(victim.key, wire.NewMessage(wire.KindArtifact, "second answer"))
		flooder.Send(victim.key, wire.NewMessage(wire.KindShardProbe, "last"))
		victim.requireHeader(t, "solicited")
		victim.requireHeader(t, "last")
	})
}

func TestLaneIsNotReadWhileItsPeerIsInDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		victim, flooder := startVictim(t)
		// Each message costs a whole burst, which takes 17 s to earn.
		for _, header := range []string{"spends the burst", "overdraws"} {
			flooder.Send(victim.key, wire.NewMessage(wire.KindCheckInDelivery, header))
			victim.requireHeader(t, header)
		}
		flooder.Send(victim.key, wire.NewMessage(wire.KindCheckInProbe, "waits"))
		victim.requireNoMessage(t)
		// Each round refunds the price of an honest one.
		for round := range uint64(100) {
			victim.acceptor.SetPolicy(ratelimit.Policy{Round: round})
		}
		if delay := victim.getPeer(flooder.key).limiters[wire.LanePayload].work.GetDelay(); delay > 0 {
			t.Errorf("the debt takes %v to pay after 100 rounds, expected 0", delay)
		}
		victim.requireHeader(t, "waits")
	})
}

func TestFetchRequestWaitsWhileEarlierAnswersAreUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		victim, flooder := startVictim(t)
		queue := victim.getPeer(flooder.key).links[wire.LaneBulk].queue
		addUnreadBytes := func(sizeBytes int) {
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			queue.sizeBytes += sizeBytes
		}
		addUnreadBytes(maxUnreadBytes)
		flooder.Send(victim.key, wire.NewMessage(wire.KindArtifactRequest, "request"))
		flooder.Send(victim.key, wire.NewMessage(wire.KindPeerStatus, "later vote"))
		victim.requireHeader(t, "later vote")
		victim.requireNoMessage(t)
		addUnreadBytes(-maxUnreadBytes)
		victim.Send(flooder.key, wire.NewMessage(wire.KindArtifact, "acknowledged answer"))
		victim.requireHeader(t, "request")
	})
}

func TestSecondOldestLargeAnswerOfAKindIsClosed(t *testing.T) {
	var answers largeAnswers
	isClosed := [4]bool{}
	for index, kind := range []wire.Kind{wire.KindArtifact, wire.KindSnapshot, wire.KindSnapshot, wire.KindSnapshot} {
		answers.addRead(largeAnswer{&Connection{cancel: func() { isClosed[index] = true }}, kind, 10}, 20)
	}
	if expected := [4]bool{2: true}; isClosed != expected {
		t.Errorf("isClosed = %v, expected %v", isClosed, expected)
	}
}

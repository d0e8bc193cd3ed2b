package light_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// startEntriesRead returns a response that is zero until the member has answered.
func (fixture *fixture) startEntriesRead(start, end int64) *protocol.Response {
	result := &protocol.Response{}
	session := nodetest.OpenSession(fixture.member.Core, fixture.own[0].Key.GetPublicKey())
	session.HandleRequest(&protocol.Request{Operation: protocol.GetEntries, Start: start, End: end},
		func(response *protocol.Response) { *result = *response })
	return result
}

func TestWorkstationsShareOneDownloadOfAPage(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	fixture.RunFor(time.Second)
	fixture.Delivered = nil
	ends := []int64{9, 8}
	for _, workstation := range fixture.own {
		for _, end := range ends {
			request := protocol.Request{Operation: protocol.GetEntries, Start: 3, End: end}
			expected := fixture.Validators[1].Call(workstation.Key, request).Entries
			if actual := fixture.member.Call(workstation.Key, request).Entries; !reflect.DeepEqual(actual, expected) {
				t.Errorf("the gateway returns %d entries that differ from those from 3 to %d", len(actual), end)
			}
		}
	}
	if count := fixture.countReceived(wire.KindQueryAnswer); count != len(ends) {
		t.Errorf("the gateway has downloaded %d pages, expected %d", count, len(ends))
	}
}

// limitDownlink passes all answers through one queue, in which each page takes pageTime.
func (fixture *fixture) limitDownlink(pageTime time.Duration) {
	var idleTime time.Duration
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindQueryAnswer {
			return
		}
		idleTime = max(idleTime, fixture.Elapsed)
		if len(nodetest.Decode[protocol.QueryAnswer](envelope.Message.Header).Response.Entries) > 0 {
			idleTime += pageTime
		}
		envelope.Delay = idleTime - fixture.Elapsed + nodetest.Latency
	}
}

func TestReadsOfEndedRoundsDoNotDelayTheCurrentOne(t *testing.T) {
	const pageTime, pageCount, maxRoundTime = 500 * time.Millisecond, 12, 3 * time.Second
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	fixture.limitDownlink(pageTime)
	fixture.startEntriesRead(1<<40, 1<<41) // No validator can answer it.
	var responses []*protocol.Response
	for start := range int64(pageCount) {
		responses = append(responses, fixture.startEntriesRead(start, start+1))
	}
	startedAt := fixture.Elapsed
	fixture.RunRound(fixture.Workstations...)
	if roundTime := fixture.Elapsed - startedAt; roundTime > maxRoundTime {
		t.Errorf("the round takes %v, expected at most %v", roundTime, maxRoundTime)
	}
	for _, response := range responses {
		fixture.WaitUntil("each page", func() bool { return len(response.Entries) == 1 })
	}
}

func TestReadsOfEndedRoundsWaitForCheckInsInTransit(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindCheckInDelivery {
			envelope.Delay = 2 * time.Second
		}
	}
	for _, workstation := range fixture.own {
		workstation.Prepare(fixture.member)
		workstation.StartCheckIn(fixture.member)
	}
	fixture.RunFor(100 * time.Millisecond)
	response := fixture.startEntriesRead(3, 9)
	fixture.RunFor(time.Second)
	if len(response.Entries) > 0 {
		t.Error("the gateway has downloaded a page before its check-ins have arrived")
	}
	fixture.WaitUntil("the page", func() bool { return len(response.Entries) > 0 })
}

// checkSlowCheckIn needs 2.5 s of a check-in phase of 3 s. Unless pageTime is 0, a page that takes so long is in
// transit when the round opens.
func checkSlowCheckIn(t *testing.T, pageTime time.Duration) error {
	fixture := newFixture(t, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(2 * time.Second)
		settings.GracePeriod = membership.Duration(time.Second)
	}).startMember()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.Workstations...)
	fixture.Upload(fixture.own...)
	fixture.limitDownlink(pageTime)
	delayAnswer := fixture.Intercept
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		delayAnswer(envelope)
		if envelope.From == memberIndex && envelope.Message.Kind == wire.KindCheckInDelivery {
			envelope.Delay = 2500 * time.Millisecond
		}
	}
	if pageTime > 0 {
		fixture.startEntriesRead(0, 1)
	}
	fixture.Upload(fixture.others...)
	fixture.WaitForResult(fixture.others[0])
	fixture.CheckIn(fixture.others...)
	// The gateway refuses once it has lagged for 5 s, and a client then asks again.
	request := protocol.Request{Operation: protocol.GetOpening, Round: 2}
	for fixture.member.Call(fixture.own[0].Key, request).Refusal != nil {
		fixture.RunFor(100 * time.Millisecond)
	}
	for _, workstation := range fixture.own {
		workstation.Prepare(fixture.member)
		workstation.StartCheckIn(fixture.member)
	}
	fixture.WaitForResponses(fixture.own...)
	if refusal := fixture.own[0].Response.Refusal; refusal != nil {
		return fmt.Errorf("the refusal is %s, expected an admitted check-in", refusal.Code)
	}
	return nil
}

func TestPageInTransitAtTheOpeningCostsNoCheckIn(t *testing.T) {
	for _, pageTime := range []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second} {
		if err := checkSlowCheckIn(t, pageTime); err != nil {
			t.Errorf("pageTime=%v: %v", pageTime, err)
		}
	}
}

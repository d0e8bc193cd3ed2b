package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// startRosterRequest acts like the client, which repeats its check-in only after a failed request for the roster.
func (fixture *fixture) startRosterRequest(workstation *nodetest.Workstation, failureCount *int) {
	request := protocol.Request{Operation: protocol.GetRoster, Round: workstation.GetRound()}
	session := nodetest.OpenSession(fixture.member.Core, workstation.Key.GetPublicKey())
	session.HandleRequest(&request, func(response *protocol.Response) {
		if response.Refusal != nil && response.Refusal.Code == protocol.RefusalUnavailable {
			*failureCount++
			fixture.RunAfter(nodetest.Latency, func() { workstation.StartCheckIn(fixture.member) })
		}
	})
}

func (fixture *fixture) requireCredit() {
	fixture.Mask(fixture.Workstations...)
	fixture.Upload(fixture.Workstations...)
	fixture.RequirePublished(fixture.Workstations...)
}

func TestWorkstationsRepeatCheckInsThatAllValidatorsHaveLost(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	backups := fixture.backUpValidators()
	fixture.CheckIn(fixture.own...)
	failureCount := 0
	for _, workstation := range fixture.own[1:] {
		fixture.startRosterRequest(workstation, &failureCount)
	}
	fixture.restoreValidators(backups)
	fixture.RunFor(2 * peers.IdleInterval)
	// This workstation has trained before it asks for the roster.
	fixture.startRosterRequest(fixture.own[0], &failureCount)
	if failureCount != len(fixture.own) {
		t.Fatalf("failureCount=%d, expected %d", failureCount, len(fixture.own))
	}
	fixture.CheckIn(fixture.others...)
	fixture.requireCredit()
}

func TestRepeatedCheckInWithoutARosterRequestReplacesALostOne(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	backups := fixture.backUpValidators()
	fixture.CheckIn(fixture.own...)
	fixture.restoreValidators(backups)
	fixture.RunFor(time.Minute)
	for _, workstation := range fixture.own {
		workstation.StartCheckIn(fixture.member)
	}
	fixture.RequireSuccess(fixture.own...)
	fixture.CheckIn(fixture.others...)
	fixture.requireCredit()
}

func TestPendingCheckInIsAdmittedAfterALossOfEarlierOnes(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	backups := fixture.backUpValidators()
	fixture.CheckIn(fixture.own[1:]...)
	failureCount := 0
	for _, workstation := range fixture.own[1:] {
		fixture.startRosterRequest(workstation, &failureCount)
	}
	pending := fixture.own[0]
	pending.Prepare(fixture.member)
	fixture.RunAfter(time.Second/2, func() { pending.StartCheckIn(fixture.member) })
	fixture.restoreValidators(backups)
	fixture.RequireSuccess(pending)
	fixture.RunFor(2 * peers.IdleInterval)
	fixture.CheckIn(fixture.others...)
	fixture.requireCredit()
}

// stateOtherEvents makes the first validatorCount validators report another check-in than the one that was confirmed,
// as after a restore and a check-in at the standby that the gateway has both missed.
func (fixture *fixture) stateOtherEvents(validatorCount int) {
	report := round.EventReport{
		Round: fixture.own[0].GetRound(), Start: 1, Events: []round.Event{{Decision: &round.Decision{}}},
	}
	for _, validator := range fixture.Validators[:validatorCount] {
		fixture.member.Core.HandleMessage(validator.Key.GetPublicKey(), wire.NewMessage(wire.KindEvents, report))
	}
}

// stateFewerEvents sends the heartbeats of validatorCount validators that have lost the check-in.
func (fixture *fixture) stateFewerEvents(validatorCount int) {
	status := peers.Status{Round: fixture.own[0].GetRound(), Phase: protocol.PhaseCheckIn, Height: 1}
	status.Echo.IsHeard = true
	for _, validator := range fixture.Validators[:validatorCount] {
		fixture.member.Core.HandleMessage(validator.Key.GetPublicKey(), wire.NewMessage(wire.KindPeerStatus, status))
	}
}

func TestOnlyMoreThanFValidatorsMakeAGatewayDiscardCheckIns(t *testing.T) {
	for name, denyEvents := range map[string]func(*fixture, int){
		"other events": (*fixture).stateOtherEvents, "fewer events": (*fixture).stateFewerEvents,
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t).startMember()
			fixture.CheckIn(fixture.own[0])
			fixture.RunFor(time.Second)
			failureCount := 0
			fixture.startRosterRequest(fixture.own[0], &failureCount)
			for index, expected := range []int{0, 1} {
				denyEvents(fixture, index+1)
				fixture.RunFor(nodetest.Latency)
				if failureCount != expected {
					t.Fatalf("%d validators: failureCount=%d, expected %d", index+1, failureCount, expected)
				}
			}
			// The ledger has lost nothing, and the false alarm costs no credit.
			fixture.CheckIn(fixture.own[1:]...)
			fixture.CheckIn(fixture.others...)
			fixture.requireCredit()
		})
	}
}

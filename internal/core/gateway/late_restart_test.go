package gateway_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// memberFailure describes the failures of a member's gateway during 380 uploads, which start 1 s before the deadline
// and need 74 s at 100 Mbit/s. Each failure discards the complete updates that are not sealed.
type memberFailure struct {
	failureTimes []time.Duration
	// With usesStandby, the standby takes the uploads and restarts. With failsOver, it replaces the failed gateway.
	usesStandby, failsOver bool
	// The local network has approvedMbitPerSecond, or 100 Mbit/s without an approval if that is 0.
	approvedMbitPerSecond uint32
	// batchLimit replaces the default OwnBatchLimit unless it is 0.
	batchLimit int
}

// checkCredits returns an error unless all workstations of the member are credited.
func (failure memberFailure) checkCredits(t *testing.T) error {
	const validatorCount, workstationCount, parameterCount, stepsPerSecond = 4, 380, 550_000, 10
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, workstationCount, parameterCount,
		func(settings *membership.Settings) {
			settings.MinSurvivorFraction = 0.01
			settings.OwnBatchLimit = cmp.Or(failure.batchLimit, settings.OwnBatchLimit)
		})
	all, gateway := cluster.Workstations, cluster.Validators[validatorCount]
	gateway.Start()
	cluster.WaitUntil("the member's readiness", gateway.Core.IsReady)
	successor := gateway
	if failure.usesStandby || failure.failsOver {
		successor = gateway.AddMemberStandby()
	}
	if failure.usesStandby {
		gateway = successor
	}
	if failure.approvedMbitPerSecond != 0 {
		cluster.ApproveChange(governance.Change{
			Kind: governance.SetLocalRate, Name: cluster.Genesis.Membership.Hospitals[validatorCount].Name,
			LocalMbitPerSecond: failure.approvedMbitPerSecond,
		})
		cluster.RunFor(2 * nodetest.PhaseTimeout)
	}
	own := all[validatorCount*workstationCount:]
	cluster.CheckIn(slices.Concat(own, all[:16],
		[]*nodetest.Workstation{all[workstationCount], all[2*workstationCount], all[3*workstationCount]})...)
	cluster.Mask(own...)
	cluster.RunFor(own[0].FetchRoster(gateway).Remaining - time.Second)
	network := &localNetwork{cluster: cluster}
	for _, workstation := range own {
		network.startUpload(t, workstation, gateway)
	}
	for _, failureTime := range failure.failureTimes {
		cluster.RunAfter(failureTime, func() {
			gateway.Stop()
			if !failure.failsOver {
				gateway.Start()
			}
			network.flows, network.isRepeating = nil, true
		})
		cluster.RunAfter(failureTime+2*time.Second, func() {
			for _, workstation := range own {
				if isUnanswered(workstation) {
					network.startUpload(t, workstation, successor)
				}
			}
		})
	}
	bytesPerSecond := int(cmp.Or(failure.approvedMbitPerSecond, 100)) * 112_500
	for slices.ContainsFunc(own, isUnanswered) {
		cluster.RunFor(time.Second / stepsPerSecond)
		network.sendBytes(bytesPerSecond / stepsPerSecond)
	}
	return checkReceipts(own)
}

func isUnanswered(workstation *nodetest.Workstation) bool { return workstation.Response == nil }

func checkReceipts(workstations []*nodetest.Workstation) error {
	refused := slices.DeleteFunc(slices.Clone(workstations), func(answered *nodetest.Workstation) bool {
		return answered.Response.Refusal == nil
	})
	if len(refused) > 0 {
		return fmt.Errorf("%d workstations are refused, expected 0: %w", len(refused), refused[0].Response.Refusal)
	}
	return nil
}

func TestLargeMemberIsCreditedAfterALateFailureOfItsGateway(t *testing.T) {
	for name, failure := range map[string]memberFailure{
		"restart":         {failureTimes: []time.Duration{38 * time.Second}},
		"standby restart": {failureTimes: []time.Duration{38 * time.Second}, usesStandby: true},
		"failover":        {failureTimes: []time.Duration{60 * time.Second}, failsOver: true, batchLimit: 6},
		"approved rate":   {failureTimes: []time.Duration{480 * time.Second}, approvedMbitPerSecond: 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := failure.checkCredits(t); err != nil {
				t.Error(err)
			}
		})
	}
}

// Real processes have exhausted the default limit of 12 batches with two restarts.
func TestRepeatedLateRestartsDoNotExhaustTheBatchLimit(t *testing.T) {
	t.Parallel()
	failure := memberFailure{failureTimes: []time.Duration{22 * time.Second, 44 * time.Second}, batchLimit: 6}
	knownissue.ExpectFailure(t, "repeated restarts after the deadline exhaust the batch limit", func() error {
		return failure.checkCredits(t)
	})
}

// The workstation tries the standby after the deadline, and leaves it for its gateway, which then fails.
func TestStandbyTakesAnUploadAfterAnAbandonedAttempt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	punctual := cluster.Workstations[0]
	standby := punctual.Home.AddStandby()
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	runUntilBeforeDeadline(cluster, 100*time.Millisecond)
	punctual.SendUpdate(punctual.Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(3 * time.Second)
	attempt := nodetest.OpenSession(standby.Core, punctual.Key.GetPublicKey())
	request := protocol.Request{Operation: protocol.BeginUpload, Round: punctual.GetRound(), IsRepeated: true}
	attempt.HandleRequest(&request, func(*protocol.Response) {})
	cluster.RunFor(time.Second)
	attempt.Close()
	punctual.Home.Stop()
	punctual.IsRepeated = true
	punctual.StartUpload(standby)
	cluster.WaitForResponses(punctual)
	knownissue.ExpectFailure(t, "an abandoned attempt uses the one late upload at the standby", func() error {
		if refusal := punctual.Response.Refusal; refusal != nil {
			return refusal
		}
		return nil
	})
}

// The own validator is back within 1 s, but its workstations have moved to other gateways. Their uploads need 50 s.
func TestUploadsThatMoveToOtherGatewaysInAShortRestartAreCredited(t *testing.T) {
	t.Parallel()
	const workstationCount, parameterCount, bytesPerSecond, stepsPerSecond = 256, 550_000, 11_250_000, 10
	cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, parameterCount,
		func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
	all, home := cluster.Workstations, cluster.Validators[0]
	own := all[:workstationCount]
	cluster.CheckIn(append(slices.Clone(all[:workstationCount+8]), all[2*workstationCount], all[3*workstationCount])...)
	cluster.Mask(own...)
	runUntilBeforeDeadline(cluster, time.Second)
	network := &localNetwork{cluster: cluster}
	for _, workstation := range own {
		network.startUpload(t, workstation, home)
	}
	cluster.RunFor(5 * time.Second)
	home.Stop()
	network.flows, network.isRepeating = nil, true
	for index, workstation := range own {
		network.startUpload(t, workstation, cluster.Validators[1+index%3])
	}
	cluster.RunFor(time.Second)
	home.Start()
	for slices.ContainsFunc(own, isUnanswered) {
		cluster.RunFor(time.Second / stepsPerSecond)
		network.sendBytes(bytesPerSecond / stepsPerSecond)
	}
	knownissue.ExpectFailure(t, "a short restart adds no time for remote uploads", func() error {
		return checkReceipts(own)
	})
}

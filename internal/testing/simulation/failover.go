package simulation

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
)

// operation is a request that any validator can serve.
type operation struct {
	round uint64
	// phaseLength is the time from the start to failover.Request.PhaseEnd.
	phaseLength time.Duration
	// uploadOpening is set for an upload.
	uploadOpening *protocol.Opening
	isCheckIn     bool
	// exchange talks to one validator. It returns nil for a dropout, which ends the operation.
	exchange func(*connection) *protocol.Response
	// proveRefusal, if not nil, returns the response that the validator proves after a refusal, or else nil.
	proveRefusal func(opened *connection, refused *protocol.Response) *protocol.Response
}

// operationDriver performs the simulated I/O of one operation. Package failover makes all decisions.
type operationDriver struct {
	operation
	workstation *workstation
	// caller is the actor that waits for response.
	caller *actor
	state  *failover.Operation
	// connections holds those of all attempts.
	connections []*connection
	withdrawn   []*failover.Attempt
	isSettled   bool
	response    *protocol.Response
}

func (workstation *workstation) newFailoverMachine() *failover.Machine {
	home := workstation.home
	getTopology := func() failover.Topology {
		ledger := home.world.history.committees[0].Ledger
		topology := failover.NewTopology(ledger, workstation.trust.GetValidators(), home.name)
		topology.AddStandby(workstation.trust.GetStandbys(), home.name)
		return topology
	}
	return failover.NewMachine(failover.Config{
		Hospital: home.name, SilenceTimeout: heartbeatTimeout, GetTopology: getTopology, Random: home.world.random,
	})
}

func (world *world) getTrueTime() time.Time { return startTime.Add(world.Elapsed) }

// drawStallTimeout is usually far below the client's, so that attempts at several gateways race.
func (workstation *workstation) drawStallTimeout(world *world) time.Duration {
	if workstation.isPinned() || world.schedule.UsesClientTimeouts {
		return failover.MinStallTimeout
	}
	return drawElement(world.random, time.Second, 3*time.Second)
}

// runWithFailover returns the response that settles options, or nil after a dropout.
func (workstation *workstation) runWithFailover(caller *actor, options operation) *protocol.Response {
	request := failover.Request{
		Round: options.round, Timeout: workstation.drawStallTimeout(caller.world),
		GracePeriod: time.Duration(caller.schedule.Settings.GracePeriod),
	}
	if caller.schedule.UsesClientTimeouts && options.phaseLength > 0 {
		request.Timeout = request.GracePeriod
		request.PhaseEnd = caller.getTrueTime().Add(options.phaseLength)
	}
	if options.uploadOpening != nil {
		request.SetUploadTimes(options.uploadOpening, workstation.home.name)
		validatorCount := len(workstation.trust.GetValidators())
		request.Spread = failover.ComputeUploadSpread(workstation.home.hospital.WorkstationCount, validatorCount)
	}
	if options.isCheckIn {
		members := &caller.genesis.Membership
		opening := protocol.Opening{Hospitals: members.Hospitals, Settings: members.Settings}
		request.SetCheckInTimes(&opening, members.Hospitals[0].Name) // The bound is the same for all hospitals.
	}
	if !caller.schedule.UsesClientTimeouts {
		request.DeliveryTime = 0 // Early second uploads cause conflicting batches.
	}
	driver := &operationDriver{
		operation: options, workstation: workstation, caller: caller,
		state: workstation.failover.StartOperation(request),
	}
	workstation.drivers = append(workstation.drivers, driver)
	for !driver.isSettled {
		output := driver.state.Advance(caller.getTrueTime())
		if output.Refusal != nil {
			driver.settleOperation(&protocol.Response{Refusal: output.Refusal})
			break
		}
		driver.withdrawn = append(driver.withdrawn, output.Withdrawn...)
		for _, opened := range driver.connections {
			if slices.Contains(output.Withdrawn, opened.attempt) {
				opened.cancel()
			}
		}
		for _, gateway := range output.Probes {
			caller.startActor(func(prober *actor) { workstation.probeGateway(prober, gateway) })
		}
		for _, attempt := range output.Attempts {
			caller.startActor(func(worker *actor) { driver.runAttempt(worker, attempt) })
		}
		if output.WakeAt.IsZero() {
			caller.waitForResume()
		} else {
			caller.sleep(min(output.WakeAt.Sub(caller.getTrueTime()), time.Hour)) // A longer delay could overflow.
		}
	}
	return driver.response
}

// requestWithFailover runs a single request. The certified result of its round proves a refusal.
func (workstation *workstation) requestWithFailover(caller *actor, request protocol.Request) *protocol.Response {
	var phaseLength time.Duration
	if request.Operation == protocol.SubmitCheckIn {
		phaseLength = time.Duration(caller.schedule.Settings.CheckInTimeout)
	}
	return workstation.runWithFailover(caller, operation{
		isCheckIn: request.Operation == protocol.SubmitCheckIn,
		round:     request.Round, phaseLength: phaseLength, proveRefusal: proveByResult(request.Round),
		exchange: func(opened *connection) *protocol.Response { return opened.call(request, nil) },
	})
}

func proveByResult(round uint64) func(*connection, *protocol.Response) *protocol.Response {
	return func(opened *connection, refused *protocol.Response) *protocol.Response {
		result := opened.call(protocol.Request{Operation: protocol.GetResult, Round: round}, nil)
		if _, err := opened.client.trust.VerifyResult(result, round); err != nil {
			return nil
		}
		return refused
	}
}

// wakeOperations follows each event that the workstation reports to its state machine.
func (workstation *workstation) wakeOperations() {
	for _, driver := range workstation.drivers {
		driver.caller.interruptWait()
	}
}

// dialGateway returns a connection, or nil and the verdict on the failure.
func (workstation *workstation) dialGateway(dialer *actor, gateway failover.Gateway) (*connection, failover.Verdict) {
	dialer.count("failover: dials")
	target := workstation.home
	isBlocked := false
	if gateway.Key != target.key.GetPublicKey() {
		target = drawElement(dialer.random, dialer.validatorsByKey[gateway.Key]...)
	}
	if target.getSite() != workstation.home {
		isBlocked = workstation.home.hospital.IsFirewalled ||
			workstation.isPinned() && !dialer.schedule.UsesClientTimeouts
	}
	if !isBlocked && target.running == nil {
		dialer.sleep(dialer.drawLatency())
		return nil, failover.VerdictFailed
	}
	if !isBlocked {
		opened := dialer.connect(&workstation.client, target, noTimeout)
		if opened != nil {
			return opened, failover.VerdictSucceeded
		}
	}
	dialer.sleep(heartbeatTimeout)
	return nil, failover.VerdictSilent
}

func (workstation *workstation) probeGateway(prober *actor, gateway failover.Gateway) {
	opened, verdict := workstation.dialGateway(prober, gateway)
	if opened != nil {
		opened.timeout = failover.MinStallTimeout
		response := opened.call(protocol.Request{Operation: protocol.GetStatus}, nil)
		opened.close()
		// A final refusal stands for a key that the handshake rejects. The attempt will count it.
		isReady := response.Status != nil && response.Status.IsReady
		if response.Status != nil && response.Status.IsIsolated {
			verdict = failover.VerdictIsolated
		} else if !isReady && !isFinalRefusal(response) {
			verdict = opened.classifyFailure()
		}
	}
	workstation.failover.FinishProbe(prober.getTrueTime(), gateway, verdict)
	workstation.wakeOperations()
}

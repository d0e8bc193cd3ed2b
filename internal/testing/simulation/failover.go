package simulation

import (
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
)

// operation is a request that any validator can serve.
type operation struct {
	round uint64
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
	driver := &operationDriver{
		operation: options, workstation: workstation, caller: caller,
		state: workstation.failover.StartOperation(options.round, workstation.drawStallTimeout(caller.world)),
	}
	workstation.drivers = append(workstation.drivers, driver)
	for !driver.isSettled {
		output := driver.state.Advance(caller.getTrueTime())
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
	return workstation.runWithFailover(caller, operation{
		round: request.Round, proveRefusal: proveByResult(request.Round),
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
		for _, opened := range driver.connections {
			if opened.awaitsCountersignTime {
				opened.interruptWait()
			}
		}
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
	var status protocol.Status
	opened, verdict := workstation.dialGateway(prober, gateway)
	if opened != nil {
		opened.timeout = failover.MinStallTimeout
		response := opened.call(protocol.Request{Operation: protocol.GetStatus}, nil)
		opened.close()
		// A final refusal stands for a key that the handshake rejects. The attempt will count it.
		if response.Status != nil && response.Status.IsReady {
			status = *response.Status
		} else if !isFinalRefusal(response) {
			verdict = opened.classifyFailure()
		}
	}
	workstation.failover.FinishProbe(prober.getTrueTime(), gateway, verdict, status)
	workstation.wakeOperations()
}

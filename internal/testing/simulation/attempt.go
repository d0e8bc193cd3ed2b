package simulation

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

func isFinalRefusal(response *protocol.Response) bool {
	return response != nil && response.Refusal != nil && response.Refusal.Code != protocol.RefusalUnavailable
}

func (connection *connection) classifyFailure() failover.Verdict {
	if connection.hasTimedOut {
		return failover.VerdictSilent
	}
	return failover.VerdictFailed
}

func (driver *operationDriver) runAttempt(worker *actor, attempt *failover.Attempt) {
	opened, verdict := driver.workstation.dialGateway(worker, attempt.Gateway)
	if driver.isSettled {
		return
	}
	defer driver.workstation.wakeOperations()
	if opened == nil {
		attempt.Finish(worker.getTrueTime(), verdict)
		return
	}
	opened.attempt = attempt
	driver.connections = append(driver.connections, opened)
	response := driver.exchange(opened)
	isProven := false
	if proven := driver.requestProof(opened, response); proven != nil {
		response = proven
		isProven = true
	}
	// A client that vanishes or stalls leaves its connection open.
	if response != nil && response.Refusal == nil || worker.random.IntN(2) == 0 || worker.schedule.UsesClientTimeouts {
		opened.close()
	}
	now := worker.getTrueTime()
	switch {
	case driver.isSettled:
	case response == nil || response.Refusal == nil || isProven:
		attempt.Finish(now, failover.VerdictSucceeded)
		driver.settleOperation(response)
	case isFinalRefusal(response):
		agreed := attempt.FinishWithRefusal(now, *response.Refusal)
		if agreed != nil {
			driver.settleOperation(&protocol.Response{Refusal: agreed})
		}
	default:
		attempt.Finish(now, opened.classifyFailure())
	}
}

// requestProof returns what the validator proves if response is a final refusal, or else nil.
func (driver *operationDriver) requestProof(opened *connection, response *protocol.Response) *protocol.Response {
	if driver.proveRefusal == nil || !isFinalRefusal(response) {
		return nil
	}
	request := opened.attempt.RequestProof(opened.getTrueTime(), *response.Refusal)
	driver.workstation.wakeOperations()
	if request == failover.ProofSkipped {
		return nil
	}
	if request == failover.ProofWithTimeout {
		opened.timeout = heartbeatTimeout
	}
	return driver.proveRefusal(opened, response)
}

// settleOperation cancels the other attempts and resumes the caller.
func (driver *operationDriver) settleOperation(response *protocol.Response) {
	driver.isSettled = true
	driver.response = response
	driver.state.Close()
	for _, opened := range driver.connections {
		opened.isCanceled = true
		opened.interruptWait()
	}
	workstation := driver.workstation
	isDriver := func(running *operationDriver) bool { return running == driver }
	workstation.drivers = slices.DeleteFunc(workstation.drivers, isDriver)
	driver.caller.interruptWait()
}

// expectReceipt makes the time that a gateway has stated the stall timeout of an upload.
func (current *participation) expectReceipt(opened *connection, statedTime time.Duration) {
	if opened.attempt == nil {
		return
	}
	if !opened.attempt.IsAtOwnGateway() {
		opened.count("failover: remote uploads")
	}
	if opened.schedule.UsesClientTimeouts {
		maxTime := submission.GetMaxReceiptWithin(&opened.schedule.Settings, opened.attempt.IsAtOwnGateway())
		opened.attempt.SetStallTimeout(opened.getTrueTime(), min(statedTime, maxTime))
	}
	opened.attempt.RecordUploadStart(opened.getTrueTime())
	current.wakeOperations()
}

// waitToCountersign waits while a batch at the own gateway is exclusive, and then starts the timeout of commitment.
func (current *participation) waitToCountersign(opened *connection, commitment *protocol.BatchCommitment) {
	if opened.attempt == nil {
		return
	}
	opened.awaitsCountersignTime = true
	for !opened.isCanceled && opened.attempt.GetCountersignDelay(opened.getTrueTime()) > 0 {
		opened.sleep(opened.attempt.GetCountersignDelay(opened.getTrueTime()))
	}
	opened.awaitsCountersignTime = false
	opened.attempt.RecordCommitment(opened.getTrueTime(), failover.Batch{
		GracePeriod: time.Duration(opened.schedule.Settings.GracePeriod), Members: commitment.Members,
		UpdateSizeBytes: current.update.GetSizeBytes(), Workstation: uint32(current.id),
	})
	current.wakeOperations()
}

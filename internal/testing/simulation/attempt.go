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
	if driver.isSettled || slices.Contains(driver.withdrawn, attempt) {
		return
	}
	defer driver.workstation.wakeOperations()
	if opened == nil {
		attempt.Finish(worker.getTrueTime(), verdict)
		return
	}
	opened.attempt = attempt
	wasReady := true
	opened.onHeartbeat = func(isReady bool) {
		if isReady != wasReady {
			wasReady = isReady
			attempt.RecordSilence(worker.getTrueTime(), !isReady)
			driver.workstation.wakeOperations()
		}
	}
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
		driver.caller.interruptWait()
	case isFinalRefusal(response):
		attempt.FinishWithRefusal(now, *response.Refusal)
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

// settleOperation cancels the other attempts.
func (driver *operationDriver) settleOperation(response *protocol.Response) {
	driver.isSettled = true
	driver.response = response
	driver.state.Close()
	for _, opened := range driver.connections {
		opened.cancel()
	}
	workstation := driver.workstation
	isDriver := func(running *operationDriver) bool { return running == driver }
	workstation.drivers = slices.DeleteFunc(workstation.drivers, isDriver)
}

// recordUpload reports an accepted upload, whose receipt the gateway has promised within statedTime.
func (current *participation) recordUpload(opened *connection, statedTime time.Duration) {
	if opened.attempt == nil {
		return
	}
	if !opened.attempt.IsAtOwnGateway() {
		opened.count("failover: remote uploads")
		if current.home.index == 0 {
			opened.count("failover: remote uploads of hospital 0")
		}
	}
	maxTime := submission.GetMaxReceiptWithin(&opened.schedule.Settings, opened.attempt.IsAtOwnGateway())
	if !opened.schedule.UsesClientTimeouts {
		maxTime = 0
	}
	opened.attempt.RecordUploadStart(opened.getTrueTime())
	current.wakeOperations()
	opened.onBodySent = func() {
		opened.attempt.RecordUploadEnd(opened.getTrueTime(), min(statedTime, maxTime))
		current.wakeOperations()
	}
}

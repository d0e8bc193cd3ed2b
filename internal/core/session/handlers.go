package session

import (
	"tavora.example/fedledger/internal/protocol"
)

// answerEndedRound calls answer unless the requested round is 0, which never ends.
func (request *Request) answerEndedRound(answer func()) {
	if request.Round == 0 {
		request.Refuse(protocol.RefusalInvalid, "round is 0, expected 1 or more")
	} else {
		answer()
	}
}

func (request *Request) answerRoster() {
	if roundNumber, _ := request.Source.GetPosition(); request.Round < roundNumber {
		request.answerEndedRound(request.Source.RefuseEndedRound)
	} else if request.Round == roundNumber && request.checkReader(request.Source.GetOpenStudy()) {
		request.Source.AnswerRoster()
	}
}

func (request *Request) answerResult() { request.answerEndedRound(request.Source.AnswerResult) }

func (request *Request) answerCheckpoint() { request.Source.AnswerCheckpoint() }

// advanceSubmission answers a workstation's request about its own contribution from the ledger if it can, and
// otherwise hands it to the gateway, once.
func (request *Request) advanceSubmission() {
	source := request.Source
	context := request.getAccess().Context
	domain := context.Domain
	workstation, _ := context.Directory.FindWorkstation(request.Key) // The route admits only workstations.
	_, phase := source.GetPosition()
	progress, receiver := source.GetGateway()
	isCheckIn := request.Operation == protocol.SubmitCheckIn
	isAdmitted := progress.HasCompleted(protocol.PhaseCheckIn, workstation)
	switch {
	case isCheckIn && (request.CheckIn == nil || request.CheckIn.Workstation != workstation):
		request.Refuse(protocol.RefusalInvalid, "the request has no check-in of workstation %d", workstation)
	case request.Round > domain.Round: // The workstation has the opening from a validator that is ahead.
	case request.Round < domain.Round && isCheckIn:
		request.answerEndedRound(source.RefuseEndedRound)
	case request.Round < domain.Round:
		request.answerEndedRound(func() { source.AnswerEndedReceipt(workstation) })
	case isCheckIn && !request.IsForwarded && !request.checkReader(source.GetOpenStudy()):
	case isCheckIn && isAdmitted && progress.GetCheckInDigest(workstation) != request.CheckIn.ComputeDigest(domain):
		request.Refuse(protocol.RefusalInvalid, "workstation %d has checked in for round %d with other secrets",
			workstation, request.Round)
	case isCheckIn && isAdmitted:
		request.Respond(&protocol.Response{})
	case progress.HasCompleted(protocol.PhaseSubmit, workstation):
		source.AnswerReceipt(workstation)
	case isCheckIn && phase != protocol.PhaseCheckIn:
		request.Refuse(protocol.RefusalLate, "the roster of round %d is sealed", request.Round)
	case !isCheckIn && phase == protocol.PhaseCheckIn: // The workstation has the roster from a validator that is ahead.
	case request.Operation == protocol.GetReceipt && !isAdmitted:
		request.Refuse(protocol.RefusalLate, "the roster of round %d was sealed without workstation %d",
			request.Round, workstation)
	case !isCheckIn && !isAdmitted:
		request.Refuse(protocol.RefusalInvalid, "workstation %d is not on the roster of round %d",
			workstation, request.Round)
	case phase == protocol.PhaseRecovery:
		request.Refuse(protocol.RefusalLate, "round %d closed without this update", request.Round)
	case request.Operation != protocol.GetReceipt && !request.IsForwarded && receiver != nil:
		request.IsForwarded = true
		request.session.connection.Forward(receiver, workstation, request.Request, request.Respond)
	}
}

func (request *Request) answerEntries() {
	if request.Start < 0 || request.Start >= request.End {
		request.Refuse(protocol.RefusalInvalid, "start is %d and end is %d, expected 0 <= start < end",
			request.Start, request.End)
	} else {
		request.Source.AnswerEntries()
	}
}

// answerStatus answers for round 0 at once, even while the process catches up.
func (request *Request) answerStatus() {
	if request.Round != 0 {
		if refusal := request.Source.CheckReadiness(NeedsRoles); refusal != nil {
			request.Respond(refusal)
			return
		}
	}
	roundNumber, phase := request.Source.GetPosition()
	if request.Round == 0 || roundNumber > request.Round || roundNumber == request.Round && phase >= request.Phase {
		request.Respond(&protocol.Response{Status: request.Source.GetStatus()})
	}
}

func (request *Request) recordFailureReport() {
	enrollment := request.FindEnrollment() // The route admits only workstations.
	report := request.FailureReport
	roundNumber, _ := request.Source.GetPosition()
	switch err := report.Validate(); {
	case !request.IsFromOwnWorkstation():
		request.Refuse(protocol.RefusalInvalid, "only the validator of %q accepts this workstation's report",
			enrollment.Hospital)
	case err != nil:
		request.Refuse(protocol.RefusalInvalid, "%v", err)
	case report.Round > roundNumber+1:
		// A workstation can see a round open at another validator first, so the next round is accepted.
		request.Refuse(protocol.RefusalUnavailable, "round is %d, expected at most %d", report.Round, roundNumber+1)
	default:
		if reports := request.session.manager.FailureReports; report.Round >= reports[enrollment.ID].Round {
			reports[enrollment.ID] = report
		}
		request.Respond(&protocol.Response{})
	}
}

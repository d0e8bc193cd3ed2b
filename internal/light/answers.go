package light

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// Each function here copies only the verified fields of a validator's answer.

func (session *Session) answerOpening() *protocol.Response {
	light := session.light
	request := session.pending
	view := light.roles.view
	if request.IsRoundEnded {
		return session.proveEndedRound(light.reader.readEndedOpening)
	}
	// The validators disconnect a revoked gateway, which must not offer its last round for ever.
	if !light.hasQuorum {
		return session.addEpochs(*protocol.Refuse(protocol.RefusalUnavailable, "the gateway hears no quorum"))
	}
	// The client's prefixes are fetched while the process still enters the round, which saves a round trip.
	latestRound := max(view.Domain.Round, light.claimedRound)
	if latestRound < request.Round {
		return nil
	}
	fetched := light.roles.opening
	if len(request.KnownSizes) > 0 {
		fetched = light.reader.readPrefixes(latestRound, request.KnownSizes)
	}
	// A client that learns of a later epoch refuses the opening.
	if fetched == nil || latestRound != view.Domain.Round || view.Domain.Epoch != light.trust.verifier.GetEpoch() {
		return nil
	}
	response := protocol.Response{
		Opening: light.roles.opening.Opening, Proof: fetched.Proof, Prefixes: fetched.Prefixes, Phase: view.Phase,
		Enrollment: node.FindEnrollment(view.Context, session.key),
	}
	gateway.AddOpeningTimes(&response, view.Context, light.Host, light.peers)
	return session.addEpochs(response)
}

func (session *Session) answerRoster() *protocol.Response {
	light := session.light
	view := light.roles.view
	switch roundNumber := session.pending.Round; {
	case roundNumber < view.Domain.Round:
		return session.refuseEndedRound()
	case roundNumber > view.Domain.Round:
		return nil
	case view.Phase == protocol.PhaseCheckIn:
		return session.refuseLostCheckIn()
	}
	fetched := light.reader.readRoster(view.Opening)
	timer := light.roles.timer
	// A guessed deadline could end the workstation's training too early or too late.
	if fetched == nil || view.Phase == protocol.PhaseSubmit && (timer == nil || !timer.isConfirmed) {
		return nil
	}
	response := protocol.Response{Roster: fetched.Roster, Proof: fetched.Proof}
	if timer != nil {
		response.Remaining = max(0, timer.deadline.Sub(light.Host.Now()))
	}
	return session.addEpochs(response)
}

func (session *Session) answerResult() *protocol.Response {
	return session.proveEndedRound(session.light.reader.readResult)
}

func refuseRoundZero() *protocol.Response {
	return protocol.Refuse(protocol.RefusalInvalid, "round is 0, expected 1 or more")
}

// proveEndedRound answers with the proof that read returns, once the requested round has ended.
func (session *Session) proveEndedRound(read func(roundNumber uint64) *answer) *protocol.Response {
	light := session.light
	roundNumber := session.pending.Round
	if roundNumber == 0 {
		return refuseRoundZero()
	}
	if roundNumber >= max(light.context.Domain.Round, light.claimedRound) {
		return nil
	}
	// The client's next request must find the round ended here too, so only the fetch starts early.
	fetched := read(roundNumber)
	if fetched == nil || roundNumber >= light.context.Domain.Round {
		return nil
	}
	return session.addEpochs(protocol.Response{Proof: fetched.Proof})
}

func (session *Session) refuseEndedRound() *protocol.Response {
	if session.pending.Round == 0 {
		return refuseRoundZero()
	}
	fetched := session.light.reader.readResult(session.pending.Round)
	if fetched == nil {
		return nil
	}
	return session.addEpochs(*gateway.RefuseAfterResult(fetched.value.(*auditlog.RoundResult)))
}

func (session *Session) answerSubmission() *protocol.Response {
	roles := session.light.roles
	view := roles.view
	request := session.pending
	workstation, isWorkstation := view.Directory.FindWorkstation(session.key)
	if !isWorkstation {
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not that of a workstation", session.key)
	}
	step, response := gateway.SelectStep(view.Domain, view.Phase, view, workstation, request.Request)
	switch {
	case step == gateway.StepProveCredit:
		return session.proveCredit(view.FindCredit(workstation), workstation)
	case step == gateway.StepSearchEndedRound:
		return session.searchEndedRound(workstation)
	case step == gateway.StepForward && !request.isForwarded && roles.gateway != nil:
		request.isForwarded = true
		session.connection.Forward(roles.gateway, workstation, request.Request, session.newReply())
	}
	return response
}

func (session *Session) proveCredit(credit *round.Decision, workstation uint32) *protocol.Response {
	fetched := session.light.reader.readReceipts(credit)
	if fetched == nil {
		return nil
	}
	receipt := fetched.value.([]auditlog.Proof)[slices.Index(credit.Credited, workstation)]
	return session.addEpochs(protocol.Response{Proof: &receipt})
}

// searchEndedRound has a validator search its log only if the events of the round do not give the answer.
func (session *Session) searchEndedRound(workstation uint32) *protocol.Response {
	request := session.pending
	ended := session.light.endedView
	isKnown := ended != nil && ended.Domain.Round == request.Round
	if isKnown {
		// A key that has taken another name since that round has another ID now.
		formerID, wasEnrolled := ended.Directory.FindWorkstation(session.key)
		isKnown = wasEnrolled && formerID == workstation
	}
	switch {
	case request.Operation == protocol.SubmitCheckIn || request.Round == 0:
		return session.refuseEndedRound()
	case isKnown && ended.FindCredit(workstation) != nil:
		return session.proveCredit(ended.FindCredit(workstation), workstation)
	case isKnown && ended.Phase == protocol.PhaseRecovery && request.Operation != protocol.GetReceipt:
		return session.refuseEndedRound()
	}
	name := session.light.roles.view.Membership.Workstations[workstation].Name
	fetched := session.light.reader.readEndedReceipt(request.Round, session.key, name)
	if fetched == nil {
		return nil
	}
	return session.addEpochs(protocol.Response{Refusal: fetched.Refusal, Proof: fetched.Proof})
}

func (session *Session) answerCheckpoint() *protocol.Response {
	fetched := session.light.reader.readCheckpoint(session.pending.KnownSize)
	if fetched == nil {
		return nil
	}
	return session.addEpochs(protocol.Response{Refusal: fetched.Refusal, Checkpoint: fetched.Checkpoint})
}

func (session *Session) answerEntries() *protocol.Response {
	fetched := session.light.reader.readEntries(session.pending.Start, session.pending.End)
	if fetched == nil {
		return nil
	}
	return session.addEpochs(protocol.Response{Refusal: fetched.Refusal, Entries: fetched.Entries})
}

func (session *Session) answerModelList() *protocol.Response {
	fetched := session.light.reader.readModels(session.pending.Round)
	if fetched == nil {
		return nil
	}
	return session.addEpochs(protocol.Response{Refusal: fetched.Refusal, Models: fetched.Models})
}

func (session *Session) answerArtifact() *protocol.Response {
	light := session.light
	request := session.pending
	switch {
	case light.context.Membership.IsLogOnlyAuditor(session.key):
		return protocol.Refuse(protocol.RefusalInvalid, "the auditor with key %v may read only the log", session.key)
	case request.Digest == nil:
		return protocol.Refuse(protocol.RefusalInvalid, "the request has no digest")
	case !light.models.Has(light.roles.view.Opening.Model):
		light.models.reader.isPrefetching = false
		return nil // One workstation's downloads must not slow the model that all the others wait for.
	}
	if refusal := light.models.fetchArtifact(*request.Digest); refusal != nil {
		return &protocol.Response{Refusal: refusal}
	}
	if light.models.Has(*request.Digest) {
		session.sendArtifact()
	}
	return nil
}

func (session *Session) sendArtifact() {
	light := session.light
	request := session.pending
	opening := light.roles.view.Opening
	reply := session.newReply()
	isPartial := request.HasKeptTensors && *request.Digest == opening.Model
	request.isAnswering = true
	build := func() {
		light.models.Read(*request.Digest, func(data []byte) {
			switch {
			case data == nil:
				request.isAnswering = false // The disk has lost it, so it is fetched again.
			case isPartial:
				node.ReplyWithAveragedTensors(light.Host, &opening.Manifest, data, reply)
			default:
				reply(&protocol.Response{Body: data})
			}
		})
	}
	if isPartial && session.ReserveMemory != nil {
		session.ReserveMemory(protocol.ResponseSize{Bytes: opening.Manifest.GetAveragedSize(), IsBulk: true}, build)
	} else {
		build()
	}
}

func (session *Session) answerStatus() *protocol.Response {
	request := session.pending
	roundNumber, phase := session.light.getPosition()
	if request.Round == 0 || roundNumber > request.Round || roundNumber == request.Round && phase >= request.Phase {
		return &protocol.Response{Status: session.light.GetStatus()}
	}
	return nil
}

func (session *Session) recordFailureReport() *protocol.Response {
	light := session.light
	workstation, isWorkstation := light.context.Directory.FindWorkstation(session.key)
	if !isWorkstation {
		return protocol.Refuse(protocol.RefusalInvalid, "key %v is not that of a workstation", session.key)
	}
	report := session.pending.FailureReport
	return light.history.failureReports.AddReport(light.context.Domain.Round, workstation, report)
}

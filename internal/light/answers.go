package light

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
)

// readerSource answers one request from the validators' answers, of which it copies only the verified fields.
type readerSource struct {
	light   *Node
	request *session.Request
}

// OpenSession returns the session of a client that has proved that it holds key.
func (light *Node) OpenSession(key identity.PublicKey) *session.Session {
	return light.sessions.OpenSession(key)
}

func (light *Node) newSource(request *session.Request) session.Source {
	return readerSource{light, request}
}

func (source readerSource) PrepareAttempt() {
	light := source.light
	_, isWorkstation := light.context.Directory.FindWorkstation(source.request.Key)
	isFailedProbe := source.request.Operation == protocol.GetStatus && !light.IsReady()
	if isWorkstation &&
		(light.describeUnreadiness() != "" || isFailedProbe || light.follower.hasLagged(transfer.StallTimeout)) {
		light.sessions.RecordWaitingWorkstation()
	}
}

func (source readerSource) CheckReadiness(session.Readiness) *protocol.Response {
	unreadiness := source.light.describeUnreadiness()
	if unreadiness == "" {
		return nil
	}
	refusal := protocol.Refuse(protocol.RefusalUnavailable, "%s", unreadiness)
	if exclusion := source.light.exclusion; exclusion != nil {
		// The opening names the successor to workstations that reach no other hospital.
		refusal.Opening = exclusion.Opening
		refusal.Proof = exclusion.Proof
	}
	return source.addEpochs(*refusal)
}

func (source readerSource) IsRefusalDelayed() bool { return false }

func (source readerSource) IsCatchingUp() bool {
	light := source.light
	return light.describeUnreadiness() != "" && light.trust.conflict == nil && light.exclusion == nil
}

func (source readerSource) IsAnyValidatorConnected() bool {
	return source.light.peers.IsAnyConnected(source.light.trust.verifier.GetCommittee().Keys)
}

func (source readerSource) GetStatus() *protocol.Status { return source.light.GetStatus() }

func (source readerSource) GetPosition() (uint64, protocol.Phase) { return source.light.getPosition() }

func (source readerSource) GetGateway() (gateway.Progress, *gateway.Gateway) {
	return source.light.roles.view, source.light.roles.gateway
}

func (source readerSource) addEpochs(response protocol.Response) *protocol.Response {
	verifier := source.light.trust.verifier
	return source.request.AddEpochs(response, verifier.GetEpoch(), verifier.ListEpochProofs(source.request.KnownEpoch))
}

func (source readerSource) respond(response protocol.Response) {
	source.request.Respond(source.addEpochs(response))
}

func (source readerSource) AnswerOpening(isPublic bool) {
	light := source.light
	request := source.request
	view := light.roles.view
	// The validators disconnect a revoked gateway, which must not offer its last round for ever.
	if !light.hasQuorum {
		source.respond(*protocol.Refuse(protocol.RefusalUnavailable, "the gateway hears no quorum"))
		return
	}
	// The client's prefixes are fetched while the process still enters the round, which saves a round trip.
	latestRound := max(view.Domain.Round, light.claimedRound)
	if latestRound < request.Round {
		return
	}
	opening := light.roles.opening
	if isPublic && view.Opening.Terms != nil {
		opening = light.reader.readOpening(view.Domain.Round, 0)
	}
	fetched := opening
	if len(request.KnownSizes) > 0 {
		fetched = light.reader.readPrefixes(latestRound, request.KnownSizes)
	}
	// A client that learns of a later epoch refuses the opening.
	if fetched == nil || latestRound != view.Domain.Round || view.Domain.Epoch != light.trust.verifier.GetEpoch() {
		return
	}
	if opening == nil || opening.value.(*submission.Opening).Domain != view.Domain {
		return
	}
	response := protocol.Response{
		Opening: opening.Opening, Proof: fetched.Proof, Prefixes: fetched.Prefixes, Phase: view.Phase,
		Enrollment: request.FindEnrollment(),
	}
	gateway.AddOpeningTimes(&response, view.Context, light.Host, light.peers)
	source.respond(response)
}

func (source readerSource) AnswerRoster() {
	light := source.light
	view := light.roles.view
	if view.Phase == protocol.PhaseCheckIn {
		source.refuseLostCheckIn()
		return
	}
	fetched := light.reader.readRoster(view.Opening)
	timer := light.roles.timer
	// A guessed deadline could end the workstation's training too early or too late.
	if fetched == nil || view.Phase == protocol.PhaseSubmit && (timer == nil || !timer.isConfirmed) {
		return
	}
	response := protocol.Response{Roster: fetched.Roster, Proof: fetched.Proof}
	if timer != nil {
		response.Remaining = max(0, timer.deadline.Sub(light.Host.Now()))
	}
	source.respond(response)
}

func (source readerSource) AnswerEndedOpening() {
	source.proveEndedRound(source.light.reader.readEndedOpening)
}

func (source readerSource) AnswerResult() { source.proveEndedRound(source.light.reader.readResult) }

// proveEndedRound answers with the proof that read returns, once the requested round has ended.
func (source readerSource) proveEndedRound(read func(roundNumber uint64) *answer) {
	light := source.light
	roundNumber := source.request.Round
	if roundNumber >= max(light.context.Domain.Round, light.claimedRound) {
		return
	}
	// The client's next request must find the round ended here too, so only the fetch starts early.
	if fetched := read(roundNumber); fetched != nil && roundNumber < light.context.Domain.Round {
		source.respond(protocol.Response{Proof: fetched.Proof})
	}
}

func (source readerSource) RefuseEndedRound() {
	if fetched := source.light.reader.readResult(source.request.Round); fetched != nil {
		source.respond(*gateway.RefuseAfterResult(fetched.value.(*auditlog.RoundResult)))
	}
}

func (source readerSource) AnswerReceipt(workstation uint32) {
	source.proveCredit(source.light.roles.view.FindCredit(workstation), workstation)
}

func (source readerSource) proveCredit(credit *round.Decision, workstation uint32) {
	if fetched := source.light.reader.readReceipts(credit); fetched != nil {
		receipt := fetched.value.([]auditlog.Proof)[slices.Index(credit.Credited, workstation)]
		source.respond(protocol.Response{Proof: &receipt})
	}
}

// AnswerEndedReceipt has a validator search its log only if the events of the round do not give the answer.
func (source readerSource) AnswerEndedReceipt(workstation uint32) {
	light := source.light
	request := source.request
	ended := light.endedView
	isKnown := ended != nil && ended.Domain.Round == request.Round
	if isKnown {
		// A key that has taken another name since that round has another ID now.
		formerID, wasEnrolled := ended.Directory.FindWorkstation(request.Key)
		isKnown = wasEnrolled && formerID == workstation
	}
	switch {
	case isKnown && ended.FindCredit(workstation) != nil:
		source.proveCredit(ended.FindCredit(workstation), workstation)
	case isKnown && ended.Phase == protocol.PhaseRecovery && request.Operation != protocol.GetReceipt:
		source.RefuseEndedRound()
	default:
		name := light.roles.view.Membership.Workstations[workstation].Name
		if fetched := light.reader.readEndedReceipt(request.Round, request.Key, name); fetched != nil {
			source.respond(protocol.Response{Refusal: fetched.Refusal, Proof: fetched.Proof})
		}
	}
}

func (source readerSource) AnswerCheckpoint() {
	if fetched := source.light.reader.readCheckpoint(source.request.KnownSize); fetched != nil {
		source.respond(protocol.Response{Refusal: fetched.Refusal, Checkpoint: fetched.Checkpoint})
	}
}

func (source readerSource) AnswerEntries() {
	if fetched := source.light.reader.readEntries(source.request.Start, source.request.End); fetched != nil {
		source.respond(protocol.Response{Refusal: fetched.Refusal, Entries: fetched.Entries})
	}
}

func (source readerSource) AnswerModelList() {
	if fetched := source.light.reader.readModels(source.request.Study, source.request.Round); fetched != nil {
		source.respond(protocol.Response{Refusal: fetched.Refusal, Models: fetched.Models})
	}
}

// checkArtifactIsRetained reports whether the requested study retains the requested artifact. The validators give the
// process those of all studies of the hospital, and the client may have joined only some.
func (source readerSource) checkArtifactIsRetained() bool {
	light := source.light
	request := source.request
	if len(light.studies.references) == 0 {
		return true
	}
	key := studyArtifact{request.Study, *request.Digest}
	if _, isKnown := light.downloads.requestTimes[key]; !isKnown && !source.findStudy().namesArtifact(key.digest) {
		check := protocol.Request{Operation: protocol.CheckArtifact, Study: key.study, Digest: request.Digest}
		fetched := light.reader.readAgreed(check)
		if fetched == nil {
			return false
		}
		if fetched.Refusal != nil {
			request.Respond(&protocol.Response{Refusal: fetched.Refusal})
			return false
		}
	}
	light.downloads.requestTimes[key] = light.Host.Now()
	return true
}

func (source readerSource) FindArtifact() session.ArtifactReader {
	light := source.light
	digest := *source.request.Digest
	if !source.checkArtifactIsRetained() {
		return nil
	}
	if light.models.Has(digest) {
		return light.models
	}
	if refusal := light.downloads.requestArtifact(digest); refusal != nil {
		source.request.Respond(&protocol.Response{Refusal: refusal})
	}
	return nil
}

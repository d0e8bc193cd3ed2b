package simulation

import (
	"bytes"
	"math/rand/v2"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// maxRestartTime keeps all restarts of an agent well within the submit timeout.
const maxRestartTime = 200 * time.Millisecond

// startAnswering answers the investigation of the participation's round, if opening shows one, beside the next round.
func (current *participation) startAnswering(world *world, opening *submission.Opening) {
	if current != nil && current.obligation != nil && !current.obligation.IsReleasedBy(&opening.Opening) {
		world.startActor(current.answerInvestigation)
	}
}

func (current *participation) answerInvestigation(actor *actor) {
	if !current.delayAnswer(actor) {
		return
	}
	var stored bytes.Buffer
	requireNoError(current.obligation.WriteState(&stored, current.plaintext), "store an obligation")
	crashesAfter := map[protocol.Operation]bool{}
	if actor.schedule.RestartsAgents && !current.isMalicious() {
		crashesAfter = map[protocol.Operation]bool{
			protocol.GetStanding: true, protocol.SubmitAnswer: true, protocol.SubmitRefutations: true,
		}
	}
	for !current.runRespondent(actor, stored.Bytes(), crashesAfter) {
		actor.sleep(drawDuration(actor.random, time.Millisecond, maxRestartTime))
	}
}

// runRespondent is one process of an agent, which has only stored. It crashes once after sending each of crashesAfter.
func (current *participation) runRespondent(
	actor *actor, stored []byte, crashesAfter map[protocol.Operation]bool,
) (isDone bool) {
	obligation, plaintext, err := submission.ParseState(stored)
	requireNoError(err, "load an obligation")
	// With its own trust, no response is outdated by an epoch that the next round's requests have followed.
	respondent := *current.workstation
	founders := actor.genesis.Membership.Hospitals
	respondent.trust = submission.NewTrustFromVerifier(current.trust.GetVerifier(), founders)
	respondent.failover = respondent.newFailoverMachine()
	respondent.drivers = nil
	random := rand.NewChaCha8(actor.drawSeed())
	request := obligation.GetStandingRequest()
	exchange := func(opened *connection) *protocol.Response {
		if crashesAfter[request.Operation] {
			delete(crashesAfter, request.Operation)
			opened.send(request, nil, func(*protocol.Response) {})
			return nil
		}
		return opened.call(request, nil)
	}
	for {
		response := respondent.runWithFailover(actor, operation{round: current.round, exchange: exchange})
		switch {
		case response == nil:
			actor.count("agent restarts")
			return false
		case response.Refusal == nil:
		case respondent.isRevoked():
			return true
		case current.isMalicious():
			return false // Its key has been replaced meanwhile.
		default:
			actor.fail("%s cannot answer for round %d: %v", current.name, current.round, response.Refusal)
		}
		standing, err := obligation.VerifyStanding(respondent.trust, response)
		requireNoError(err, "verify a standing")
		if standing.IsReleased {
			actor.count("obligations released")
			return true
		}
		if forged := current.forgeAnswer(actor.world, random, standing.Question); forged != nil {
			request = protocol.Request{Operation: protocol.SubmitAnswer, Round: current.round, Answer: forged}
			continue
		}
		request, err = obligation.MakeRequest(random, standing, plaintext)
		requireNoError(err, "answer an investigation")
	}
}

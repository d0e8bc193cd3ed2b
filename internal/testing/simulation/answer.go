package simulation

import (
	"math/rand/v2"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// startAnswering answers the investigation of the participation's round, if opening shows one, beside the next round.
func (current *participation) startAnswering(world *world, opening *submission.Opening) {
	if current != nil && current.obligation != nil && !current.obligation.IsReleasedBy(&opening.Opening) {
		world.startActor(current.answerInvestigation)
	}
}

func (current *participation) answerInvestigation(actor *actor) {
	// With its own trust, no response is outdated by an epoch that the next round's requests have followed.
	respondent := *current.workstation
	founders := actor.genesis.Membership.Hospitals
	respondent.trust = submission.NewTrustFromVerifier(current.trust.GetVerifier(), founders)
	respondent.failover = respondent.newFailoverMachine()
	respondent.drivers = nil
	random := rand.NewChaCha8(actor.drawSeed())
	request := current.obligation.GetStandingRequest()
	exchange := func(opened *connection) *protocol.Response { return opened.call(request, nil) }
	for {
		response := respondent.runWithFailover(actor, operation{round: current.round, exchange: exchange})
		if response.Refusal != nil && respondent.isRevoked() {
			return
		}
		if response.Refusal != nil {
			actor.fail("%s cannot answer for round %d: %v", current.name, current.round, response.Refusal)
		}
		standing, err := current.obligation.VerifyStanding(respondent.trust, response)
		requireNoError(err, "verify a standing")
		if standing.IsReleased {
			actor.count("obligations released")
			return
		}
		request, err = current.obligation.MakeRequest(random, standing, current.plaintext)
		requireNoError(err, "answer an investigation")
	}
}

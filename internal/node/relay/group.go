package relay

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/wire"
)

// minRetryDelay, plus the time of all copies on a slow link, passes before a delivery is sent again.
const minRetryDelay = time.Second

// group is the answers, or the one refutation, of one certificate.
type group struct {
	submissions []*Submission
	committee   *identity.Committee
	// refutation is nil in a group of answers.
	refutation *protocol.EdgeRefutation

	// summary, its digest and the delivery's message are set once the submissions are verified.
	summary *protocol.AnswerSummary
	digest  wire.Digest
	message wire.Message
	sentAt  time.Time
	// hasReplied and signatures are by validator index. signatures holds the valid ones.
	hasReplied map[int]bool
	signatures map[int]identity.Signature
	// isSubmitted refers to the current round.
	isSubmitted bool
}

// isNeeded reports whether the certificate of group would have an effect on state.
func (group *group) isNeeded(state *round.State) bool {
	if group.committee.Epoch != state.Domain.Epoch {
		return false
	}
	return slices.ContainsFunc(group.submissions, func(submission *Submission) bool {
		demand := state.Investigations.GetDemand(submission.Request.Round, submission.Workstation)
		return submission.IsNeeded(state) && (group.refutation == nil || group.refutation.Neighbor == demand.Neighbor)
	})
}

// verifyGroup makes the valid ones of submissions the queue's group, and refuses the others.
func (queue *queue) verifyGroup(submissions []*Submission) {
	started := &group{
		submissions: submissions, committee: queue.state.Committee,
		hasReplied: map[int]bool{}, signatures: map[int]identity.Signature{},
	}
	delivery := queue.buildDelivery(submissions)
	started.refutation = delivery.Refutation
	queue.group = started
	verifier := queue.state.Investigations.FindVerifier(delivery.Round)
	queue.Host.Go(func() func() {
		summary, errs := verifier.SummarizeDelivery(delivery)
		for index := len(delivery.Answers) - 1; index >= 0; index-- {
			if errs[index] != nil {
				delivery.Answers = slices.Delete(delivery.Answers, index, index+1)
			}
		}
		digest := summary.ComputeDigest(started.committee)
		message := wire.NewMessage(wire.KindAnswerDelivery, delivery)
		return func() {
			started.submissions = refuseInvalid(submissions, errs)
			started.summary = summary
			started.digest = digest
			started.message = message
			queue.RequestUpdate(0)
		}
	})
}

func (queue *queue) buildDelivery(submissions []*Submission) *protocol.AnswerDelivery {
	delivery := &protocol.AnswerDelivery{Round: submissions[0].Request.Round}
	for _, submission := range submissions {
		if submission.isAnswer() {
			delivery.Answers = append(delivery.Answers, *submission.Request.Answer)
			continue
		}
		demand := queue.state.Investigations.GetDemand(delivery.Round, submission.Workstation)
		delivery.Refutation = &protocol.EdgeRefutation{
			Workstation: submission.Workstation, Neighbor: demand.Neighbor,
			Refutation: answer.GetRefutation(submission.Request.Refutations, demand.DisputeIndex),
		}
	}
	return delivery
}

func refuseInvalid(submissions []*Submission, errs []error) (valid []*Submission) {
	for index, submission := range submissions {
		if errs[index] == nil {
			valid = append(valid, submission)
		} else {
			submission.Reply(protocol.Refuse(protocol.RefusalInvalid, "%v", errs[index]))
		}
	}
	return valid
}

func (queue *queue) updateGroup(group *group) {
	switch {
	case group.summary == nil || group.isSubmitted:
	case len(group.signatures) >= group.committee.GetThreshold():
		queue.submitCertificate(group)
	default:
		queue.deliverGroup(group)
	}
}

// deliverGroup sends the delivery to the validators that have not replied, unless it may still be on its way.
func (queue *queue) deliverGroup(group *group) {
	keys := group.committee.Keys
	transferTime := host.ComputeSlowLinkTime(len(group.message.Header) * len(keys))
	now := queue.Host.Now()
	if now.Sub(group.sentAt) < queue.TimeoutFactor.Scale(minRetryDelay)+transferTime {
		return
	}
	group.sentAt = now
	for index, key := range keys {
		if !group.hasReplied[index] {
			queue.Host.Send(key, group.message)
		}
	}
}

// handleAttestation verifies each validator's first signature of the group.
func (queue *queue) handleAttestation(key identity.PublicKey, attestation *protocol.AnswerAttestation) {
	group := queue.group
	if group == nil || group.summary == nil || attestation.Digest != group.digest {
		return
	}
	index := group.committee.FindIndex(key)
	if index < 0 || group.hasReplied[index] || len(group.signatures) >= group.committee.GetThreshold() {
		return
	}
	group.hasReplied[index] = true
	queue.Host.Go(func() func() {
		if !key.Verify(attestation.Digest, attestation.Signature) {
			return nil
		}
		return func() {
			group.signatures[index] = attestation.Signature
			queue.RequestUpdate(0)
		}
	})
}

func (queue *queue) submitCertificate(group *group) {
	certificate := protocol.AnswerCertificate{Summary: *group.summary}
	for _, index := range slices.Sorted(maps.Keys(group.signatures))[:group.committee.GetThreshold()] {
		attestation := identity.Attestation{Signer: identity.ValidatorIndex(index), Signature: group.signatures[index]}
		certificate.Attestations = append(certificate.Attestations, attestation)
	}
	body := wire.Encode(certificate)
	group.isSubmitted = true
	queue.used.payloadCount++
	queue.used.bodyBytes += len(body)
	queue.SubmitPayload(protocol.PayloadAnswers, body)
}

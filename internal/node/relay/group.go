package relay

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// minRetryDelay, plus the time of all copies on a slow link, passes before a delivery is sent again.
	minRetryDelay = time.Second
	// The time of the copies doubles with each retry, until they take 1/16 of such a link.
	maxBackoffExponent = 4
)

// group is the answers, or the one refutation, of one certificate.
type group struct {
	submissions []*Submission
	committee   *identity.Committee
	// refutation is nil in a group of answers.
	refutation *protocol.EdgeRefutation

	// summary, its digest and the delivery's message are set once the submissions are verified.
	summary   *protocol.AnswerSummary
	digest    wire.Digest
	message   wire.Message
	sendCount int
	retryAt   time.Time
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

// deliverGroup sends the delivery to f+1 validators. If that gives no certificate in time, it sends it to all
// validators that have not replied.
func (queue *queue) deliverGroup(group *group) {
	now := queue.Host.Now()
	if now.Before(group.retryAt) {
		return
	}
	keys := group.committee.Keys
	transferTime := host.ComputeSlowLinkTime(len(group.message.Header) * len(keys))
	transferTime <<= min(group.sendCount, maxBackoffExponent)
	group.retryAt = now.Add(queue.TimeoutFactor.Scale(minRetryDelay) + transferTime)
	recipients := keys
	if group.sendCount == 0 {
		recipients = queue.selectFirstRecipients(group)
	}
	group.sendCount++
	for index, key := range keys {
		if !group.hasReplied[index] && slices.Contains(recipients, key) {
			queue.Host.Send(key, group.message)
		}
	}
}

// selectFirstRecipients prefers the last signers, so that silent validators delay only one certificate. Without any, it
// starts at the sender's hospital, so that the relays spread the verification evenly.
func (queue *queue) selectFirstRecipients(group *group) []identity.PublicKey {
	if queue.lastSigners != nil {
		return queue.lastSigners
	}
	members := queue.state.Membership
	hospital := members.Workstations[group.submissions[0].Workstation].Hospital
	keys := group.committee.Keys
	start := max(0, membership.FindHospital(members.Hospitals, hospital))
	return slices.Concat(keys[start:], keys[:start])[:group.committee.GetThreshold()]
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
	queue.lastSigners = nil
	for _, index := range slices.Sorted(maps.Keys(group.signatures))[:group.committee.GetThreshold()] {
		attestation := identity.Attestation{Signer: identity.ValidatorIndex(index), Signature: group.signatures[index]}
		certificate.Attestations = append(certificate.Attestations, attestation)
		queue.lastSigners = append(queue.lastSigners, group.committee.Keys[index])
	}
	body := wire.Encode(certificate)
	group.isSubmitted = true
	queue.used.payloadCount++
	queue.used.bodyBytes += len(body)
	queue.SubmitPayload(protocol.PayloadAnswers, body)
}

// Package relay takes workstations' answers and refutations to the ledger.
//
// A relay verifies them, delivers them to the validators, and orders their summary with the signatures of f+1. Nothing
// trusts it, and it holds no key, vote or share. It outlives rounds, so the end of one costs no answer.
package relay

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/wire"
)

// Config holds the dependencies of a Relay.
type Config struct {
	Host host.Host
	// GetState returns the current round.
	GetState func() *round.State
	// SubmitPayload orders a payload in the current round.
	SubmitPayload func(kind protocol.PayloadKind, body []byte) wire.Digest
	// RequestUpdate asks the owner to call Update after delay.
	RequestUpdate func(delay time.Duration)
	TimeoutFactor host.TimeoutFactor
}

// Relay has one queue for its own hospital and one for guests, so that guests cannot use up its hospital's quota.
type Relay struct{ own, guests *queue }

// New returns an empty relay.
func New(config Config) *Relay {
	return &Relay{
		own:    &queue{Config: config, quota: usage{mempool.QuotaPayloadCount / 6, mempool.QuotaBodyBytes / 4}},
		guests: &queue{Config: config, quota: usage{mempool.QuotaPayloadCount / 12, mempool.QuotaBodyBytes / 12}},
	}
}

// NewForStandby returns an empty relay that takes no guests, and leaves half of a standby's quota to its gateway.
func NewForStandby(config Config) *Relay {
	quota := usage{mempool.StandbyQuotaPayloadCount / 4, mempool.StandbyQuotaBodyBytes / 2}
	return &Relay{own: &queue{Config: config, quota: quota}, guests: &queue{Config: config}}
}

// Submission is a pending protocol.SubmitAnswer or protocol.SubmitRefutations.
type Submission struct {
	// Workstation is the authenticated sender of Request.
	Workstation uint32
	Request     *protocol.Request
	IsGuest     bool
	// Reply is called only to refuse the request. The owner sees a success on the ledger.
	Reply func(*protocol.Response)
}

// IsNeeded reports whether the ledger still waits for what submission holds.
func (submission *Submission) IsNeeded(state *round.State) bool {
	demand := state.Investigations.GetDemand(submission.Request.Round, submission.Workstation)
	if submission.isAnswer() {
		return demand.NeedsAnswer
	}
	return demand.NeedsRefutation
}

func (submission *Submission) isAnswer() bool {
	return submission.Request.Operation == protocol.SubmitAnswer
}

// AddSubmission queues submission, which IsNeeded. It stays queued if its workstation disconnects.
func (relay *Relay) AddSubmission(submission *Submission) {
	request := submission.Request
	_, _, item := relay.own.GetState().Investigations.FindItem(request.Round, submission.Workstation)
	switch expectedBytes := answer.RefutationLength * len(item.Disputes); {
	case submission.isAnswer() && (request.Answer == nil || request.Answer.Workstation != submission.Workstation):
		submission.Reply(protocol.Refuse(protocol.RefusalInvalid,
			"the request has no answer of workstation %d", submission.Workstation))
	case len(request.Refutations) != expectedBytes:
		submission.Reply(protocol.Refuse(protocol.RefusalInvalid,
			"the refutations have %d bytes, expected %d", len(request.Refutations), expectedBytes))
	case submission.IsGuest:
		relay.guests.addSubmission(submission)
	default:
		relay.own.addSubmission(submission)
	}
}

// HandleAttestation takes the reply of the validator with key to a delivery.
func (relay *Relay) HandleAttestation(key identity.PublicKey, attestation *protocol.AnswerAttestation) {
	relay.own.handleAttestation(key, attestation)
	relay.guests.handleAttestation(key, attestation)
}

// Update starts whatever the ledger's state and the finished work now allow.
func (relay *Relay) Update() {
	relay.own.update()
	relay.guests.update()
}

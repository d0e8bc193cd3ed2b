package ledger

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// accuser puts evidence of equivocation on the ledger, once per offender and round. Validators take turns, half a
// timeout apart, and stay silent while another's accusation is pending.
type accuser struct {
	cases []accusation // by offender
}

type accusation struct {
	// evidence is nil unless an accusation is still to be finalized.
	evidence *safety.Evidence
	dueAt    time.Time
	// nextRound and nextView follow those of the last finalized accusation.
	nextRound, nextView uint64
}

func (accuser *accuser) hasOpenCase() bool {
	return slices.ContainsFunc(accuser.cases, func(accused accusation) bool { return accused.evidence != nil })
}

func (instance *instance) recordEvidence(evidence safety.Evidence) {
	offender, view := int(evidence.First.Signer), evidence.First.Header.View
	accused := &instance.accuser.cases[offender]
	if offender == instance.self || accused.evidence != nil || instance.round < accused.nextRound ||
		view < accused.nextView {
		return
	}
	instance.logger.Warn("equivocation detected", "offender", offender, "view", view)
	accused.evidence, accused.dueAt = &evidence, instance.getAccusationTime(offender)
}

// getAccusationTime returns this validator's turn. Turns start after the offender and leave out dead validators.
func (instance *instance) getAccusationTime(offender int) time.Time {
	turnCount, validatorCount := 0, len(instance.committee.Keys)
	for validator := (offender + 1) % validatorCount; validator !=
		instance.self; validator = (validator + 1) % validatorCount {
		if instance.isCandidate(validator) {
			turnCount++
		}
	}
	return instance.host.Now().Add(time.Duration(turnCount) * instance.getBaseTimeout() / 2)
}

func (instance *instance) submitAccusations(now time.Time) {
	if !instance.accuser.hasOpenCase() {
		return
	}
	isPending := make(map[identity.ValidatorIndex]bool)
	for entry := range instance.pool.IteratePending() {
		if entry.Payload.Kind == protocol.PayloadEquivocation && (entry.IsSigned || entry.IsOwn) {
			if body, err := wire.Decode[protocol.Equivocation](entry.Payload.Body); err == nil {
				isPending[body.Offender] = true
			}
		}
	}
	for offender := range instance.accuser.cases {
		switch accused := &instance.accuser.cases[offender]; {
		case accused.evidence == nil:
		case isPending[identity.ValidatorIndex(offender)]:
			// The round may end before that accusation is finalized.
			accused.dueAt = instance.getAccusationTime(offender)
		case !now.Before(accused.dueAt):
			body := protocol.Equivocation{
				Offender: identity.ValidatorIndex(offender),
				View:     accused.evidence.First.Header.View,
				Evidence: wire.Encode(accused.evidence),
			}
			instance.submitPayload(protocol.PayloadEquivocation, wire.Encode(body))
			accused.dueAt = now.Add(maxRetryInterval)
		}
	}
}

// closeAccusation notes a finalized accusation, and replaces the leader if it has equivocated in this term.
func (instance *instance) closeAccusation(payload *protocol.Payload) {
	body, err := wire.Decode[protocol.Equivocation](payload.Body)
	if err != nil || int(body.Offender) >= len(instance.accuser.cases) {
		return
	}
	accused := &instance.accuser.cases[body.Offender]
	// An offender can sign votes of any view. An accusation of a future view must not cover the views before it.
	*accused = accusation{
		nextRound: payload.Round + 1, nextView: max(accused.nextView, min(body.View, instance.replica.GetView())+1),
	}
	if int(body.Offender) == instance.replica.GetLeader() && body.View >= instance.pacemaker.termFirstView {
		instance.suspectLeader("equivocation")
	}
}

func verifyAccusation(committee *identity.Committee, payload *protocol.Payload) error {
	body, err := wire.DecodeWithin[protocol.Equivocation](payload.Body, payload.Kind.GetBodyLimits())
	if err != nil {
		return err
	}
	evidence, err := wire.DecodeWithin[safety.Evidence](body.Evidence, payload.Kind.GetBodyLimits())
	if err != nil {
		return err
	}
	return evidence.Verify(committee, body.Offender, body.View)
}

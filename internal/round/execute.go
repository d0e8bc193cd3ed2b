package round

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

var errRecoveryOverdue = errors.New(
	"the recovery phase timed out, and a validator reported lost shards or shares or the hospitals approved a pause")

var errClosureLost = errors.New(auditlog.AbortReasonClosureLost)

// ExecuteBlock applies block and returns the entries that it appends to the log. If the block ends the round,
// next is the state from which Open starts the following one, and state no longer changes.
func (state *State) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	state.Height = block.Height
	state.OrderedBytes += int64(block.SizeBytes)
	if state.IsMigrating() {
		return state.migrateBlock(block)
	}
	for _, payload := range block.Payloads {
		if state.acceptsPayload(payload) {
			state.executePayload(payload)
		}
	}
	if state.Result != nil {
		next = state.buildNextSnapshot(block, state.Snapshot.Version)
	}
	entries, state.newEntries = state.newEntries, nil
	return entries, next
}

func (state *State) acceptsPayload(payload *protocol.Payload) bool {
	return payload.Epoch == state.Domain.Epoch && payload.Round == state.Domain.Round && state.Result == nil
}

func (state *State) executePayload(payload *protocol.Payload) {
	isInvestigating := state.Investigation.IsOpen()
	switch phase := state.Phase; {
	case state.Snapshot.IsHalted:
		state.executeHaltedPayload(payload)
	case payload.Kind == protocol.PayloadCheckIns && phase == protocol.PhaseCheckIn:
		state.admitCheckIns(decodeValidated[protocol.CheckInCertificate](payload))
		state.sealCompleteRoster()
	case payload.Kind == protocol.PayloadEarlyNotice && phase == protocol.PhaseCheckIn && !isInvestigating:
		state.recordNotice(payload)
		state.sealCompleteRoster()
	case payload.Kind == protocol.PayloadLayerShares && isInvestigating:
		state.Investigation.RecordShares(payload.Author, decodeValidated[protocol.Recovery](payload))
	case payload.Kind == protocol.PayloadFindings && isInvestigating:
		state.Investigation.RecordFindings(payload.Author, decodeValidated[protocol.Findings](payload))
	case payload.Kind == protocol.PayloadRosterNotice && phase == protocol.PhaseCheckIn && !isInvestigating:
		if state.countNotice(payload) {
			state.sealRoster()
		}
	case payload.Kind == protocol.PayloadIdleNotice && !isInvestigating && state.CanEndForChange():
		if state.countNotice(payload) {
			state.abortForChange()
		}
	case payload.Kind == protocol.PayloadBatch && phase == protocol.PhaseSubmit:
		state.creditBatch(decodeValidated[protocol.BatchCertificate](payload))
	case payload.Kind == protocol.PayloadDropoutNotice && phase == protocol.PhaseSubmit:
		if state.countNotice(payload) {
			state.closeUploads()
		}
	case payload.Kind == protocol.PayloadFailureNotice && phase == protocol.PhaseSubmit:
		// A second closure could call for the other secret of a workstation, from validators that missed the first.
		state.recordNotice(payload)
		if len(state.noticeTimes[payload.Kind]) >= state.Committee.GetThreshold() {
			state.abortRound(errClosureLost)
		}
	case payload.Kind == protocol.PayloadRecovery && phase == protocol.PhaseRecovery:
		state.recordRecovery(payload.Author, decodeValidated[protocol.Recovery](payload))
	case payload.Kind == protocol.PayloadResult && phase == protocol.PhaseRecovery:
		state.countResultVote(payload.Author, *decodeValidated[protocol.Result](payload))
	case payload.Kind == protocol.PayloadFailureNotice && phase == protocol.PhaseRecovery:
		if state.countNotice(payload) {
			state.failRound(errRecoveryOverdue)
		}
	case payload.Kind == protocol.PayloadGovernance:
		state.Governance.ChargePayload(payload.Author.GetGateway().GetHospital(), len(payload.Body))
		state.executeGovernance(payload)
	case payload.Kind == protocol.PayloadEquivocation:
		state.recordEquivocation(decodeValidated[protocol.Equivocation](payload))
	}
}

// decodeValidated returns the body of a payload that has passed ValidatePayload.
func decodeValidated[T any](payload *protocol.Payload) *T {
	body, err := wire.Decode[T](payload.Body)
	if err != nil {
		panic(fmt.Sprintf("finalized payload of kind %d by validator %d: %v", payload.Kind, payload.Author, err))
	}
	return body
}

// sealCompleteRoster saves the commit of the roster notices, which would protect nobody from a censor.
func (state *State) sealCompleteRoster() {
	if state.IsPhaseComplete() && state.agreeOnTime(protocol.PayloadEarlyNotice) {
		state.sealRoster()
	}
}

// countNotice reports whether payload completes a quorum of notices.
func (state *State) countNotice(payload *protocol.Payload) bool {
	state.recordNotice(payload)
	return state.agreeOnTime(payload.Kind)
}

func (state *State) recordNotice(payload *protocol.Payload) {
	if state.noticeTimes[payload.Kind] == nil {
		state.noticeTimes[payload.Kind] = map[identity.ValidatorIndex]int64{}
	}
	timesByAuthor := state.noticeTimes[payload.Kind]
	if _, isCounted := timesByAuthor[payload.Author]; !isCounted {
		notice := decodeValidated[protocol.Notice](payload)
		timesByAuthor[payload.Author] = notice.UnixMillis
		state.recordAwaitedStudies(payload.Author, notice.AwaitedStudies)
	}
}

// agreeOnTime reports whether a quorum of notices of kind is recorded. Their median, which f false clocks cannot move
// outside the honest range, then becomes the agreed time.
func (state *State) agreeOnTime(kind protocol.PayloadKind) bool {
	timesByAuthor := state.noticeTimes[kind]
	if len(timesByAuthor) < state.Committee.GetQuorum() {
		return false
	}
	times := slices.Sorted(maps.Values(timesByAuthor))
	// Correct clocks never move the time back, so statements become final. A larger step back corrects a wrong time.
	median := times[len(times)/2]
	if median > state.UnixMillis || median < state.UnixMillis-auditlog.MaxClockSkew.Milliseconds() {
		state.UnixMillis = median
	}
	return true
}

// CountFailureNotices returns the number of validators whose failure notice is ordered in the current phase.
func (state *State) CountFailureNotices() int {
	return len(state.noticeTimes[protocol.PayloadFailureNotice])
}

// HasNoticeOf reports whether a notice of author with kind is ordered in the current phase.
func (state *State) HasNoticeOf(author identity.ValidatorIndex, kind protocol.PayloadKind) bool {
	_, isOrdered := state.noticeTimes[kind][author]
	return isOrdered
}

// recordEquivocation logs at most one proof for each offender and round, which bounds the log.
func (state *State) recordEquivocation(equivocation *protocol.Equivocation) {
	if state.equivocators[equivocation.Offender] {
		return
	}
	state.equivocators[equivocation.Offender] = true
	state.appendEntry(auditlog.Equivocation{
		Header:   state.newHeader(auditlog.TypeEquivocation),
		Hospital: state.Membership.Hospitals[equivocation.Offender].Name,
		Epoch:    state.Domain.Epoch,
		View:     equivocation.View,
		Evidence: equivocation.Evidence,
	})
}

func (state *State) buildNextSnapshot(block *protocol.FinalizedBlock, version int) *Snapshot {
	next := &Snapshot{
		Version:    version,
		Domain:     state.Committee.GetDomain(state.Domain.Round + 1),
		Height:     block.Height,
		Anchor:     block.Anchor,
		Certifier:  *state.Committee,
		UnixMillis: state.UnixMillis,

		WorkstationRhos:     state.chargeWorkstations(state.Snapshot.WorkstationRhos),
		PatientRhos:         state.chargePatients(),
		FirstProtocol4Round: state.Snapshot.GetFirstProtocol4Round(),
	}
	next.Investigation = state.nextSubject
	transition := state.applyGovernance(next)
	state.carryStudies(next, transition)
	next.selectOpenStudy(state.Study.GetID())
	next.EpochStartRoot = state.Snapshot.EpochStartRoot
	if transition.StartsEpoch {
		state.startEpoch(next, transition.Departed)
		if !next.IsBeforeProtocol6() {
			next.EpochStartRoot = state.Frontier.GetRoot()
		}
	}
	next.Frontier = state.Frontier.Clone()
	return next
}

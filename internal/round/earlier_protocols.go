package round

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// legacyMaxBatchBudget is layerproof.MaxBatchBudget in protocols 3 and 4.
const legacyMaxBatchBudget = 7_908_855

// IsProtocol3 selects the earlier form of each rule that protocol 4 has changed.
func (snapshot *Snapshot) IsProtocol3() bool { return snapshot.Version == 3 }

// IsBeforeProtocol5 selects the earlier form of each rule that protocol 5 has changed.
func (snapshot *Snapshot) IsBeforeProtocol5() bool { return snapshot.Version < 5 }

// IsBeforeProtocol6 selects the earlier form of each rule that protocol 6 has changed.
func (snapshot *Snapshot) IsBeforeProtocol6() bool { return snapshot.Version < 6 }

// newDirectory returns that of members with the survivor minimum of the snapshot's protocol.
func (snapshot *Snapshot) newDirectory(members *membership.Membership) *membership.Directory {
	if snapshot.IsBeforeProtocol6() {
		return membership.NewDirectory(members).WithCountedRefusals()
	}
	return membership.NewDirectory(members)
}

// getMaxUnloggedBytes has no limit in the protocols that logged no snapshot's size.
func (snapshot *Snapshot) getMaxUnloggedBytes() int {
	if snapshot.IsBeforeProtocol5() {
		return math.MaxInt
	}
	return MaxUnloggedSnapshotBytes
}

// GetMaxEarlierSnapshotBytes returns the size that protocols 1 to 4 accepted without a log entry, and otherwise 0.
// An investigation has two polynomials and a few digests for each workstation.
func (context *Context) GetMaxEarlierSnapshotBytes() int {
	if !context.Snapshot.IsBeforeProtocol5() {
		return 0
	}
	memberBytes := 2*escrow.PointLength*context.Scheme.Threshold + 512
	return MaxUnloggedSnapshotBytes + memberBytes*len(context.Membership.Workstations)
}

// earlierRound executes a round that protocol 3, 4 or 5 opened, up to the first block with a later version's payload.
// It runs the current rules, and filters their input and output wherever that gives the earlier result.
type earlierRound struct {
	state *State
	// noticeLevels holds those of each author's first dropout notice.
	noticeLevels map[identity.ValidatorIndex]model.NormLevels
}

func newEarlierRound(snapshot *Snapshot) earlierRound {
	state, _ := newState(snapshot)
	if snapshot.IsProtocol3() {
		state.Governance.UseProtocol3Rules()
	}
	return earlierRound{state, map[identity.ValidatorIndex]model.NormLevels{}}
}

func (round earlierRound) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, next *Snapshot) {
	state := round.state
	state.newEntries = nil
	// Each version votes only for its own payload kinds and any two quorums share an honest validator, so all blocks
	// that one version certified precede the first payload of a later one.
	if version := protocol.FindLatestVersion(block.Payloads); version > state.Snapshot.Version {
		next = round.upgradeProtocol(block, version)
		return state.newEntries, next
	}
	for _, payload := range block.Payloads {
		if payload.Kind.GetVersion() == state.Snapshot.Version && state.acceptsPayload(payload) {
			current := *payload
			current.Kind = payload.Kind.GetCurrentKind()
			round.executePayload(&current)
		}
	}
	if state.Result != nil {
		next = round.buildNextSnapshot(block, state.Snapshot.Version)
	}
	return state.newEntries, next
}

func (round earlierRound) executePayload(payload *protocol.Payload) {
	state := round.state
	isProtocol3 := state.Snapshot.IsProtocol3()
	isSubmitting := state.Phase == protocol.PhaseSubmit
	switch kind := payload.Kind; {
	case !state.Snapshot.IsBeforeProtocol5():
		state.executePayload(payload)
	case kind == protocol.PayloadFailureNotice && isSubmitting && isProtocol3:
	case kind == protocol.PayloadBatch && isSubmitting && round.exceedsRemoteChains(payload):
	case kind == protocol.PayloadGovernance && isProtocol3:
		state.executeGovernance(payload) // Members had no quota to charge.
	case kind == protocol.PayloadDropoutNotice && isSubmitting:
		if !state.HasNoticeOf(payload.Author, kind) {
			round.noticeLevels[payload.Author] = decodeValidated[protocol.Notice](payload).NormLevels
		}
		// No earlier batch has levels, so the current rule repeats no round.
		state.executePayload(payload)
		if state.Phase == protocol.PhaseRecovery {
			state.nextEncoding.Levels = state.Study.Manifest.MergeSharedLevels().BuildNormLevels(round.adaptLevel)
		}
	default:
		state.executePayload(payload)
	}
}

// exceedsRemoteChains reports whether the batch in payload would start one remote chain too many. A gateway had one for
// each remote hospital, and at most two, or one beside a standby. The result never returns to false.
func (round earlierRound) exceedsRemoteChains(payload *protocol.Payload) bool {
	commitment := &decodeValidated[protocol.BatchCertificate](payload).Manifest.Commitment
	ownHospital := commitment.Gateway.GetHospital()
	if commitment.HasParent() || commitment.Hospital == ownHospital {
		return false
	}
	freeCount := 2
	if round.state.Membership.Hospitals[ownHospital].Standby.IsEnrolled() {
		freeCount--
	}
	for _, head := range round.state.Heads {
		if other := head.GetCommitment(); other.Gateway == commitment.Gateway && other.Hospital != ownHospital {
			freeCount--
		}
	}
	return freeCount <= 0
}

// adaptLevel returns the next level of a tensor, which stayed anywhere between the (f+1)th smallest and largest report.
func (round earlierRound) adaptLevel(tensorIndex int) model.NormLevel {
	current := round.state.StudyState.NormLevels.GetLevel(tensorIndex)
	threshold := round.state.Membership.GetCollusionLimit() + 1
	var levels []model.NormLevel
	for _, reported := range round.noticeLevels {
		if level := reported.GetLevel(tensorIndex); level != 0 {
			levels = append(levels, level)
		}
	}
	if len(levels) < threshold {
		return current
	}
	slices.Sort(levels)
	low, high := levels[threshold-1], levels[len(levels)-threshold]
	target := cmp.Or(current, model.UnitNormLevel)
	if high <= target {
		target = min(low, target)
	} else if low >= target {
		target = high
	}
	return levelRule{threshold: 1, maxIncrease: 1, maxDecrease: 1}.adaptLevel(current, []model.NormLevel{target})
}

// buildNextSnapshot clears the fields that the round's protocol did not have.
func (round earlierRound) buildNextSnapshot(block *protocol.FinalizedBlock, version int) *Snapshot {
	state := round.state
	if !state.Snapshot.IsBeforeProtocol5() {
		return state.buildNextSnapshot(block, version)
	}
	subject := state.nextSubject
	if state.Snapshot.IsProtocol3() {
		state.nextSubject = nil // An investigation deferred no departure.
	}
	next := state.buildNextSnapshot(block, version)
	next.Investigation = subject
	next.Steps = nil
	next.ReleaseCount = 0
	next.NoiselessReleaseCount = 0
	if state.Snapshot.IsProtocol3() {
		next.FirstProtocol4Round = 0
		for index := range next.Models {
			next.Models[index].EndRound = 0
		}
	}
	return next
}

// upgradeProtocol returns the snapshot from which the rules of version start. Validators delete all shares of an
// earlier one, so an open investigation fails, and so does a round of protocol 3 or 4 with check-ins. Any other round
// of those opens again under its number, unless a change or a suspension waits for its end.
func (round earlierRound) upgradeProtocol(block *protocol.FinalizedBlock, version int) (next *Snapshot) {
	state := round.state
	if state.Investigation.IsOpen() {
		state.Investigation.RecordFailure()
	}
	state.appendEntry(auditlog.Upgrade{Header: state.newHeader(auditlog.TypeUpgrade), Protocol: version})
	interruption := fmt.Errorf("the validators were upgraded from protocol version %d during the round",
		state.Snapshot.Version)
	switch {
	case !state.Snapshot.IsBeforeProtocol5():
		return round.endForUpgrade(block, version, interruption)
	case len(state.CheckIns) > 0:
		state.failRound(interruption)
	case state.Governance.IsChangeWaiting() || len(state.ListGuiltyHospitals()) > 0:
		state.abortRound(ErrEndedForChange)
	}
	if state.Result != nil {
		next = round.buildNextSnapshot(block, version)
	} else {
		next = round.buildReopenedSnapshot(block)
		next.Version = version
	}
	// No hospital is at fault for the failure of this round, but an earlier failure still needs its investigation.
	next.IsAfterFailure = state.isAfterFailure()
	return next
}

// endForUpgrade ends a round of protocol 5, and with it a halt. Before the roster its task stays valid. It counts as a
// release, toward the study's budget and round limit, only if its uploads have closed.
func (round earlierRound) endForUpgrade(block *protocol.FinalizedBlock, version int, interruption error) *Snapshot {
	state := round.state
	switch {
	case state.Roster == nil:
		state.abortRound(errEndedForUpgrade)
	case state.Phase == protocol.PhaseSubmit:
		state.abortRound(interruption)
	default:
		state.failRound(interruption)
	}
	state.isEndedByUpgrade = true
	state.Governance.RecordUpgrade()
	next := state.buildNextSnapshot(block, version)
	// No hospital is at fault for the failure of this round, but an earlier failure still needs its investigation.
	if id := state.Study.GetID(); id == 0 {
		next.IsAfterFailure = state.isAfterFailure()
	} else if next.Membership.GetStudy(id) != nil {
		study := *next.StudyStates[id-1].Get()
		study.IsAfterFailure = state.isAfterFailure()
		next.StudyStates[id-1] = wire.NewImmutable(study)
	}
	return next
}

// buildReopenedSnapshot keeps the departed validators, whose signatures the proof of the epoch may still need.
func (round earlierRound) buildReopenedSnapshot(block *protocol.FinalizedBlock) *Snapshot {
	state := round.state
	next := *state.Snapshot
	next.Height = block.Height
	next.Anchor = block.Anchor
	next.Frontier = state.Frontier.Clone()
	next.Certifier = *state.Committee
	next.Governance = state.Governance.GetState()
	next.Investigation = nil
	return &next
}

// Package round is the ledger's state machine: it turns finalized blocks into rounds and audit log entries.
//
// It is deterministic and has no I/O or clock. ValidatePayload does all the cryptography before a payload is
// ordered, so execution is cheap enough for the event loop.
package round

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/round/migration"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Context is the immutable part of a round. Workers may read it outside the event loop.
type Context struct {
	Snapshot        *Snapshot
	EncodedSnapshot *EncodedSnapshot
	Domain          wire.Domain
	Committee       *identity.Committee
	// Membership embeds Study, which the round trains. That of Snapshot embeds study 0.
	Membership   *membership.Membership
	Study        *membership.Study
	StudyState   *StudyState
	Directory    *membership.Directory
	Layout       dispersal.Layout
	Scheme       escrow.Scheme
	OpeningBytes []byte
	// PublicOpeningBytes encodes the opening with IsPublic. It is OpeningBytes in a round of study 0.
	PublicOpeningBytes []byte
	// MaxArtifactBytes bounds the size of each of ListArtifacts.
	MaxArtifactBytes int
	// Models is the result of Snapshot.ListStudyModels for Study.
	Models []protocol.RetainedModel
	// JoinDeadline is the time from which the end of the round ends a query's wait for its participants, or zero.
	JoinDeadline time.Time
}

// State is one round in progress. Only ExecuteBlock changes it.
type State struct {
	*Context
	Height   uint64
	Frontier auditlog.Frontier
	Phase    protocol.Phase
	// UnixMillis is the latest agreed time.
	UnixMillis int64
	// CheckIns holds the admitted check-ins by workstation ID.
	CheckIns map[uint32]*protocol.CheckIn
	// budgetReports holds the valid reports of the admitted check-ins by workstation ID.
	budgetReports map[uint32]*protocol.BudgetReport
	// Roster is nil during PhaseCheckIn.
	Roster *Roster
	// Batches lists the accepted batches in ledger order.
	Batches []*Batch
	// Heads lists the last batch of each chain. The masked sum of the round is their sum.
	Heads []*Batch
	// RecoveryMessages holds each validator's ordered shares by index, or nil.
	RecoveryMessages [][]byte
	// Result and its log index are set once the round has ended.
	Result       *auditlog.RoundResult
	ResultIndex  int64
	OrderedBytes int64
	Governance   *governance.Executor
	// Investigation is that of the previous round, or nil. The check-in phase cannot end while it is open.
	Investigation *investigation.Investigation

	// creditIndexes holds the log index of each credited workstation's entry.
	creditIndexes       map[uint32]int64
	creditedSampleCount uint64
	headsByChain        map[chainID]*Batch
	// earlyBatches holds the batches that were ordered before their parent, by its digest.
	earlyBatches map[wire.Digest][]*Batch
	// completedCounts counts, by hospital, the workstations that have finished the current phase.
	completedCounts []int
	verdicts        map[wire.Digest]Verdict
	noticeTimes     map[protocol.PayloadKind]map[identity.ValidatorIndex]int64
	resultVotes     map[identity.ValidatorIndex]protocol.Result
	equivocators    map[identity.ValidatorIndex]bool
	events          eventLog
	newEntries      [][]byte
	// nextEncoding is set at the close of the uploads.
	nextEncoding AdaptiveEncoding
	// hasTooLittleNoise is set if the close of the uploads has failed the coverage rule.
	hasTooLittleNoise bool
	// leftHospitals lists those that have left the study during the check-in phase.
	leftHospitals []string
	// awaiting holds, for each study, the validators whose notices have named it.
	awaiting map[membership.StudyID][]identity.ValidatorIndex
	// nextSubject is set by the result of an investigated round.
	nextSubject *investigation.Subject
	// evaluation is StudyState.Evaluation with the round's own result.
	evaluation protocol.EvaluationSummary
	// reportHistory is StudyState.ReportHistory with the round's own result.
	reportHistory ReportHistory
	// isEndedByUpgrade is set if the next round is the first of protocol 6.
	isEndedByUpgrade bool
	// migrated is nil unless an earlier protocol version opened the round.
	migrated legacyRound
}

// Verdict is what the ledger has decided about a batch or a check-in group.
type Verdict uint8

// Verdicts.
const (
	VerdictPending Verdict = iota
	VerdictAccepted
	VerdictRejected
)

// Open starts the round that follows snapshot, and returns its round_open entry.
func Open(snapshot *Snapshot) (state *State, entry []byte) {
	state, entry = newState(snapshot)
	if snapshot.Version > migration.LastVersion && snapshot.IsBeforeProtocol6() {
		state.migrated = newEarlierRound(snapshot)
		state.Investigation = nil
	}
	return state, entry
}

func newState(snapshot *Snapshot) (state *State, entry []byte) {
	view, _ := snapshot.GetStudy(snapshot.OpenStudy)
	if snapshot.IsHalted {
		// The round's study is paused only in this copy, so that its task and a pause by a vote outlast the halt.
		view.Membership = new(*view.Membership)
		view.Membership.IsPaused = true
	}
	members := view.Membership
	opening := view.newOpening(snapshot.Domain)
	opening.IsHalted = snapshot.IsHalted
	opening.Hospitals = members.Hospitals
	if !snapshot.IsProtocol3() {
		opening.EnrollmentDigests = membership.ComputeEnrollmentDigests(members.Hospitals, members.Workstations)
	}
	state = &State{
		Context: &Context{
			Snapshot:         snapshot,
			EncodedSnapshot:  encodeSnapshot(snapshot),
			Domain:           snapshot.Domain,
			Committee:        opening.GetCommittee(),
			Membership:       members,
			Study:            &members.Study,
			StudyState:       view.StudyState,
			Directory:        snapshot.newDirectory(members),
			Layout:           opening.GetLayout(),
			Scheme:           opening.GetScheme(),
			OpeningBytes:     wire.Encode(opening),
			MaxArtifactBytes: max(getMaxArtifactBytes(members), snapshot.getMaxRetainedBytes()),
			Models:           snapshot.ListStudyModels(snapshot.OpenStudy),
			JoinDeadline:     snapshot.findJoinDeadline(),
		},
		Height:           snapshot.Height,
		Frontier:         snapshot.Frontier.Clone(),
		UnixMillis:       snapshot.UnixMillis,
		CheckIns:         map[uint32]*protocol.CheckIn{},
		budgetReports:    map[uint32]*protocol.BudgetReport{},
		RecoveryMessages: make([][]byte, members.CountValidators()),
		Governance:       governance.NewExecutor(snapshot.Domain.Round, snapshot.Governance, &snapshot.Membership),
		evaluation:       view.Evaluation,
		reportHistory:    view.ReportHistory,
		creditIndexes:    map[uint32]int64{},
		headsByChain:     map[chainID]*Batch{},
		earlyBatches:     map[wire.Digest][]*Batch{},
		verdicts:         map[wire.Digest]Verdict{},
		resultVotes:      map[identity.ValidatorIndex]protocol.Result{},
		awaiting:         map[membership.StudyID][]identity.ValidatorIndex{},
		equivocators:     map[identity.ValidatorIndex]bool{},
	}
	state.MaxArtifactBytes = max(state.MaxArtifactBytes, state.getAggregateBytes())
	if snapshot.EpochStartRoot != (wire.Digest{}) {
		state.Committee.BindKeys(snapshot.EpochStartRoot)
	}
	if snapshot.IsBeforeProtocol6() {
		// Its updates had neither tallies nor requested digits.
		state.Layout = dispersal.NewLayout(members.Settings.GetVectorLength(&members.Manifest), state.Layout.ShardCount)
		state.Governance.UseProtocol5Rules()
	}
	state.Governance.SetStudyContext(governance.StudyContext{
		Ledger: snapshot.Domain.Ledger, OpenStudy: snapshot.OpenStudy, IdleRoundCount: view.Schedule.IdleRoundCount,
		RetainedModelCount: snapshot.countRetainedModels(),
		ListModels: func(id membership.StudyID) []governance.ModelReference {
			return listModelReferences(snapshot.ListStudyModels(id))
		},
	})
	if snapshot.IsHalted {
		state.Governance.RecordHalt()
	}
	if snapshot.Investigation != nil {
		state.Investigation = investigation.New(snapshot.Investigation, members, state.Committee, state.appendEntry)
	}
	state.enterPhase(protocol.PhaseCheckIn)
	state.events = newEventLog(state.Context)
	if migration.IsLegacyVersion(snapshot.Version) {
		return state, state.openLegacyRound()
	}
	body := auditlog.RoundOpen{
		Header:         state.newHeader(auditlog.TypeRoundOpen),
		Epoch:          snapshot.Domain.Epoch,
		OpeningDigest:  wire.HashBytes(state.OpeningBytes),
		SnapshotDigest: state.EncodedSnapshot.ComputeDigest(),
		ModelDigest:    view.Model,
		MaskLayerCount: state.Scheme.MaskLayerCount,
		RoundStudy:     state.getRoundStudy(),
		Task:           opening.Task,
		TermsDigest:    members.TermsDigest,
	}
	if sizeBytes := state.EncodedSnapshot.GetSizeBytes(); sizeBytes > snapshot.getMaxUnloggedBytes() {
		body.SnapshotSizeBytes = sizeBytes
	}
	state.PublicOpeningBytes = state.OpeningBytes
	if snapshot.OpenStudy != 0 {
		body.Configuration = opening.Configuration
		state.PublicOpeningBytes = snapshot.encodePublicOpening(&opening)
		body.PublicDigest = wire.HashBytes(state.PublicOpeningBytes)
	}
	if updateBits, _ := state.Study.DescribePacking(); updateBits == membership.PackedUpdateBits {
		body.UpdateBits = updateBits
	}
	body.Budget = state.GetBudget()
	if body.Budget != nil {
		body.Delta = auditlog.FormatDecimal(members.Settings.GetDelta())
		body.NoiselessReleaseCount = view.NoiselessReleaseCount
	}
	entry = auditlog.FormatEntry(body)
	state.Frontier.Append(entry)
	return state, entry
}

func (snapshot *Snapshot) encodePublicOpening(opening *protocol.Opening) []byte {
	view, _ := snapshot.GetStudy(0)
	public := view.newOpening(opening.Domain)
	public.Hospitals = opening.Hospitals
	public.EnrollmentDigests = opening.EnrollmentDigests
	public.IsHalted = opening.IsHalted
	public.IsPublic = true
	return wire.Encode(public)
}

func (context *Context) getRoundStudy() auditlog.RoundStudy {
	return auditlog.RoundStudy{Study: context.Study.GetID(), PreviousRound: context.StudyState.Schedule.PreviousRound}
}

// GetOpeningIndex returns the log index of the round_open entry.
func (context *Context) GetOpeningIndex() int64 { return context.Snapshot.Frontier.Size }

// GetVerdict returns the decision on the batch or check-in group with digest subject.
func (state *State) GetVerdict(subject wire.Digest) Verdict { return state.verdicts[subject] }

// FindCredit returns the log index of the contribution of workstation.
func (state *State) FindCredit(workstation uint32) (index int64, isCredited bool) {
	index, isCredited = state.creditIndexes[workstation]
	return index, isCredited
}

// HasCompleted reports whether workstation is admitted, for PhaseCheckIn, or credited, for a later phase.
func (state *State) HasCompleted(phase protocol.Phase, workstation uint32) bool {
	if phase == protocol.PhaseCheckIn {
		return state.CheckIns[workstation] != nil
	}
	_, isCredited := state.FindCredit(workstation)
	return isCredited
}

// CountCredits returns the number of credited workstations.
func (state *State) CountCredits() int { return len(state.creditIndexes) }

// CountExpected returns how many workstations of hospital may check in or, after the roster, be credited.
func (state *State) CountExpected(hospital identity.HospitalIndex) int {
	if state.isExcluded(state.Membership.Hospitals[hospital].Name) {
		return state.completedCounts[hospital] // The roster does not wait for check-ins that it will leave out.
	}
	if state.Roster == nil {
		return state.Directory.GetEligibleCounts()[hospital]
	}
	return state.Roster.hospitalCounts[hospital]
}

// CountMissing returns how many of the expected workstations of hospital have not finished the current phase.
func (state *State) CountMissing(hospital identity.HospitalIndex) int {
	return state.CountExpected(hospital) - state.completedCounts[hospital]
}

// IsPhaseComplete reports whether the current phase has heard from every workstation, and from at least one.
func (state *State) IsPhaseComplete() bool {
	for hospital := range state.completedCounts {
		if state.CountMissing(identity.HospitalIndex(hospital)) > 0 {
			return false
		}
	}
	return len(state.CheckIns) > 0
}

// HasResultVote reports whether the result vote of validator is ordered.
func (state *State) HasResultVote(validator identity.ValidatorIndex) bool {
	_, hasVoted := state.resultVotes[validator]
	return hasVoted
}

// CountRecoveryMessages returns the number of ordered recovery messages.
func (state *State) CountRecoveryMessages() int {
	count := 0
	for _, message := range state.RecoveryMessages {
		if message != nil {
			count++
		}
	}
	return count
}

// GetTime returns the latest agreed time.
func (state *State) GetTime() time.Time { return time.UnixMilli(state.UnixMillis).UTC() }

func (state *State) enterPhase(phase protocol.Phase) {
	state.Phase = phase
	state.events.addPhase(phase)
	state.noticeTimes = map[protocol.PayloadKind]map[identity.ValidatorIndex]int64{}
	state.completedCounts = make([]int, len(state.Membership.Hospitals))
}

func (state *State) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: state.Domain.Round}
}

// appendEntry adds entry to the log and returns its index.
func (state *State) appendEntry(entry any) int64 {
	data := auditlog.FormatEntry(entry)
	state.newEntries = append(state.newEntries, data)
	state.Frontier.Append(data)
	return state.Frontier.Size - 1
}

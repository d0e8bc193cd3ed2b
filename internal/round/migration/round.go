package migration

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

var errRecoveryOverdue = errors.New(
	"the recovery phase timed out, and a validator reported lost shards or shares or the hospitals approved a pause")

// Round is a round that a legacy version opened.
type Round struct {
	// OpeningBytes and OpeningEntry are the round's opening and its round_open entry.
	OpeningBytes, OpeningEntry []byte

	start      *snapshot
	members    *membership.Membership
	committee  *identity.Committee
	frontier   auditlog.Frontier
	newEntries [][]byte
	phase      protocol.Phase
	unixMillis int64

	checkIns map[uint32]checkIn
	// roster is empty until its entry is in the log.
	roster   roster
	credited map[uint32]bool
	// heads holds the digest of the last batch of each chain, and earlyBatches those that wait for a parent.
	heads        map[chainKey]wire.Digest
	earlyBatches map[wire.Digest][]*batchManifest
	notices      map[protocol.PayloadKind]map[int]notice
	resultVotes  map[int]resultVote
	equivocators map[identity.ValidatorIndex]bool
	result       *auditlog.RoundResult
	evaluation   protocol.EvaluationSummary

	investigations investigationState
	// convicted holds the hospitals that were found guilty in this round, and canceledRounds the investigations that
	// end with it.
	convicted      []string
	canceledRounds []uint64

	governance governance.State
	// nextMembers is members until a hospital changes its own records.
	nextMembers  *membership.Membership
	actionCounts []int
}

// OpenRound starts the round after a legacy snapshot that this validator stored or that a checkpoint certifies.
func OpenRound(snapshotBytes []byte) *Round {
	start := decodeCertified[snapshot](snapshotBytes)
	members := &start.Membership
	round := &Round{
		OpeningBytes:   start.encodeOpening(),
		start:          start,
		members:        members,
		committee:      membership.NewCommittee(start.Domain.Ledger, start.Domain.Epoch, members.Hospitals),
		frontier:       start.Frontier.Clone(),
		phase:          protocol.PhaseCheckIn,
		unixMillis:     start.UnixMillis,
		checkIns:       map[uint32]checkIn{},
		credited:       map[uint32]bool{},
		heads:          map[chainKey]wire.Digest{},
		earlyBatches:   map[wire.Digest][]*batchManifest{},
		notices:        map[protocol.PayloadKind]map[int]notice{},
		resultVotes:    map[int]resultVote{},
		equivocators:   map[identity.ValidatorIndex]bool{},
		evaluation:     start.Evaluation,
		investigations: start.Investigations,
		governance:     start.Governance,
		nextMembers:    members,
		actionCounts:   make([]int, len(members.Hospitals)),
	}
	round.OpeningEntry = auditlog.FormatEntry(auditlog.RoundOpen{
		Header:         round.newHeader(auditlog.TypeRoundOpen),
		Epoch:          start.Domain.Epoch,
		OpeningDigest:  wire.HashBytes(round.OpeningBytes),
		SnapshotDigest: wire.HashBytes(snapshotBytes),
		ModelDigest:    start.Model,
	})
	round.frontier.Append(round.OpeningEntry)
	return round
}

func (round *Round) isVersion1() bool { return round.start.Version == 1 }

// ExecuteBlock applies block and returns its entries. If the block ends the round or upgrades the ledger, nextSnapshot
// is the encoding of the snapshot that follows.
func (round *Round) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, nextSnapshot []byte) {
	round.newEntries = nil
	// Each version votes only for its own payload kinds and any two quorums share an honest validator, so all blocks
	// that one version certified precede the first payload of a later one.
	if version := protocol.FindLatestVersion(block.Payloads); version > round.start.Version {
		nextSnapshot = round.upgradeProtocol(block, version)
		return round.newEntries, nextSnapshot
	}
	for _, payload := range block.Payloads {
		domain := round.start.Domain
		if payload.Epoch == domain.Epoch && payload.Round == domain.Round && round.result == nil {
			round.executePayload(payload)
		}
	}
	if round.result != nil {
		nextSnapshot = wire.Encode(round.buildNextSnapshot(block))
	}
	return round.newEntries, nextSnapshot
}

func (round *Round) executePayload(payload *protocol.Payload) {
	kind := payload.Kind
	if !round.isVersion1() {
		kind -= version2KindOffset
	}
	switch phase := round.phase; {
	case kind == payloadCheckIns && phase == protocol.PhaseCheckIn:
		round.admitCheckIns(decodeCertified[checkInCertificate](payload.Body))
	case kind == payloadRosterNotice && phase == protocol.PhaseCheckIn:
		round.countNotice(kind, payload, round.sealRoster)
	case kind == payloadIdleNotice && len(round.checkIns) == 0:
		round.countNotice(kind, payload, func() { round.abortRound(errEndedForChange) })
	case kind == payloadBatch && phase == protocol.PhaseSubmit:
		round.decideBatch(&decodeCertified[batchCertificate](payload.Body).Manifest)
	case kind == payloadDropoutNotice && phase == protocol.PhaseSubmit:
		round.countNotice(kind, payload, round.closeUploads)
	case kind == payloadResult && phase == protocol.PhaseRecovery:
		round.countResultVote(int(payload.Author), decodeCertified[resultVote](payload.Body))
	case kind == payloadFailureNotice && phase == protocol.PhaseRecovery:
		round.countNotice(kind, payload, func() {
			round.investigations.IsAfterFailure = true
			round.endWithoutAggregate(auditlog.OutcomeFailed, errRecoveryOverdue)
		})
	case kind == payloadAnswers:
		round.recordSummary(&decodeCertified[answerCertificate](payload.Body).Summary)
	case kind == payloadAnswerNotice:
		round.countAnswerNotice(int(payload.Author), decodeCertified[answerNotice](payload.Body).Round)
	case kind == payloadEquivocation:
		round.recordEquivocation(decodeCertified[protocol.Equivocation](payload.Body))
	case kind == payloadGovernance:
		round.executeSubmission(int(payload.Author), decodeCertified[submission](payload.Body))
	}
}

// countNotice calls endPhase at the median time of the first quorum of notices of kind.
func (round *Round) countNotice(kind protocol.PayloadKind, payload *protocol.Payload, endPhase func()) {
	if round.notices[kind] == nil {
		round.notices[kind] = map[int]notice{}
	}
	if _, isCounted := round.notices[kind][int(payload.Author)]; !isCounted {
		round.notices[kind][int(payload.Author)] = *decodeCertified[notice](payload.Body)
	}
	var times []int64
	for counted := range maps.Values(round.notices[kind]) {
		times = append(times, counted.UnixMillis)
	}
	if len(times) >= round.committee.GetQuorum() {
		slices.Sort(times)
		round.unixMillis = max(round.unixMillis, times[len(times)/2])
		endPhase()
	}
}

func (round *Round) countResultVote(author int, vote *resultVote) {
	if _, hasVoted := round.resultVotes[author]; hasVoted {
		return
	}
	round.resultVotes[author] = *vote
	matchCount := 0
	for _, other := range round.resultVotes {
		if other == *vote {
			matchCount++
		}
	}
	if matchCount < round.committee.GetQuorum() {
		return
	}
	result := auditlog.RoundResult{
		Outcome: auditlog.OutcomePublished, AggregateDigest: vote.Aggregate, ModelDigest: vote.Model,
		IsModelApplied: vote.IsModelApplied, Seed: vote.Seed, AggregateNorm: vote.AggregateNorm,
		IsInvestigated: vote.HospitalSketches.Data != "", OptimizerStateDigest: vote.OptimizerState,
	}
	if !round.isVersion1() {
		for workstation := range round.credited {
			result.NormBudget += round.computeBudget(workstation)
		}
		result.NormLimit = auditlog.FormatDecimal(round.getNormLimit())
		result.Evaluation = round.evaluateModel(vote)
	}
	round.endRound(result)
	if result.IsInvestigated {
		round.startInvestigation([]byte(vote.HospitalSketches.Data))
	}
}

func (round *Round) recordEquivocation(accusation *protocol.Equivocation) {
	if round.equivocators[accusation.Offender] {
		return
	}
	round.equivocators[accusation.Offender] = true
	round.appendEntry(auditlog.Equivocation{
		Header:   round.newHeader(auditlog.TypeEquivocation),
		Hospital: round.members.Hospitals[accusation.Offender].Name,
		Epoch:    round.start.Domain.Epoch,
		View:     accusation.View,
		Evidence: accusation.Evidence,
	})
}

func (round *Round) abortRound(reason error) {
	round.endWithoutAggregate(auditlog.OutcomeAborted, reason)
}

func (round *Round) endWithoutAggregate(outcome string, reason error) {
	round.endRound(auditlog.RoundResult{
		Outcome: outcome, AbortReason: round.formatReason(reason), ModelDigest: round.start.Model,
	})
}

func (round *Round) formatReason(reason error) string {
	if round.isVersion1() {
		return reason.Error()
	}
	return canonical.FormatError(reason)
}

func (round *Round) endRound(result auditlog.RoundResult) {
	result.Header = round.newHeader(auditlog.TypeRoundResult)
	result.ContributionCount = len(round.credited)
	result.DropoutCount = len(round.roster.workstations) - len(round.credited)
	for workstation := range round.credited {
		result.SampleCount += uint64(round.checkIns[workstation].SampleCount)
	}
	result.Time = time.UnixMilli(round.unixMillis).UTC()
	round.result = &result
	round.appendEntry(result)
}

func (round *Round) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: round.start.Domain.Round}
}

// appendEntry adds entry to the log and returns its index.
func (round *Round) appendEntry(entry any) int64 {
	data := auditlog.FormatEntry(entry)
	round.newEntries = append(round.newEntries, data)
	round.frontier.Append(data)
	return round.frontier.Size - 1
}

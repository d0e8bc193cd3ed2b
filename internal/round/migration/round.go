package migration

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Round is a round that version 1 opened.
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
	// roster holds the IDs of the workstations, ascending, once the roster entry is in the log.
	roster       []uint32
	rosterDigest wire.Digest
	credited     map[uint32]bool
	noticeTimes  map[identity.ValidatorIndex]int64
	resultVotes  map[identity.ValidatorIndex]resultVote
	equivocators map[identity.ValidatorIndex]bool
	result       *resultEntry

	governance governanceState
	// nextMembers is members until a hospital changes its own records.
	nextMembers  *membership.Membership
	actionCounts []int
}

// OpenRound starts the round after a snapshot of version 1 that this validator stored or that a checkpoint certifies.
func OpenRound(snapshotBytes []byte) *Round {
	start := decodeCertified[snapshot](snapshotBytes)
	members := &start.Membership
	round := &Round{
		OpeningBytes: wire.Encode(opening{
			start.Domain, members.Hospitals, members.Settings, members.Manifest, start.Model, members.IsPaused,
		}),
		start:        start,
		members:      members,
		committee:    membership.NewCommittee(start.Domain.Ledger, start.Domain.Epoch, members.Hospitals),
		frontier:     start.Frontier.Clone(),
		phase:        protocol.PhaseCheckIn,
		unixMillis:   start.UnixMillis,
		checkIns:     map[uint32]checkIn{},
		credited:     map[uint32]bool{},
		noticeTimes:  map[identity.ValidatorIndex]int64{},
		resultVotes:  map[identity.ValidatorIndex]resultVote{},
		equivocators: map[identity.ValidatorIndex]bool{},
		governance:   start.Governance,
		nextMembers:  members,
		actionCounts: make([]int, len(members.Hospitals)),
	}
	round.OpeningEntry = auditlog.FormatEntry(roundOpenEntry{
		header:         round.newHeader("round_open"),
		Epoch:          start.Domain.Epoch,
		OpeningDigest:  wire.HashBytes(round.OpeningBytes),
		SnapshotDigest: wire.HashBytes(snapshotBytes),
		ModelDigest:    start.Model,
	})
	round.frontier.Append(round.OpeningEntry)
	return round
}

// ExecuteBlock applies a block of version 1 and returns its entries. If the block ends the round, nextSnapshot is the
// encoding of the snapshot that follows.
func (round *Round) ExecuteBlock(block *protocol.FinalizedBlock) (entries [][]byte, nextSnapshot []byte) {
	for _, payload := range block.Payloads {
		domain := round.start.Domain
		if payload.Epoch == domain.Epoch && payload.Round == domain.Round && round.result == nil {
			round.executePayload(payload)
		}
	}
	if round.result != nil {
		nextSnapshot = wire.Encode(round.buildNextSnapshot(block))
	}
	return round.takeEntries(), nextSnapshot
}

func (round *Round) executePayload(payload *protocol.Payload) {
	switch phase := round.phase; {
	case payload.Kind == payloadCheckIns && phase == protocol.PhaseCheckIn:
		round.admitCheckIns(decodeCertified[checkInCertificate](payload.Body))
	case payload.Kind == payloadRosterNotice && phase == protocol.PhaseCheckIn:
		round.countNotice(payload, round.sealRoster)
	case payload.Kind == payloadBatch && phase == protocol.PhaseSubmit:
		round.creditBatch(decodeCertified[batchCertificate](payload.Body))
	case payload.Kind == payloadDropoutNotice && phase == protocol.PhaseSubmit:
		round.countNotice(payload, round.closeUploads)
	case payload.Kind == payloadResult && phase == protocol.PhaseRecovery:
		round.countResultVote(payload.Author, *decodeCertified[resultVote](payload.Body))
	case payload.Kind == payloadEquivocation:
		round.recordEquivocation(decodeCertified[equivocation](payload.Body))
	case payload.Kind == payloadGovernance:
		round.executeSubmission(int(payload.Author), decodeCertified[submission](payload.Body))
	}
}

// countNotice calls endPhase at the median time of the first quorum of notices.
func (round *Round) countNotice(payload *protocol.Payload, endPhase func()) {
	if _, isCounted := round.noticeTimes[payload.Author]; !isCounted {
		round.noticeTimes[payload.Author] = decodeCertified[notice](payload.Body).UnixMillis
	}
	if len(round.noticeTimes) < round.committee.GetQuorum() {
		return
	}
	times := slices.Sorted(maps.Values(round.noticeTimes))
	round.unixMillis = max(round.unixMillis, times[len(times)/2])
	clear(round.noticeTimes)
	endPhase()
}

func (round *Round) creditBatch(certificate *batchCertificate) {
	commitment := &certificate.Manifest.Commitment
	isCredited := func(member batchMember) bool { return round.credited[member.Workstation] }
	if slices.ContainsFunc(commitment.Members, isCredited) {
		return
	}
	challenge := round.start.Domain.Hash("challenge", commitment)
	for position, member := range commitment.Members {
		countersignature := certificate.Manifest.Countersignatures[position]
		workstation := round.members.Workstations[member.Workstation]
		round.credited[member.Workstation] = true
		round.appendEntry(contributionEntry{
			header:       round.newHeader("contribution"),
			Workstation:  workstation.Name,
			Hospital:     workstation.Hospital,
			SampleCount:  round.checkIns[member.Workstation].SampleCount,
			UpdateDigest: member.UpdateDigest,
			BatchBinding: round.start.Domain.Hash("batch-binding", challenge, countersignature.Fingerprint),
			Signature:    countersignature.Signature,
		})
	}
}

func (round *Round) countResultVote(author identity.ValidatorIndex, vote resultVote) {
	if _, hasVoted := round.resultVotes[author]; hasVoted {
		return
	}
	round.resultVotes[author] = vote
	matchCount := 0
	for _, other := range round.resultVotes {
		if other == vote {
			matchCount++
		}
	}
	if matchCount >= round.committee.GetQuorum() {
		round.endRound(resultEntry{
			Outcome:         auditlog.OutcomePublished,
			AggregateDigest: vote.Aggregate,
			ModelDigest:     vote.Model,
			IsModelApplied:  vote.IsModelApplied,
		})
	}
}

func (round *Round) recordEquivocation(accusation *equivocation) {
	if round.equivocators[identity.ValidatorIndex(accusation.Offender)] {
		return
	}
	round.equivocators[identity.ValidatorIndex(accusation.Offender)] = true
	round.appendEntry(equivocationEntry{
		header:   round.newHeader("equivocation"),
		Hospital: round.members.Hospitals[accusation.Offender].Name,
		Epoch:    round.start.Domain.Epoch,
		View:     accusation.View,
		Evidence: accusation.Evidence,
	})
}

func (round *Round) endWithoutAggregate(outcome string, reason error) {
	round.endRound(resultEntry{Outcome: outcome, AbortReason: reason.Error(), ModelDigest: round.start.Model})
}

func (round *Round) endRound(result resultEntry) {
	result.header = round.newHeader("round_result")
	result.ContributionCount = len(round.credited)
	result.DropoutCount = len(round.roster) - len(round.credited)
	for workstation := range round.credited {
		result.SampleCount += uint64(round.checkIns[workstation].SampleCount)
	}
	result.Time = time.UnixMilli(round.unixMillis).UTC()
	round.result = &result
	round.appendEntry(result)
}

func (round *Round) newHeader(entryType string) header {
	return header{Type: entryType, Round: round.start.Domain.Round}
}

func (round *Round) appendEntry(entry any) {
	data := auditlog.FormatEntry(entry)
	round.newEntries = append(round.newEntries, data)
	round.frontier.Append(data)
}

func (round *Round) takeEntries() [][]byte {
	entries := round.newEntries
	round.newEntries = nil
	return entries
}

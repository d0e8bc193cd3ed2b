package investigation

import (
	"slices"
	"sync"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// maxEvidenceBytes keeps an evidence entry, in base64, below the 65,535 bytes of a log tile's entry.
const maxEvidenceBytes = 32 << 10

// Investigation is the progress of one Subject. Its members are divided into one part for each validator, and the first
// findings on a part that f+1 validators share, and so an honest one, decide it.
type Investigation struct {
	*Subject
	// Shares holds the ordered shares by index in Holders, or nil.
	Shares [][]byte
	// GuiltyHospitals is in order of verdict.
	GuiltyHospitals []string
	// Outcome is empty until the investigation ends.
	Outcome string

	members     *membership.Membership
	threshold   int
	appendEntry func(entry any) int64
	getGraph    func() *mask.Graph
	parts       []part
	// hasReleased and hasReportedLoss hold only true values.
	hasReleased, hasReportedLoss map[identity.ValidatorIndex]bool
}

type part struct {
	// votes holds the digest of each validator's first findings.
	votes     map[identity.ValidatorIndex]wire.Digest
	isDecided bool
}

// New starts the investigation of subject in the round of members and committee. appendEntry adds an entry to the log.
func New(
	subject *Subject, members *membership.Membership, committee *identity.Committee, appendEntry func(entry any) int64,
) *Investigation {
	investigation := &Investigation{
		Subject: subject, Shares: make([][]byte, len(subject.Holders)),
		members: members, threshold: committee.GetThreshold(), appendEntry: appendEntry,
		getGraph:    sync.OnceValue(subject.newGraph),
		hasReleased: map[identity.ValidatorIndex]bool{}, hasReportedLoss: map[identity.ValidatorIndex]bool{},
	}
	for range committee.Keys {
		investigation.parts = append(investigation.parts, part{votes: map[identity.ValidatorIndex]wire.Digest{}})
	}
	return investigation
}

// IsOpen is false for nil.
func (investigation *Investigation) IsOpen() bool {
	return investigation != nil && investigation.Outcome == ""
}

// HasReleased reports whether the shares of validator are ordered.
func (investigation *Investigation) HasReleased(validator identity.ValidatorIndex) bool {
	return investigation.hasReleased[validator]
}

// CountReleases returns the number of validators for which HasReleased holds.
func (investigation *Investigation) CountReleases() int { return len(investigation.hasReleased) }

// NeedsVote reports whether the part with partIndex is undecided, and lacks the findings of validator.
func (investigation *Investigation) NeedsVote(partIndex int, validator identity.ValidatorIndex) bool {
	_, hasVoted := investigation.parts[partIndex].votes[validator]
	return !hasVoted && !investigation.parts[partIndex].isDecided
}

// GetPartRange returns the indexes in Members of the part with partIndex.
func (investigation *Investigation) GetPartRange(partIndex int) (start, end int) {
	memberCount := len(investigation.Members)
	return partIndex * memberCount / len(investigation.parts), (partIndex + 1) * memberCount / len(investigation.parts)
}

// OpenLayer returns the layer of the member and the secrets of candidate. Workers may call it.
func (investigation *Investigation) OpenLayer(candidate protocol.Fault) *layerproof.OpenedLayer {
	member := &investigation.Members[candidate.MemberIndex]
	graph := investigation.getGraph()
	return &layerproof.OpenedLayer{
		Member:    *investigation.Roster.NewLayerMember(graph, member.Position, investigation.Layout, member.Budget),
		Statement: member.Statement, Challenge: member.Challenge, FingerprintBinding: member.FingerprintBinding,
		Layer: investigation.Layer, MaskKey: candidate.MaskKey, SelfMaskSeed: candidate.SelfMaskSeed,
	}
}

// RecordShares keeps the first shares of author. Those of a validator that has joined since the round are void.
func (investigation *Investigation) RecordShares(author identity.ValidatorIndex, recovery *protocol.Recovery) {
	expectedBytes := SharesPerMember * escrow.ScalarLength * len(investigation.Members)
	if investigation.hasReleased[author] || len(recovery.Shares) != expectedBytes {
		return
	}
	investigation.hasReleased[author] = true
	if holder := slices.Index(investigation.Holders, investigation.members.Hospitals[author].Name); holder >= 0 {
		investigation.Shares[holder] = recovery.Shares
	}
}

// RecordFindings counts the votes of author, and ends the investigation once all parts are decided or f+1 validators
// have reported a loss of shares.
func (investigation *Investigation) RecordFindings(author identity.ValidatorIndex, findings *protocol.Findings) {
	for _, vote := range findings.Parts {
		if vote.Index >= 0 && vote.Index < len(investigation.parts) && investigation.NeedsVote(vote.Index, author) {
			investigation.countVote(author, vote)
		}
	}
	if findings.AreSharesLost {
		investigation.hasReportedLoss[author] = true
	}
	switch {
	case !slices.ContainsFunc(investigation.parts, func(other part) bool { return !other.isDecided }):
		investigation.recordOutcome(auditlog.OutcomeCompleted)
	case len(investigation.hasReportedLoss) >= investigation.threshold:
		investigation.recordOutcome(auditlog.OutcomeFailed)
	}
}

func (investigation *Investigation) countVote(author identity.ValidatorIndex, vote protocol.PartFindings) {
	voted := &investigation.parts[vote.Index]
	voted.votes[author] = wire.HashBytes(wire.Encode(vote))
	matchCount := 0
	for _, digest := range voted.votes {
		if digest == voted.votes[author] {
			matchCount++
		}
	}
	if matchCount < investigation.threshold {
		return
	}
	voted.isDecided = true
	for _, fault := range vote.Faults {
		investigation.convictHospital(fault)
	}
}

func (investigation *Investigation) convictHospital(fault protocol.Fault) {
	position := investigation.Members[fault.MemberIndex].Position
	workstation := &investigation.members.Workstations[investigation.Roster.Members[position].Workstation]
	if slices.Contains(investigation.GuiltyHospitals, workstation.Hospital) {
		return
	}
	investigation.GuiltyHospitals = append(investigation.GuiltyHospitals, workstation.Hospital)
	for data := range slices.Chunk(wire.Encode(investigation.OpenLayer(fault)), maxEvidenceBytes) {
		investigation.appendEntry(auditlog.Evidence{Header: investigation.newHeader(auditlog.TypeEvidence), Data: data})
	}
	investigation.appendEntry(auditlog.Verdict{
		Header: investigation.newHeader(auditlog.TypeVerdict), Hospital: workstation.Hospital,
		Verdict: auditlog.VerdictGuilty, Reason: auditlog.ReasonFalseCommitment, Workstation: workstation.Name,
	})
}

// RecordFailure ends an open investigation whose shares no validator holds any longer.
func (investigation *Investigation) RecordFailure() {
	investigation.recordOutcome(auditlog.OutcomeFailed)
}

func (investigation *Investigation) recordOutcome(outcome string) {
	investigation.Outcome = outcome
	header := investigation.newHeader(auditlog.TypeInvestigationEnd)
	investigation.appendEntry(auditlog.InvestigationEnd{Header: header, Outcome: outcome})
}

package investigation

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/wire"
)

// ledger runs trackers of 4 hospitals with one workstation each. All sketches and commitments are zero.
type ledger struct {
	*Tracker
	t       *testing.T
	round   uint64
	members membership.Membership
	roster  protocol.MemberList
	entries []any
	// rosterBytes is the size of each Scope.Roster.
	rosterBytes int
}

func newLedger(t *testing.T) *ledger {
	created := &ledger{t: t, round: 1}
	for index := range 4 {
		name := fmt.Sprint("hospital-", index)
		created.members.Hospitals = append(created.members.Hospitals, membership.Hospital{Name: name})
		key := identity.NewKeyFromSeed([32]byte{byte(index)}).GetPublicKey()
		workstation := membership.Workstation{Name: fmt.Sprint("workstation-", index), Hospital: name, Key: key}
		created.members.Workstations = append(created.members.Workstations, workstation)
		created.roster = append(created.roster, mask.Member{
			Workstation: uint32(index), Hospital: identity.HospitalIndex(index),
		})
	}
	created.Tracker = NewTracker(State{}, &created.members, created.appendEntry)
	return created
}

func (ledger *ledger) appendEntry(entry any) int64 {
	ledger.entries = append(ledger.entries, entry)
	return int64(len(ledger.entries))
}

// endRound passes the state through its encoding, as a snapshot does. trigger may be empty.
func (ledger *ledger) endRound(trigger string, canceledRounds ...uint64) {
	if trigger != "" {
		scope := &Scope{Roster: make([]byte, ledger.rosterBytes), Credited: protocol.Bitmap{15}}
		scope.Subject.Masks.Domain.Round = ledger.round
		graph := mask.NewGraph(wire.Domain{}, wire.Digest{}, wire.Digest{}, ledger.roster)
		ledger.StartInvestigation(trigger, scope, ledger.roster, graph, make([]sketch.Sketch, 4))
	}
	state, err := wire.Decode[State](wire.Encode(ledger.Finish(canceledRounds)))
	if err != nil {
		ledger.t.Fatal(err)
	}
	ledger.round++
	ledger.Tracker = NewTracker(*state, &ledger.members, ledger.appendEntry)
}

func (ledger *ledger) recordAnswers(round uint64, workstations ...uint32) {
	summary := &protocol.AnswerSummary{Round: round}
	for _, workstation := range workstations {
		verified := protocol.VerifiedAnswer{Workstation: workstation, Hospital: ledger.roster[workstation].Hospital}
		for _, neighbor := range ledger.roster {
			if neighbor.Workstation != workstation {
				edge := protocol.Edge{Neighbor: neighbor.Workstation, Hospital: neighbor.Hospital}
				verified.Edges = verified.Edges.AppendEdge(edge)
			}
		}
		summary.Answers = append(summary.Answers, verified)
	}
	ledger.RecordSummary(summary)
}

// runInvestigation ends a round, and lets the deadline pass with only the answers of workstations.
func (ledger *ledger) runInvestigation(trigger string, workstations ...uint32) {
	round := ledger.round
	ledger.endRound(trigger)
	ledger.recordAnswers(round, workstations...)
	ledger.passDeadline(round)
}

func (ledger *ledger) passDeadline(round uint64) {
	for author := range identity.ValidatorIndex(3) {
		ledger.CountNotice(author, round, ledger.round)
	}
}

func (ledger *ledger) requireStanding(expectedStrikeCount int, isEligibleExpected bool) {
	ledger.t.Helper()
	strikeCount, err := ledger.CountStrikes("hospital-3"), ledger.CheckEligibility(3)
	if strikeCount != expectedStrikeCount || (err == nil) != isEligibleExpected {
		ledger.t.Fatalf("hospital 3 has %d strikes and exclusion %v, expected %d and eligible=%t",
			strikeCount, err, expectedStrikeCount, isEligibleExpected)
	}
}

func (ledger *ledger) replaceKey() {
	ledger.members.Workstations[3].Key = identity.NewKeyFromSeed([32]byte{9, byte(ledger.round)}).GetPublicKey()
	ledger.endRound("")
}

func (ledger *ledger) countAnswerEntries() (count int) {
	for _, entry := range ledger.entries {
		if _, isAnswer := entry.(auditlog.Answer); isAnswer {
			count++
		}
	}
	return count
}

package dashboard

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// markupName is the name of hospital 1.
const markupName = `<img src=x onerror="document.title='markup'">&amp;`

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testLedger stands in for a validator, with a real log. Hospital N has one workstation, "workstation-N".
type testLedger struct {
	server *httptest.Server

	mutex    sync.Mutex
	status   protocol.Status
	members  membership.Membership
	log      *logstore.Log
	frontier auditlog.Frontier
	// aggregateNorm is that of the next published round, whose budget is 1,000.
	clippedCount    int
	aggregateNorm   uint64
	guiltyHospitals []string
	// evaluation is that of the next published round.
	evaluation        *auditlog.Evaluation
	evaluationSummary protocol.EvaluationSummary
	// abortReason and uncreditedStates apply to the next rounds. By default, a workstation without credit is a dropout.
	abortReason      string
	uncreditedStates map[int]statistics.WorkstationState
	endedRounds      []statistics.Participation
	reports          map[uint32]protocol.FailureReport
	proposals        []governance.Proposal
	memberGateways   []protocol.PeerHealth
	// models ends with that of the next round to open. Every result has the zero digest.
	models []protocol.RetainedModel
	// study is that of the next round to end.
	study membership.StudyID
	// adjustInspection may be nil.
	adjustInspection func(*core.Inspection)
}

func newTestLedger(t *testing.T, hospitalCount int) *testLedger {
	ledger := &testLedger{log: logstore.New(memorystore.New()), models: make([]protocol.RetainedModel, 1)}
	ledger.members.Settings = membership.GetDefaultSettings(membership.PrivacyExact)
	ledger.status = protocol.Status{
		Hospital: "hospital-0",
		IsReady:  true,
		Epoch:    1,
		Quorum:   identity.GetQuorum(hospitalCount),
		Phase:    protocol.PhaseCheckIn,
	}
	for index := range hospitalCount {
		name := fmt.Sprint("hospital-", index)
		if index == 1 {
			name = markupName
		}
		ledger.members.Hospitals = append(ledger.members.Hospitals, membership.Hospital{Name: name})
		ledger.members.Workstations = append(ledger.members.Workstations,
			membership.Workstation{Name: fmt.Sprint("workstation-", index), Hospital: name})
		ledger.status.Peers = append(ledger.status.Peers, protocol.PeerHealth{Hospital: name, IsConnected: true})
	}
	ledger.openRound()
	ledger.server = httptest.NewServer(NewHandler(Config{
		Address:        "validator.example:7480",
		ConsortiumName: markupName,
		DataDirectory:  t.TempDir(),
		Inspect:        ledger.inspect,
	}))
	t.Cleanup(ledger.server.Close)
	return ledger
}

// getURL takes the mutex, which orders the test's earlier writes before the requests of a browser.
func (ledger *testLedger) getURL() string {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.server.URL
}

func (ledger *testLedger) inspect(visit func(*core.Inspection)) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	status := ledger.status
	status.Peers = append([]protocol.PeerHealth{}, status.Peers...)
	status.Rounds = append([]protocol.RoundStatistics{}, status.Rounds...)
	checkpoint := auditlog.Head{
		Epoch: 1, Size: ledger.frontier.Size, Root: ledger.frontier.GetRoot(),
	}.FormatCheckpoint(&identity.Committee{}, nil)
	inspection := &core.Inspection{
		Status: &status, Membership: &ledger.members, Log: ledger.log, Checkpoint: checkpoint,
		NormLimit: 0.5, GuiltyHospitals: ledger.guiltyHospitals, Evaluation: ledger.evaluationSummary,
		EndedRounds: ledger.endedRounds, FailureReports: ledger.reports, OpenProposals: ledger.proposals,
		Models: ledger.models, Members: ledger.memberGateways,
		CurrentRound: statistics.Participation{
			Round: status.Round,
			States: slices.Repeat([]statistics.WorkstationState{statistics.StateAbsent},
				len(ledger.members.Workstations)),
		},
	}
	if ledger.adjustInspection != nil {
		ledger.adjustInspection(inspection)
	}
	visit(inspection)
}

func (ledger *testLedger) appendEntries(entries ...any) {
	var lines [][]byte
	start := ledger.frontier.Clone()
	for _, entry := range entries {
		lines = append(lines, auditlog.FormatEntry(entry))
		ledger.frontier.Append(lines[len(lines)-1])
	}
	ledger.log.Append(start, lines)
}

func (ledger *testLedger) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: ledger.status.Round}
}

func (ledger *testLedger) openRound() {
	status := &ledger.status
	status.Time = startTime.Add(time.Duration(status.Round) * 10 * time.Minute)
	status.Round++
	status.Rounds = append(status.Rounds, protocol.RoundStatistics{
		Round: status.Round, OpenedAt: status.Time, EligibleCount: len(status.Peers),
	})
	for index := range status.Peers {
		status.Peers[index].Round = status.Round
	}
	ledger.appendEntries(auditlog.RoundOpen{
		Header: ledger.newHeader(auditlog.TypeRoundOpen), ModelDigest: ledger.models[len(ledger.models)-1].Digest,
	})
}

// endRound credits the workstations at indexes. Its phases take 60, 530 and 10 seconds.
func (ledger *testLedger) endRound(outcome string, indexes ...int) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	round := &ledger.status.Rounds[len(ledger.status.Rounds)-1]
	round.RosterAt, round.ClosedAt, round.EndedAt = round.OpenedAt.Add(time.Minute),
		round.OpenedAt.Add(590*time.Second), round.OpenedAt.Add(10*time.Minute)
	round.CheckInDueAt, round.Outcome = round.RosterAt, outcome
	states := make([]statistics.WorkstationState, len(ledger.members.Workstations))
	for index := range states {
		states[index] = cmp.Or(ledger.uncreditedStates[index], statistics.StateOnRoster)
	}
	sampleCounts := map[string]uint64{}
	ledger.endedRounds = append(ledger.endedRounds, statistics.Participation{
		Round: round.Round, IsIdle: ledger.members.IsPaused, States: states, Outcome: outcome,
		SampleCounts: sampleCounts, Study: ledger.study,
	})
	var entries []any
	for _, index := range indexes {
		states[index] = statistics.StateCredited
		workstation := ledger.members.Workstations[index]
		sampleCounts[workstation.Hospital] += 1250
		entries = append(entries, auditlog.Contribution{
			Header:      ledger.newHeader(auditlog.TypeContribution),
			Workstation: workstation.Name,
			Hospital:    workstation.Hospital,
			SampleCount: 1250,
		})
	}
	result := auditlog.RoundResult{
		Header: ledger.newHeader(auditlog.TypeRoundResult), Outcome: outcome, Time: round.ClosedAt,
		ContributionCount: len(indexes), DropoutCount: max(0, len(ledger.status.Peers)-len(indexes)),
	}
	result.Study = ledger.study
	for _, ended := range ledger.endedRounds[:len(ledger.endedRounds)-1] {
		if ended.Study == ledger.study {
			result.PreviousRound = ended.Round
		}
	}
	result.ClippedCount = ledger.clippedCount
	result.IsRepeated = outcome == auditlog.OutcomeAborted && ledger.clippedCount > 0
	if outcome == auditlog.OutcomePublished {
		result.AggregateNorm = ledger.aggregateNorm
		result.NormBudget = 1000
		result.Evaluation = ledger.evaluation
		result.IsModelApplied = result.AggregateNorm <= 2*result.NormBudget
		result.IsInvestigated = result.AggregateNorm > 0
	} else {
		result.AbortReason = ledger.abortReason
	}
	ledger.appendEntries(append(entries, result)...)
	ledger.openRound()
}

func (ledger *testLedger) changeStatus(change func(*protocol.Status)) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	change(&ledger.status)
}

// sendRequest uses the server's address as the Host header if host is empty.
func (ledger *testLedger) sendRequest(t *testing.T, method, host, path string) (statusCode int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, ledger.server.URL+path, nil)
	requireSuccess(t, err)
	request.Host = host
	response, err := ledger.server.Client().Do(request)
	requireSuccess(t, err)
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return response.StatusCode, string(content)
}

package light_test

import (
	"encoding/json"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/validator/dashboard"
)

type shownState struct {
	Studies []struct {
		Name             string
		ReleaseCount     int `json:"release_count"`
		UnpublishedCount int `json:"unpublished_count"`
		UncreditedCount  int `json:"uncredited_count"`
	}
	StudyResults []struct{ Round uint64 } `json:"study_results"`
}

// getShownState uses a new handler, which has no memory of earlier requests.
func getShownState(t *testing.T, inspect func() *core.Inspection, study string) (state shownState) {
	handler := dashboard.NewHandler(dashboard.Config{Inspect: func(visit func(*core.Inspection)) { visit(inspect()) }})
	response := httptest.NewRecorder()
	handler.ServeHTTP(response,
		httptest.NewRequestWithContext(t.Context(), "GET", "http://127.0.0.1/api/state?study="+study, nil))
	if err := json.Unmarshal(response.Body.Bytes(), &state); err != nil {
		t.Fatal(err)
	}
	return state
}

func TestSeriesAndCurvesOutlastOtherStudiesRoundsAndARestart(t *testing.T) {
	fixture := newStudyFixture(t)
	hospitals := []int{0, 1, 2, 3, memberIndex}
	createStudy := func(name string, settings map[string]string) (membership.StudyID, []*nodetest.Workstation) {
		id := fixture.CreateStudy(nodetest.StudyOptions{
			Name: name, Hospitals: hospitals, ParameterCount: 2, Settings: settings,
		})
		return id, fixture.JoinStudy(id, hospitals...)
	}
	// Slow publishes 3 rounds without hospital 0 and the member, and then aborts twice.
	slow, joined := createStudy("slow", map[string]string{"check_in_timeout": "2s", "min_survivor_fraction": "0.5"})
	var present []*nodetest.Workstation
	for _, workstation := range joined {
		if index := workstation.Home.Index; index != 0 && index != memberIndex {
			present = append(present, workstation)
		}
	}
	for range 3 {
		fixture.RunRound(present...)
	}
	for range 2 {
		present[0].Prepare(present[0].Home)
		present[0].StartCheckIn(present[0].Home)
		fixture.WaitForResult(present[0])
	}
	fixture.ApproveChange(governance.Change{Kind: governance.PauseTraining, Study: slow})
	// Each consent ends a round.
	for range statistics.HistoryRoundCount {
		fixture.SubmitConsent(1, membership.Consent{Study: slow})
	}
	for _, process := range []*nodetest.Validator{fixture.Validators[0], fixture.member} {
		process.Stop()
		process.Start()
		fixture.WaitUntil("readiness", process.Core.IsReady)
		process.Core.Inspect()
		fixture.RunFor(time.Minute)
		state := getShownState(t, process.Core.Inspect, "slow")
		if actual := state.Studies[1]; actual.ReleaseCount != 3 || actual.UnpublishedCount != 2 ||
			actual.UncreditedCount != 3 || len(state.StudyResults) < 5 {
			t.Errorf("process %d shows %+v, expected 3 releases without credit, 2 aborts and their results",
				process.Index, state)
		}
	}
}

func TestRecordsHaveARollbackToTheCurrentModel(t *testing.T) {
	fixture := newFixture(t).startMember()
	validator := fixture.Validators[0].Node
	current := validator.Inspect().Models[0]
	for index, change := range []governance.Change{
		{Kind: governance.PauseTraining},
		governance.NewRollbackChange(current.GetReference(), &fixture.Genesis.Membership.Manifest, current.Optimizer),
		{Kind: governance.ResumeTraining},
	} {
		fixture.ApproveChange(change)
		fixture.waitForEndedRounds(index + 1)
	}
	fixture.RunFor(5 * time.Second)
	withoutProposals := *fixture.GetSnapshot()
	withoutProposals.Governance.Closed = nil
	for name, records := range map[string][]protocol.StudyRecord{
		"member":                     fixture.member.Core.Inspect().StudyRecords,
		"snapshot without proposals": withoutProposals.ListStudyRecords("", 0),
	} {
		expected := []protocol.ModelReplacement{{Round: 2, IsRollback: true}}
		if len(records) != 1 || !reflect.DeepEqual(records[0].Replacements, expected) {
			t.Errorf("the %s has the records %+v, expected the replacements %+v", name, records, expected)
		}
	}
}

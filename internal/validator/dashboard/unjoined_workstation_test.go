package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestLookupOutsideAStudyDoesNotDenyTheEnrollment(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	id := cluster.CreateStudy(nodetest.StudyOptions{Name: "lung", Hospitals: []int{0, 1, 2, 3}, ParameterCount: 2})
	joined := cluster.JoinStudy(id, 0, 1, 2)
	checkLookup := func(participants []*nodetest.Workstation) error {
		cluster.RunRound(participants...)
		cluster.RunFor(time.Second)
		inspection := cluster.Validators[0].Node.Inspect()
		name := inspection.Membership.Workstations[3].Name
		response := httptest.NewRecorder()
		findReceipt(inspection, inspection.Status.Round-1, name).ServeHTTP(response, nil)
		text := strings.TrimSpace(response.Body.String())
		if response.Code != http.StatusNotFound || !strings.Contains(text, "The round was published") {
			t.Fatalf("status %d with %q, expected no credit in a published round", response.Code, text)
		}
		if strings.Contains(text, "not enrolled") {
			return fmt.Errorf("the answer for an enrolled workstation is %q", text)
		}
		return nil
	}
	knownissue.ExpectFailure(t, "a workstation outside the round's study is described as not enrolled",
		func() error { return checkLookup(joined) })
	cluster.JoinStudy(id, 3)
	cluster.RequireNoError(checkLookup(joined))
}

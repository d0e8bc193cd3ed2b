package dashboard

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestLookupOutsideAStudyDoesNotDenyTheEnrollment(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	id := cluster.CreateStudy(nodetest.StudyOptions{Name: "lung", Hospitals: []int{0, 1, 2, 3}, ParameterCount: 2})
	joined := cluster.JoinStudy(id, 0, 1, 2)
	const lastID = 7
	requireReason := func(expected string) {
		t.Helper()
		roundNumber := cluster.RunRound(joined...).Round
		cluster.RunFor(time.Second)
		inspection := cluster.Validators[0].Node.Inspect()
		response := httptest.NewRecorder()
		findReceipt(inspection, roundNumber, inspection.Membership.Workstations[lastID].Name).ServeHTTP(response, nil)
		if response.Code != http.StatusNotFound || !strings.Contains(response.Body.String(), expected) {
			t.Errorf("status %d with %q, expected 404 with %q", response.Code, response.Body, expected)
		}
	}
	requireReason("its hospital had not joined the round's study")
	otherName := cluster.Genesis.Membership.Workstations[lastID-1].Name
	cluster.SubmitConsent(3, membership.Consent{Study: id, Workstations: []string{otherName}})
	requireReason("only with other workstations")
	cluster.JoinStudy(id, 3)
	requireReason("it was absent")
}

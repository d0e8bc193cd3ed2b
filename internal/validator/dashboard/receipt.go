package dashboard

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/membership"
)

// outcomeHeader describes the round of a receipt, whose own format has no field for that.
const outcomeHeader = "Fedledger-Round-Outcome"

// receipt has the JSON form of workstation.Receipt, so workstation.VerifyReceipt checks it.
type receipt struct {
	Round       uint64 `json:"round"`
	Workstation string `json:"workstation"`
	Hospital    string `json:"hospital"`
	SampleCount uint32 `json:"sample_count"`
	auditlog.Proof
	Epochs []auditlog.Proof `json:"epochs,omitempty"`
}

func (handler *handler) serveReceipt(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	round, err := strconv.ParseUint(strings.TrimSpace(query.Get("round")), 10, 64)
	if err != nil || round == 0 {
		newTextResponse(http.StatusBadRequest, "round is %.40q, expected a number from 1 on",
			query.Get("round")).ServeHTTP(writer, request)
		return
	}
	handler.serveInspection(writer, request, func(inspection *core.Inspection) http.Handler {
		return findReceipt(inspection, round, query.Get("workstation"))
	})
}

func normalizeName(name string) string {
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

// findWorkstation returns the ID of the workstation called query. Without an exact match it ignores letter case, white
// space and Unicode composition.
func findWorkstation(workstations []membership.Workstation, query string) (id int, err error) {
	var similarNames []string
	normalizedQuery := normalizeName(query)
	for candidateID, workstation := range workstations {
		if workstation.Name == strings.TrimSpace(query) {
			return candidateID, nil
		}
		if strings.EqualFold(normalizeName(workstation.Name), normalizedQuery) {
			id = candidateID
			similarNames = append(similarNames, workstation.Name)
		}
	}
	switch len(similarNames) {
	case 0:
		return 0, fmt.Errorf("no workstation named %.200q is known to this validator", query)
	case 1:
		return id, nil
	}
	return 0, fmt.Errorf("%.200q matches the workstations %q, expected exactly one of these names", query, similarNames)
}

// describeOutcome returns ASCII text. summary is nil unless the log holds the round's result.
func describeOutcome(summary *roundSummary) string {
	switch {
	case summary == nil:
		return "This validator has no result of the round yet."
	case summary.result.IsSkipped:
		return "The round was published, but its aggregate was skipped."
	case summary.result.IsRepeated:
		return "The round was repeated with other limits, so it did not change the model."
	case summary.result.Outcome == auditlog.OutcomePublished:
		return "The round was published."
	}
	return fmt.Sprintf("The round %s, so it did not change the model.", summary.result.Outcome)
}

var stateDescriptions = map[statistics.WorkstationState]string{
	statistics.StateSuspended: "its hospital was suspended",
	statistics.StateAbsent:    "it was absent, with no finalized check-in",
	statistics.StateCheckedIn: "it checked in, but the round ended before the uploads",
	statistics.StateOnRoster:  "it checked in and then dropped out",
}

var exclusionDescriptions = map[statistics.Exclusion]string{
	statistics.NoExclusion:            "it was revoked, or outside the round's study, cohort or privacy policy",
	statistics.ExclusionRevoked:       "it was revoked then",
	statistics.ExclusionNotJoined:     "its hospital had not joined the round's study, or had left it",
	statistics.ExclusionNotChosen:     "its hospital had joined the round's study only with other workstations",
	statistics.ExclusionOutsideCohort: "it was not in the cohort",
	statistics.ExclusionPolicy:        "its hospital had not accepted the privacy policy",
}

func describeMissingCredit(inspection *core.Inspection, result *roundResult, id int) string {
	if participation := findParticipation(inspection, result.Round); participation != nil {
		if participation.IsIdle {
			return "the round was idle, for a pause or a governance change"
		}
		if id >= len(participation.States) {
			return "it was not enrolled then"
		}
		return cmp.Or(stateDescriptions[participation.GetState(id)],
			exclusionDescriptions[participation.GetExclusion(id)])
	}
	if result.DropoutCount == 0 {
		return "it was on no roster, so it did not drop out"
	}
	return "this validator no longer holds the roster, so it cannot tell a dropout from an absence"
}

// findReceipt answers with status 404 only if no receipt can ever exist, and with 409 if it may later.
func findReceipt(inspection *core.Inspection, round uint64, query string) http.Handler {
	status := inspection.Status
	id, err := findWorkstation(inspection.Membership.Workstations, query)
	if err != nil {
		return newTextResponse(http.StatusBadRequest, "%v", err)
	}
	name := inspection.Membership.Workstations[id].Name
	if round > status.Round {
		return newTextResponse(http.StatusConflict, "round %d has not opened: this validator is in round %d",
			round, status.Round)
	}
	if status.IsLightGateway {
		return newTextResponse(http.StatusConflict, "a light gateway has no log; the receipt is in the directory of "+
			"%q, and on the dashboard of each validator", name)
	}
	start, entries := inspection.Log.ListRound(round)
	offset := auditlog.FindContribution(entries, name)
	summary := summarizeRound(entries)
	switch {
	case offset >= 0:
	case summary != nil:
		return newTextResponse(http.StatusNotFound, "%q was not credited in round %d: %s. %s", name, round,
			describeMissingCredit(inspection, &summary.result, id), describeOutcome(summary))
	case round == status.Round:
		return newTextResponse(http.StatusConflict, "%q is not credited so far in round %d, which is in progress",
			name, round)
	default:
		return newTextResponse(http.StatusConflict, "this validator is still fetching the log of round %d", round)
	}
	proof, err := inspection.Log.Prove(start+int64(offset), inspection.Checkpoint)
	if err != nil {
		return newTextResponse(http.StatusConflict,
			"the contribution is finalized, but the latest checkpoint does not prove it yet: %v", err)
	}
	// FindContribution has parsed it.
	contribution, _ := auditlog.ParseEntry[auditlog.Contribution](entries[offset], auditlog.TypeContribution)
	body := receipt{round, name, contribution.Hospital, contribution.SampleCount, *proof, inspection.Epochs}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(outcomeHeader, describeOutcome(summary))
		newJSONResponse(body).ServeHTTP(writer, request)
	})
}

package dashboard

import (
	"net/http"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
)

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
	round, err := strconv.ParseUint(query.Get("round"), 10, 64)
	if err != nil || round == 0 {
		newTextResponse(http.StatusBadRequest, "round is %.40q, expected a number from 1 on",
			query.Get("round")).ServeHTTP(writer, request)
		return
	}
	handler.serveInspection(writer, request, func(inspection *node.Inspection) http.Handler {
		return findReceipt(inspection, round, query.Get("workstation"))
	})
}

// findReceipt answers with status 404 only if no receipt can ever exist, and with 409 if it may later.
func findReceipt(inspection *node.Inspection, round uint64, name string) http.Handler {
	status := inspection.Status
	if !slices.ContainsFunc(inspection.Membership.Workstations, func(workstation membership.Workstation) bool {
		return workstation.Name == name
	}) {
		return newTextResponse(http.StatusBadRequest, "no workstation named %.200q was enrolled up to round %d",
			name, status.Round)
	}
	if round > status.Round {
		return newTextResponse(http.StatusConflict, "round %d has not opened: this validator is in round %d",
			round, status.Round)
	}
	start, entries := inspection.Log.ListRound(round)
	offset := auditlog.FindContribution(entries, name)
	switch {
	case offset >= 0:
	case summarizeRound(entries) != nil:
		return newTextResponse(http.StatusNotFound, "%q was not credited in round %d", name, round)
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
	return newJSONResponse(receipt{
		round, name, contribution.Hospital, contribution.SampleCount, *proof, inspection.Epochs,
	})
}

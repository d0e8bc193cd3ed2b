package dashboard

import (
	"encoding/json"
	"net/http"
	"slices"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/query/answer"
	"tavora.example/fedledger/internal/round"
)

// listAnsweredQueries returns those that the hospital has joined, oldest first. A light gateway knows none.
func listAnsweredQueries(inspection *core.Inspection) []round.StudyView {
	if inspection.Snapshot == nil {
		return nil
	}
	return slices.DeleteFunc(inspection.Snapshot.ListStudies(), func(study round.StudyView) bool {
		return study.Membership.GetQuery() == nil || !study.Membership.HasJoined(inspection.Status.Hospital) ||
			!study.HasTrainedModel()
	})
}

func listAnsweredQueryNames(inspection *core.Inspection) (names []string) {
	for _, study := range listAnsweredQueries(inspection) {
		names = append(names, study.Membership.GetName())
	}
	return names
}

// serveQuery suppresses small cells, because the page has no authentication.
func (handler *handler) serveQuery(writer http.ResponseWriter, request *http.Request) {
	name := request.URL.Query().Get("name")
	handler.serveInspection(writer, request, func(inspection *core.Inspection) http.Handler {
		if inspection.Status.IsLightGateway {
			return newTextResponse(http.StatusConflict, "a light gateway stores no answers; run "+
				"'fedledger query result NAME' for a query that this hospital has joined")
		}
		studies := listAnsweredQueries(inspection)
		index := slices.IndexFunc(studies, func(study round.StudyView) bool {
			return study.Membership.GetName() == name
		})
		if index < 0 {
			return newTextResponse(http.StatusNotFound, "this hospital has joined no answered query %q", name)
		}
		terms := studies[index].Membership.Terms
		key := answerKey{terms.Study, studies[index].Model}
		if response := handler.answers.findResponse(key); response != nil {
			return response
		}
		file := inspection.LoadArtifact(studies[index].Model)
		if file == nil {
			return newTextResponse(http.StatusServiceUnavailable, "this validator has not fetched the result yet")
		}
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			response := handler.answers.computeOnce(request.Context(), key, func() *answerResponse {
				return computeAnswer(terms, file)
			})
			if response != nil {
				setWriteDeadline(writer)
				response.ServeHTTP(writer, request)
			}
		})
	})
}

// answerResponse holds an answer's JSON, or the reason why there is none.
type answerResponse struct {
	body []byte
	err  error
}

func computeAnswer(terms *membership.Terms, file []byte) *answerResponse {
	definition, err := query.DecodeWithManifest(terms.Query.Definition, terms.Manifest)
	if err != nil {
		return &answerResponse{err: err}
	}
	result, err := answer.Compute(definition, file, true)
	if err != nil {
		return &answerResponse{err: err}
	}
	body, err := json.Marshal(result)
	return &answerResponse{body, err}
}

func (response *answerResponse) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	if response.err != nil {
		http.Error(writer, response.err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(response.body) // It fails only if the client has gone.
}

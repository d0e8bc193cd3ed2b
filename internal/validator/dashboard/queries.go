package dashboard

import (
	"net/http"
	"slices"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/protocol"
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
			!slices.ContainsFunc(study.Models, func(retained protocol.RetainedModel) bool { return retained.IsTrained })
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
		file := inspection.LoadArtifact(studies[index].Model)
		if file == nil {
			return newTextResponse(http.StatusServiceUnavailable, "this validator has not fetched the result yet")
		}
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var result *answer.Answer
			definition, err := query.DecodeWithManifest(terms.Query.Definition, terms.Manifest)
			if err == nil {
				result, err = answer.Compute(definition, file, true)
			}
			if err != nil {
				http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
				return
			}
			newJSONResponse(result).ServeHTTP(writer, request)
		})
	})
}

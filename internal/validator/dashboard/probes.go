package dashboard

import (
	"net/http"

	"tavora.example/fedledger/internal/core"
)

// NewProbeHandler returns the handler of /healthz and /readyz alone, for a port that other machines reach. Its
// responses name no hospital, so it accepts any Host header.
func NewProbeHandler(inspect func(visit func(*core.Inspection))) http.Handler {
	handler := &handler{Config: Config{Inspect: inspect}}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", handler.serveHealth)
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		handler.serveInspection(writer, request, func(inspection *core.Inspection) http.Handler {
			if CheckReadiness(inspection.Status) != nil {
				return newTextResponse(http.StatusServiceUnavailable, "not ready")
			}
			return newTextResponse(http.StatusOK, "ready")
		})
	})
	return routes
}

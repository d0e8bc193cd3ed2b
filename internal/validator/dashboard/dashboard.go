// Package dashboard is a validator's local HTTP endpoint: the read-only dashboard, health checks and Prometheus
// metrics.
//
// It has no authentication and changes nothing. It works only while it answers a request, so it costs an idle
// validator nothing, and no request reads more than a bounded number of rounds from the log.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/identity"
)

// KeyHeader holds the validator's public key in every response, which tells the validators of one machine apart.
const KeyHeader = "Fedledger-Validator-Key"

// inspectionTimeout is the longest wait for the event loop and the disk.
const inspectionTimeout = 5 * time.Second

// contentSecurityPolicy allows the page's own files and API only. Trusted Types make every HTML sink throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// Config holds the dependencies of the handler.
type Config struct {
	// Inspect never blocks. Unless the validator stops first, it calls visit on a goroutine that may read the log.
	Inspect func(visit func(*core.Inspection))
	Key     identity.PublicKey
	// Address is the configured host:port. Its host is accepted in the Host header.
	Address        string
	ConsortiumName string
	DataDirectory  string
}

type handler struct {
	Config
	history history
	answers answerCache
	slots   requestSlots
}

// NewHandler returns the handler of all routes.
func NewHandler(config Config) http.Handler {
	handler, routes := &handler{Config: config}, http.NewServeMux()
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid name.
	routes.Handle("GET /", http.FileServerFS(files))
	routes.HandleFunc("GET /healthz", handler.serveHealth)
	routes.HandleFunc("GET /readyz", handler.serveReadiness)
	routes.HandleFunc("GET /metrics", handler.serveMetrics)
	routes.HandleFunc("GET /api/state", handler.serveState)
	routes.HandleFunc("GET /api/query", handler.serveQuery)
	routes.HandleFunc("GET /api/receipt", handler.serveReceipt)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isHostAllowed(request.Host, config.Address) {
			http.Error(writer, fmt.Sprintf("Host is %q, expected localhost, an IP address or the host of "+
				"dashboard_address", request.Host), http.StatusForbidden)
			return
		}
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		header.Set(KeyHeader, config.Key.String())
		routes.ServeHTTP(writer, request)
	})
}

// isHostAllowed refuses DNS rebinding, which needs a name that an attacker controls. Any port passes, for tunnels.
func isHostAllowed(requestHost, configuredAddress string) bool {
	name := (&url.URL{Host: requestHost}).Hostname()
	_, err := netip.ParseAddr(name)
	return err == nil || strings.EqualFold(name, "localhost") ||
		name != "" && strings.EqualFold(name, (&url.URL{Host: configuredAddress}).Hostname())
}

// serveInspection answers request with the handler that build returns, or with status 503 after inspectionTimeout.
// build may read the log. Its result may not, and so a slow client never delays the validator's shutdown.
func (handler *handler) serveInspection(
	writer http.ResponseWriter, request *http.Request, build func(*core.Inspection) http.Handler,
) {
	ctx, cancel := context.WithTimeout(request.Context(), inspectionTimeout)
	defer cancel()
	responses := make(chan http.Handler, 1)
	// The inspection stays queued if the client leaves, so the slot is free only once both have finished.
	if releaseSlot, isAcquired := handler.slots.acquireSlot(ctx, request.Pattern, 2); isAcquired {
		defer releaseSlot()
		handler.Inspect(func(inspection *core.Inspection) {
			defer releaseSlot()
			if ctx.Err() == nil {
				responses <- build(inspection)
			}
		})
	}
	select {
	case response := <-responses:
		setWriteDeadline(writer)
		response.ServeHTTP(writer, request)
	case <-ctx.Done():
		http.Error(writer, fmt.Sprintf("the validator's event loop did not answer within %v, or %d earlier requests "+
			"for this path are still running", inspectionTimeout, maxRequestsPerRoute), http.StatusServiceUnavailable)
	}
}

func newTextResponse(statusCode int, format string, arguments ...any) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		writer.WriteHeader(statusCode)
		fmt.Fprintf(writer, format+"\n", arguments...)
	})
}

func newJSONResponse(value any) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has gone.
	})
}

func (handler *handler) serveHealth(writer http.ResponseWriter, request *http.Request) {
	handler.serveInspection(writer, request, func(*core.Inspection) http.Handler {
		return newTextResponse(http.StatusOK, "ok")
	})
}

func (handler *handler) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	handler.serveInspection(writer, request, func(inspection *core.Inspection) http.Handler {
		if err := CheckReadiness(inspection.Status); err != nil {
			return newTextResponse(http.StatusServiceUnavailable, "%v", err)
		}
		if count := inspection.Status.MissingEntryCount; count > 0 {
			return newTextResponse(http.StatusOK, "ready for workstations, but still fetching %d log entries", count)
		}
		return newTextResponse(http.StatusOK, "ready")
	})
}

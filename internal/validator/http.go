package validator

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/net/netutil"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/durable/descriptors"
	"tavora.example/fedledger/internal/validator/dashboard"
)

// These bound the memory of one port's requests. The header has room for the cookies of a sign-on proxy.
const (
	maxHTTPConnections = 512
	maxHTTPHeaderBytes = 64 << 10
)

// startHTTPServer serves handler on listener until stop is called.
func startHTTPServer(listener net.Listener, handler http.Handler) (stop func()) {
	listener = netutil.LimitListener(listener, min(descriptors.GetShares().HTTPConnections, maxHTTPConnections))
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHTTPHeaderBytes,
		ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute,
	}
	go func() { _ = server.Serve(listener) }()
	return func() {
		_ = server.Close()
		_ = listener.Close() // The server owns it only once Serve runs.
	}
}

// startProfiler serves Go's profiles under /debug/pprof/ at address until stop is called.
func startProfiler(address string) (stop func(), err error) {
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("pprof_address: %w", err)
	}
	return startHTTPServer(listener, routes), nil
}

// startDashboard serves package dashboard until stop is called. A port that is in use is only a warning, because it
// must not cost the consortium a vote. 'fedledger doctor' reports it.
func startDashboard(dashboardConfig dashboard.Config, nodeConfig core.Config, listener net.Listener) (stop func()) {
	dashboardConfig.Key, dashboardConfig.ConsortiumName = nodeConfig.Key.GetPublicKey(), nodeConfig.Genesis.Name
	var err error
	if listener == nil {
		listener, err = net.Listen("tcp", dashboardConfig.Address)
	}
	if err != nil {
		nodeConfig.Logger.Warn("the dashboard, health checks and metrics are off; change dashboard_address",
			"error", err)
		return func() {}
	}
	nodeConfig.Logger.Info("dashboard started", "url", "http://"+listener.Addr().String())
	return startHTTPServer(listener, dashboard.NewHandler(dashboardConfig))
}

package validator

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/validator/dashboard"
)

// startHTTPServer serves handler at address until stop is called.
func startHTTPServer(address string, handler http.Handler) (boundAddress net.Addr, stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }()
	return listener.Addr(), func() {
		_ = server.Close()
		_ = listener.Close() // The server owns it only once Serve runs.
	}, nil
}

// startProfiler serves Go's profiles under /debug/pprof/ at address until stop is called.
func startProfiler(address string) (stop func(), err error) {
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	if _, stop, err = startHTTPServer(address, routes); err != nil {
		return nil, fmt.Errorf("pprof_address: %w", err)
	}
	return stop, nil
}

// startDashboard serves package dashboard until stop is called. A port that is in use is only a warning, because it
// must not cost the consortium a vote. 'fedledger doctor' reports it.
func startDashboard(dashboardConfig dashboard.Config, nodeConfig node.Config) (stop func()) {
	dashboardConfig.Key, dashboardConfig.ConsortiumName = nodeConfig.Key.GetPublicKey(), nodeConfig.Genesis.Name
	address, stop, err := startHTTPServer(dashboardConfig.Address, dashboard.NewHandler(dashboardConfig))
	if err != nil {
		nodeConfig.Logger.Warn("the dashboard, health checks and metrics are off; change dashboard_address",
			"error", err)
		return func() {}
	}
	nodeConfig.Logger.Info("dashboard started", "url", "http://"+address.String())
	return stop
}

package runner

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// The paths of a machine's endpoint, in the order in which a merge requests them.
const (
	// readyPath answers once the machine's validators and workstations can start.
	readyPath = "/ready"
	// startPath is followed by the start time in RFC 3339 format.
	startPath = "/start/"
	partPath  = "/" + record.PartFileName
	// endPath tells the machine that its validators may stop.
	endPath = "/end"
)

const endpointTimeout = 10 * time.Second

var errMergeEnded = errors.New("the merge ended before the start, because another machine failed")

// machineEndpoint serves a merge over plain HTTP. It takes no input but the start time, and holds nothing secret.
type machineEndpoint struct {
	ready, available, ended chan struct{}
	startTimes              chan time.Time
	publishOnce, endOnce    sync.Once
	content                 []byte
	err                     error
}

func newMachineEndpoint() *machineEndpoint {
	return &machineEndpoint{
		ready: make(chan struct{}), available: make(chan struct{}), ended: make(chan struct{}),
		startTimes: make(chan time.Time, 1),
	}
}

// waitForStartTime reports the machine as ready, and returns the time that the merge chooses once all machines are.
func (endpoint *machineEndpoint) waitForStartTime(ctx context.Context) (time.Time, error) {
	close(endpoint.ready)
	select {
	case startAt := <-endpoint.startTimes:
		return startAt, nil
	case <-endpoint.ended:
		return time.Time{}, errMergeEnded
	case <-ctx.Done():
		return time.Time{}, context.Cause(ctx)
	}
}

// publish releases the waiting downloads with content, or with the reason why there is none.
func (endpoint *machineEndpoint) publish(content []byte, err error) {
	endpoint.publishOnce.Do(func() {
		endpoint.content = content
		endpoint.err = err
		close(endpoint.available)
	})
}

func (endpoint *machineEndpoint) writePart(writer http.ResponseWriter) {
	if endpoint.err != nil {
		http.Error(writer, endpoint.err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = writer.Write(endpoint.content) // The merge reports a broken download.
}

func (endpoint *machineEndpoint) serve(listener net.Listener) (stop func()) {
	router := http.NewServeMux()
	router.HandleFunc("GET "+readyPath, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-endpoint.ready:
		case <-endpoint.available:
			endpoint.writePart(writer)
		}
	})
	router.HandleFunc("GET "+startPath+"{time}", func(writer http.ResponseWriter, request *http.Request) {
		startAt, err := time.Parse(time.RFC3339Nano, request.PathValue("time"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		select {
		case endpoint.startTimes <- startAt:
		default:
		}
	})
	router.HandleFunc("GET "+partPath, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-endpoint.available:
			endpoint.writePart(writer)
		}
	})
	router.HandleFunc("GET "+endPath, func(http.ResponseWriter, *http.Request) {
		endpoint.endOnce.Do(func() { close(endpoint.ended) })
	})
	server := &http.Server{Handler: router, ReadHeaderTimeout: endpointTimeout}
	go func() { _ = server.Serve(listener) }()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), endpointTimeout)
		defer cancel()
		_ = server.Shutdown(ctx)
	}
}

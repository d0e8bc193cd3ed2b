package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

const (
	// maxSocketPathBytes is the limit of macOS; that of Linux is 107.
	maxSocketPathBytes = 103
	// shutdownTimeout lets a response in progress reach the trainer.
	shutdownTimeout = time.Second
)

// assignment is a task on offer. Any number of requests may fetch it, so a restarted trainer can still finish the
// round, and the first complete update ends it.
type assignment struct {
	task
	trained               []byte
	isFetched, isAnswered bool
}

// socketTrainer serves a trainer over HTTP on a Unix socket.
type socketTrainer struct {
	directory Directory
	server    *http.Server
	cancel    context.CancelFunc

	mutex sync.Mutex
	// changed is closed and replaced whenever a field below changes.
	changed      chan struct{}
	waitingCount int
	// wasFetched reports that the last task was fetched, so its trainer is expected back even if it is still busy.
	wasFetched bool
	assignment *assignment
	// offeredRound is the round of the latest assignment, and reportedRound that of the latest outcome.
	offeredRound, reportedRound uint64
}

func newSocketTrainer(directory Directory) (*socketTrainer, error) {
	path := directory.GetSocketPath()
	if len(path) > maxSocketPathBytes {
		return nil, fmt.Errorf("socket path %s has %d bytes, expected at most %d: use a shorter or relative "+
			"--directory", path, len(path), maxSocketPathBytes)
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	// The directory's mode excludes other users until this call.
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	trainer := &socketTrainer{directory: directory, cancel: cancel, changed: make(chan struct{})}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/task", trainer.serveTask)
	mux.HandleFunc("PUT /v1/rounds/{round}/update", trainer.serveUpdate)
	trainer.server = &http.Server{Handler: mux, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { _ = trainer.server.Serve(listener) }() // It ends with close.
	return trainer, nil
}

func (trainer *socketTrainer) close() {
	trainer.cancel()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	_ = trainer.server.Shutdown(ctx)
	_ = trainer.server.Close()
}

func (trainer *socketTrainer) changeState(change func()) {
	trainer.mutex.Lock()
	defer trainer.mutex.Unlock()
	change()
	close(trainer.changed)
	trainer.changed = make(chan struct{})
}

// waitUntil calls isDone, with the mutex held, after each change until it returns true.
func (trainer *socketTrainer) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		trainer.mutex.Lock()
		hasEnded, changed := isDone(), trainer.changed
		trainer.mutex.Unlock()
		if hasEnded {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (trainer *socketTrainer) waitUntilAvailable(ctx context.Context) error {
	return trainer.waitUntil(ctx, func() bool { return trainer.waitingCount > 0 || trainer.wasFetched })
}

func (trainer *socketTrainer) train(ctx context.Context, task task) (trained []byte, err error) {
	offered := &assignment{task: task}
	trainer.changeState(func() { trainer.assignment, trainer.offeredRound = offered, task.round })
	err = trainer.waitUntil(ctx, func() bool { return offered.isAnswered })
	trainer.changeState(func() {
		trained, offered.trained, offered.isAnswered = offered.trained, nil, true
		trainer.assignment, trainer.wasFetched = nil, offered.isFetched
	})
	return trained, err
}

func (trainer *socketTrainer) reportOutcome(round uint64) {
	trainer.changeState(func() { trainer.reportedRound = round })
}

// serveTask waits for a task of a round later than after_round.
func (trainer *socketTrainer) serveTask(writer http.ResponseWriter, request *http.Request) {
	afterRound, err := strconv.ParseUint(cmp.Or(request.FormValue("after_round"), "0"), 10, 64)
	if err != nil {
		http.Error(writer, "after_round: "+err.Error(), http.StatusBadRequest)
		return
	}
	var fetched task
	trainer.changeState(func() { trainer.waitingCount++ })
	err = trainer.waitUntil(request.Context(), func() bool {
		offered := trainer.assignment
		if offered == nil || offered.isAnswered || offered.round <= afterRound {
			return false
		}
		fetched, offered.isFetched = offered.task, true
		return true
	})
	trainer.changeState(func() { trainer.waitingCount-- })
	if err != nil {
		http.Error(writer, "the agent is stopping", http.StatusServiceUnavailable)
		return
	}
	for name, value := range map[string]any{
		"Content-Type":       "application/octet-stream",
		"Content-Length":     len(fetched.model),
		"Fedledger-Round":    fetched.round,
		"Fedledger-Seed":     fetched.seed,
		"Fedledger-Deadline": fetched.deadline.Unix(),
		"Fedledger-Is-Last":  fetched.isLast,
	} {
		writer.Header().Set(name, fmt.Sprint(value))
	}
	for _, field := range fetched.studyFields {
		writer.Header().Set(field.header, field.value)
	}
	_, _ = writer.Write(fetched.model) // A trainer that disconnects may ask again.
}

// serveUpdate accepts the round's first update and answers each with the round's outcome, once that is on disk.
func (trainer *socketTrainer) serveUpdate(writer http.ResponseWriter, request *http.Request) {
	round, err := strconv.ParseUint(request.PathValue("round"), 10, 64)
	if err == nil {
		err = trainer.acceptUpdate(round, request)
	}
	// A client that is still sending would not see the response.
	_, _ = io.Copy(io.Discard, request.Body)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if trainer.waitUntil(request.Context(), func() bool {
		return round != trainer.offeredRound || round <= trainer.reportedRound
	}) != nil {
		http.Error(writer, "the agent is stopping", http.StatusServiceUnavailable)
		return
	}
	record, err := trainer.directory.LoadRecord(round)
	if errors.Is(err, fs.ErrNotExist) {
		record = &Record{
			Version: recordVersion,
			Round:   round,
			Outcome: OutcomeAbsent,
			Reason:  "the agent has not checked in for this round",
		}
	} else if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(record) // The record is on disk for a trainer that has disconnected.
}

func (trainer *socketTrainer) acceptUpdate(round uint64, request *http.Request) error {
	trainer.mutex.Lock()
	offered := trainer.assignment
	isExpected := offered != nil && offered.round == round && !offered.isAnswered
	trainer.mutex.Unlock()
	if !isExpected {
		return nil
	}
	trained, err := offered.readTrainedFile(request.Body, request.ContentLength)
	if err != nil {
		return err
	}
	trainer.changeState(func() {
		if !offered.isAnswered {
			offered.trained, offered.isAnswered = trained, true
		}
	})
	return nil
}

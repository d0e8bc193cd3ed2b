package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxSocketPathBytes is the limit of macOS; that of Linux is 107.
	maxSocketPathBytes = 103
	// shutdownTimeout lets a response in progress reach the trainer.
	shutdownTimeout = time.Second
	maxFailureBytes = 500
)

// assignment is a task on offer. Any number of requests may fetch it, so a restarted trainer can still finish the
// round, and the first complete update ends it.
type assignment struct {
	task
	offerState *offerState
	trained    []byte
	// failure is the error that the trainer has reported in place of trained.
	failure                error
	isWithheld, isAnswered bool
	// needsSlot keeps the task from being fetched.
	needsSlot bool
	// watcherCount counts the requests that wait for the task's end. wasWatched reports one since the last fetch.
	watcherCount int
	wasWatched   bool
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
	// offeredRound is the round of the latest assignment.
	offeredRound uint64
	// offers is oldest first.
	offers []*offerState
	timer  runTimer
}

func listenOnSocket(path string) (net.Listener, error) {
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
	return listener, nil
}

// newSocketTrainer takes the result that an earlier process has accepted, or nil. reportOutcome must follow for that.
func newSocketTrainer(
	directory Directory, listen func(Directory) net.Listener, stored *heldUpdate,
) (*socketTrainer, error) {
	var listener net.Listener
	if listen != nil {
		listener = listen(directory)
	}
	if listener == nil {
		var err error
		listener, err = listenOnSocket(directory.GetSocketPath())
		if err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	trainer := &socketTrainer{directory: directory, cancel: cancel, changed: make(chan struct{})}
	if stored != nil {
		updateHash := maphash.Bytes(updateSeed, stored.trained)
		trainer.addOffer(&offerState{number: stored.Round, hasUpdate: true, updateHash: updateHash})
	}
	trainer.server = &http.Server{
		Handler: trainer.newHandler(), BaseContext: func(net.Listener) context.Context { return ctx },
	}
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
	trainer.announceChange()
}

// announceChange needs the mutex.
func (trainer *socketTrainer) announceChange() {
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

func (trainer *socketTrainer) waitUntilAvailable(ctx context.Context) (hasReturned bool, err error) {
	var unfinishedRound uint64
	err = trainer.waitUntil(ctx, func() bool {
		isAvailable := trainer.waitingCount > 0 || trainer.wasFetched
		unfinishedRound = trainer.timer.round
		hasReturned = hasReturned || !isAvailable && trainer.offeredRound > 0
		return isAvailable
	})
	switch {
	case err == nil:
		return hasReturned, nil
	case unfinishedRound != 0:
		return false, fmt.Errorf("no trainer asked for a task: the one of round %d still runs, hangs or has exited",
			unfinishedRound)
	}
	return false, errors.New("no trainer connected to the socket")
}

func (trainer *socketTrainer) train(ctx context.Context, task task) (trained []byte, err error) {
	offered := &assignment{task: task, offerState: &offerState{number: task.round}, needsSlot: task.slotRequest != nil}
	trainer.changeState(func() {
		trainer.assignment, trainer.offeredRound = offered, task.round
		trainer.addOffer(offered.offerState)
	})
	slotContext, stopHolding := context.WithCancel(ctx)
	var holder errgroup.Group
	if task.slotRequest != nil {
		holder.Go(func() error { return trainer.holdSlotWhilePresent(slotContext, offered) })
	}
	err = trainer.waitUntil(ctx, func() bool { return offered.isAnswered })
	stopHolding()
	slotErr := holder.Wait()
	trainer.changeState(func() {
		switch {
		case err == nil || offered.offerState.isFetched:
			err = cmp.Or(err, offered.failure)
		case offered.isWithheld:
			err = errTaskWithheld
		default:
			err = cmp.Or(slotErr, errTaskNotRequested)
		}
		trained, offered.trained, offered.isAnswered = offered.trained, nil, true
		trainer.assignment, trainer.wasFetched = nil, offered.offerState.isFetched
	})
	return trained, err
}

func (*socketTrainer) waitUntilIdle() {}

func (trainer *socketTrainer) accessTimer(access func(*runTimer)) {
	trainer.changeState(func() { access(&trainer.timer) })
}

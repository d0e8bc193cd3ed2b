package operator

import (
	"context"
	"errors"
	"syscall"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const (
	// listenTimeout is the time that a starting process needs to open its port. It delays the error of a stopped one.
	listenTimeout = 3 * time.Second
	// catchUpTimeout covers the wait for the peers of a restart or an upgrade.
	catchUpTimeout = 15 * time.Second
)

// retryDuringStartup repeats query while the hospital's process starts, so that a script can follow a restart with a
// governance command.
func retryDuringStartup(
	ctx context.Context, query func() (*protocol.Response, error),
) (*protocol.Response, error) {
	for startedAt := time.Now(); ; {
		response, err := query()
		var timeout time.Duration
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal &&
			refusal.Code == protocol.RefusalUnavailable {
			timeout = catchUpTimeout
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			timeout = listenTimeout
		}
		if time.Since(startedAt) >= timeout || waitForDelay(ctx, pollInterval) != nil {
			return response, err
		}
	}
}

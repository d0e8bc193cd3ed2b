package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

var errFileTooLarge = errors.New("oversized file")

// task is what a trainer receives in one round.
type task struct {
	// round is the task's number.
	round uint64
	// model is the canonical safetensors file, after ExpandTies.
	model []byte
	// evaluatedModel is that of a query, and archive is the delivered code in which a command runs. Each may be nil.
	evaluatedModel, archive []byte

	deadline time.Time
	// seed has 32 bits because NumPy and scikit-learn accept no more.
	seed   uint32
	isLast bool
	// studyFields is the result of listStudyFields.
	studyFields []taskField
	// slotRequest, if not nil, precedes the run and replaces deadline.
	slotRequest *slotRequest
	// uploadDeadline holds the end of uploads, as one validator states it, once the roster is sealed. If
	// isInAdvance, it holds the earliest end of check-in.
	uploadDeadline *atomic.Pointer[time.Time]
	isInAdvance    bool
	// nextUploadDeadline is that of the study's next task, if this one isInAdvance and its round gets no result.
	nextUploadDeadline time.Time
	// firstRunLimit is the training time if trackFirstRun applies, and else 0. A longer run has hung.
	firstRunLimit time.Duration
}

// trainer turns a global model into a trained one. The agent calls it from one goroutine.
type trainer interface {
	// waitUntilAvailable waits until a check-in is likely to be followed by an update. hasReturned reports a trainer
	// that has come back from an earlier round during the wait.
	waitUntilAvailable(ctx context.Context) (hasReturned bool, err error)
	// train returns the trained file, which is not yet validated. It returns promptly once ctx ends.
	train(ctx context.Context, task task) ([]byte, error)
	// waitUntilIdle waits for the processes of the latest run, as far as the agent owns them.
	waitUntilIdle()
	// reportOutcome follows the saved outcome of a task, or its withdrawal. Only the first call after train counts.
	reportOutcome(use resultUse)
	// accessTimer may be called during train.
	accessTimer(access func(*runTimer))
	close()
}

// resultUse states what has become of a trainer's result.
type resultUse struct {
	task uint64
	// round is the one whose record has the outcome. It is 0 if the task was withdrawn, for the reason withdrawal.
	round      uint64
	withdrawal error
	// isSubmitted is set once the result is masked. Any credit without it is that of another update.
	isSubmitted bool
}

// readTrainedFile reads sizeBytes from reader. The limit admits F64 tensors in place of F16 and extra metadata, so
// that such a file is refused with the tensor's name instead of its size.
func (task task) readTrainedFile(reader io.Reader, sizeBytes int64) ([]byte, error) {
	if sizeBytes < 0 {
		return nil, errors.New("the update has no Content-Length")
	}
	if limit := 4*int64(len(task.model)) + 1<<20; sizeBytes > limit {
		return nil, fmt.Errorf("%w: it has %d bytes, expected at most %d for a model of %d bytes (omit tied copies)",
			errFileTooLarge, sizeBytes, limit, len(task.model))
	}
	trained := make([]byte, sizeBytes)
	if count, err := io.ReadFull(reader, trained); err != nil {
		return nil, fmt.Errorf("the trained file ended after %d of %d bytes: %w", count, sizeBytes, err)
	}
	return trained, nil
}

// estimateTaskDeadline returns the earlier of the estimates by the local clock and by the gateway's, on which a period
// ends at periodEnd. One wrong clock therefore never makes the deadline late.
func estimateTaskDeadline(now, periodEnd time.Time, submitTimeout, roundPeriod time.Duration) time.Time {
	deadline := estimateDeadline(now, submitTimeout, roundPeriod)
	if period := roundPeriod.Milliseconds(); period > 0 {
		offset := time.Duration(periodEnd.UnixMilli()%period) * time.Millisecond
		gatewayDeadline := estimateDeadline(now.Add(-offset), submitTimeout, roundPeriod).Add(offset)
		if gatewayDeadline.Before(deadline) {
			return gatewayDeadline
		}
	}
	return deadline
}

// estimateDeadline returns the time by which training should end in a round whose roster is not sealed before now.
// That is the earliest end of uploads, less a tenth of submitTimeout for masking and the upload.
func estimateDeadline(now time.Time, submitTimeout, roundPeriod time.Duration) time.Time {
	end := now.UnixMilli() + submitTimeout.Milliseconds()
	if period := roundPeriod.Milliseconds(); period > 0 {
		end = max(end, (now.UnixMilli()/period+1)*period)
	}
	return time.UnixMilli(end).Add(-submitTimeout / 10)
}

// subtractCutoffLead moves deadline, a result of estimateDeadline, earlier by lead. That takes at most half of the time
// until the end of uploads, which is less than half a period in a round that opens late in its period.
func subtractCutoffLead(now, deadline time.Time, lead, submitTimeout time.Duration) time.Time {
	return deadline.Add(-min(lead, (deadline.Sub(now)+submitTimeout/10)/2))
}

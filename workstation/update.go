package workstation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/transport"
)

// ErrReleased reports a submission of an update after Release.
var ErrReleased = errors.New("the update has been released")

// maxCountersignCount bounds the work that one gateway can ask for. An honest one rebuilds a batch only to remove a
// member or after a rejection.
const maxCountersignCount = 2 * membership.MaxBatchSize

// Update is a masked update. Until Release it holds 4 bytes for each parameter, or 12 with two mask layers.
type Update struct {
	round         *Round
	masked        *submission.Update
	clipping      *Clipping
	normLevels    model.NormLevels
	tensorFormats model.TensorFormats
	// hasCountersigned is false as long as no batch can credit the update.
	hasCountersigned atomic.Bool
	receipt          atomic.Pointer[Receipt]

	mutex      sync.Mutex
	buffer     *[]int32
	userCount  int
	isReleased bool
}

// Submit uploads the update, through other gateways if need be, and returns its verified receipt. However often it
// is uploaded, it is credited once. A later call returns the same receipt, or resumes after OutcomeUnknown.
func (update *Update) Submit(ctx context.Context) (*Receipt, error) {
	if receipt := update.receipt.Load(); receipt != nil {
		return receipt, nil
	}
	client := update.round.client
	round := update.round.GetNumber()
	receipt, err := update.upload(func(options operation) (*Receipt, error) {
		return runWithFailover(ctx, client, options, update.newUploadExchange())
	})
	if _, isFinal := errors.AsType[*OutcomeError](err); !isFinal || !update.hasCountersigned.Load() {
		return receipt, err
	}
	// Gateways take no more uploads, but a batch that is already countersigned may still be finalized.
	receipt, receiptErr := client.fetchReceipt(ctx, round, false)
	switch GetOutcome(receiptErr) {
	case OutcomeFinalized:
		return update.keepFirstReceipt(receipt), nil
	case OutcomeUnknown, OutcomeRoundAborted:
		return nil, receiptErr
	default:
		return nil, err
	}
}

// SubmitTo makes one attempt through the validator of hospital. Its error is that validator's claim and so never an
// *OutcomeError; Submit and Client.GetReceipt give the outcome.
func (update *Update) SubmitTo(ctx context.Context, hospital string) (*Receipt, error) {
	client := update.round.client
	validators := slices.Concat(client.trust.GetValidators(), client.trust.GetStandbys())
	index := slices.IndexFunc(validators, func(candidate validator) bool { return candidate.Hospital == hospital })
	if index < 0 {
		return nil, fmt.Errorf("hospital %q has no validator on the ledger", hospital)
	}
	ctx, cancel := client.pool.bindContext(ctx)
	defer cancel()
	return update.upload(func(options operation) (*Receipt, error) {
		receipt, err := runAtValidator(ctx, client, options, validators[index], update.newUploadExchange())
		if err != nil {
			return nil, fmt.Errorf("round %d: %s through hospital %q: %w", options.round, options.name, hospital, err)
		}
		return receipt, nil
	})
}

// upload keeps the buffer out of the pool while run uses it.
func (update *Update) upload(run func(operation) (*Receipt, error)) (*Receipt, error) {
	update.mutex.Lock()
	if update.isReleased {
		update.mutex.Unlock()
		return nil, ErrReleased
	}
	update.userCount++
	update.mutex.Unlock()
	defer update.changeState(func() { update.userCount-- })
	update.round.stopEarlyProbes()
	opening := update.round.opening
	receipt, err := run(operation{
		name: "submit the update", round: update.round.GetNumber(), proveRefusal: update.round.proveEnd,
		stallTimeout: max(time.Duration(opening.Settings.GracePeriod), update.round.client.pool.silenceTimeout),
		phaseEnd:     update.round.getUploadEnd(), uploadRound: update.round,
	})
	if err != nil {
		return nil, err
	}
	return update.keepFirstReceipt(receipt), nil
}

func (update *Update) keepFirstReceipt(receipt *Receipt) *Receipt {
	update.receipt.CompareAndSwap(nil, receipt)
	return update.receipt.Load()
}

// Release recycles the memory of the update once the submissions in progress have ended.
func (update *Update) Release() { update.changeState(func() { update.isReleased = true }) }

func (update *Update) changeState(change func()) {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	change()
	if update.userCount > 0 || update.buffer == nil {
		return
	}
	if update.isReleased || update.receipt.Load() != nil {
		update.masked.EraseSecrets()
	}
	if update.isReleased {
		bufferPool.Put(update.buffer)
		update.buffer = nil
		update.masked = nil
	}
}

// newUploadExchange returns an exchange whose attempts at one gateway continue each other's upload. Each gateway gets
// its own ID, so a faulty one that has the workstation's key cannot replace the upload at another.
func (update *Update) newUploadExchange() exchange[*Receipt] {
	var uploadIDs sync.Map
	return func(ctx context.Context, attempt *attempt) (*Receipt, error) {
		uploadID, _ := uploadIDs.LoadOrStore(attempt.target.Key, rand.Uint64())
		return update.attemptUpload(ctx, attempt, uploadID.(uint64))
	}
}

// attemptUpload runs the upload exchange with one gateway.
func (update *Update) attemptUpload(ctx context.Context, attempt *attempt, uploadID uint64) (*Receipt, error) {
	round := update.round.GetNumber()
	pool := attempt.client.pool
	ctx = transport.WithProgressHandler(ctx, func(transport.Progress) {
		pool.reportEvent(attempt.state.RecordQueueProgress)
	})
	response, err := update.beginUpload(ctx, attempt, uploadID)
	if err == nil && response.Proof == nil {
		response, err = update.finishUpload(ctx, attempt, response)
	}
	if err != nil {
		return nil, err
	}
	if response.Proof == nil && response.Commitment != nil {
		return update.countersignBatches(ctx, attempt, response)
	}
	return update.round.client.verifyReceipt(response, round)
}

// countersignBatches answers the commitment in response and those that follow it, up to the receipt.
func (update *Update) countersignBatches(
	ctx context.Context, attempt *attempt, response *protocol.Response,
) (*Receipt, error) {
	round := update.round
	var isOpen bool
	round.client.pool.reportEvent(func(time.Time) { isOpen = attempt.state.Commit() })
	if !isOpen {
		return nil, errWithdrawn
	}
	for count := 0; response.Proof == nil && response.Commitment != nil && count < maxCountersignCount; count++ {
		request, err := update.masked.Countersign(response.Commitment)
		if errors.Is(err, layerproof.ErrMemoryFault) {
			// The update itself is damaged, so no other gateway could accept it.
			return nil, newOutcomeError(OutcomeRefused, round.GetNumber(), err)
		}
		if err != nil {
			return nil, err
		}
		update.hasCountersigned.Store(true)
		response, err = attempt.call(ctx, request)
		if err != nil {
			return nil, err
		}
	}
	return round.client.verifyReceipt(response, round.GetNumber())
}

func (update *Update) beginUpload(ctx context.Context, attempt *attempt, uploadID uint64) (*protocol.Response, error) {
	request := protocol.Request{Operation: protocol.BeginUpload, Round: update.round.GetNumber(), UploadID: uploadID}
	attempt.client.pool.mutex.Lock()
	request.IsRepeated = attempt.state.IsRepeatedUpload()
	attempt.client.pool.mutex.Unlock()
	// The norm says something about the training data, so only the own hospital learns it, and only if it is needed.
	if attempt.isAtOwnGateway() && update.round.opening.Settings.HasAdaptiveLimits() {
		request.NormLevels = update.normLevels
		request.TensorFormats = update.tensorFormats
	}
	return attempt.call(ctx, request)
}

// finishUpload sends the bytes that the gateway lacks according to response, its answer to BeginUpload.
func (update *Update) finishUpload(
	ctx context.Context, attempt *attempt, response *protocol.Response,
) (*protocol.Response, error) {
	remainder, err := update.masked.GetRemainder(response.ReceivedBytes)
	if err != nil {
		return nil, err
	}
	pool := attempt.client.pool
	pool.reportEvent(attempt.state.RecordUploadStart)
	// The stated time counts from the last byte, and is capped so that a faulty gateway cannot hold the update.
	maxWait := submission.GetMaxReceiptWithin(&update.round.opening.Settings, attempt.isAtOwnGateway())
	receiptWithin := min(response.ReceiptWithin, maxWait)
	body := &observedBody{
		body: remainder, offset: response.ReceivedBytes,
		onFirstStep: sync.OnceFunc(func() {
			pool.reportEvent(func(time.Time) { attempt.state.RecordUploadProgress(response.ReceivedBytes) })
		}),
		onWritten: func() {
			pool.reportEvent(func(now time.Time) { attempt.state.RecordUploadEnd(now, receiptWithin) })
		},
	}
	request := protocol.Request{Operation: protocol.FinishUpload, Round: update.round.GetNumber()}
	return attempt.callWithBody(ctx, request, update.masked.GetSizeBytes()-response.ReceivedBytes, body)
}

// observedBody calls onFirstStep while offset has reached protocol.UploadStepBytes, and onWritten after the last byte
// of body.
type observedBody struct {
	body                   io.WriterTo
	offset                 int
	onFirstStep, onWritten func()
	destination            io.Writer
}

// WriteTo implements io.WriterTo.
func (observed *observedBody) WriteTo(writer io.Writer) (int64, error) {
	observed.destination = writer
	observed.advanceOffset(0)
	count, err := observed.body.WriteTo(observed)
	if err == nil {
		observed.onWritten()
	}
	return count, err
}

// Write implements io.Writer.
func (observed *observedBody) Write(data []byte) (int, error) {
	count, err := observed.destination.Write(data)
	observed.advanceOffset(count)
	return count, err
}

func (observed *observedBody) advanceOffset(sizeBytes int) {
	observed.offset += sizeBytes
	if observed.offset >= protocol.UploadStepBytes {
		observed.onFirstStep()
	}
}

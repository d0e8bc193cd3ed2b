package transport

import (
	"context"
	"sync"
	"time"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

const (
	// downlinkByteTime is that of 10 Mbit/s, the slowest link of a light gateway.
	downlinkByteTime = 800 * time.Nanosecond
	// A chunk of at least 16 KiB has a stamp and TLS headers, and is answered with two heartbeats.
	bytesPerControlByte = 64
	// eventBytesPerWorkstation holds two copies of a workstation's enrollment, admission and credit.
	eventBytesPerWorkstation = 1 << 10
	// maxSurplusAnswerBytes lets a connection outlive a few repeated small answers.
	maxSurplusAnswerBytes = 64 << 10
)

// downlinkLimiter keeps f validators from filling the link of a light gateway. The bytes that the gateway has not
// caused itself are charged as time of the link. A validator in debt is not read, so its bytes wait behind TCP's
// receive window. A nil limiter limits nothing.
type downlinkLimiter struct {
	work *ratelimit.Work

	mutex sync.Mutex
	// answers holds what the validator may still send for each request, by the kind of the answer.
	answers map[wire.Kind]*answerAllowance
	// roundBytes is what it may send as grants and events until the round ends.
	roundBytes int
}

type answerAllowance struct {
	sizeBytes int
	// declinedAt is zero while the answer is awaited.
	declinedAt time.Time
}

// recordSent takes each message to the validator. answerKind is 0 unless that is a request.
func (limiter *downlinkLimiter) recordSent(message wire.Message, answerKind wire.Kind, maxAnswerBytes int) {
	if limiter == nil {
		return
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.roundBytes += message.GetSize() / bytesPerControlByte
	if answerKind != 0 {
		limiter.answers[answerKind] = &answerAllowance{sizeBytes: maxAnswerBytes + maxAnswerBytes/bytesPerControlByte}
	}
	if message.Kind == wire.KindDecline {
		kind, err := wire.DecodeHeader[wire.Kind](message)
		if err == nil && limiter.answers[*kind] != nil {
			limiter.answers[*kind].declinedAt = time.Now()
		}
	}
}

func (limiter *downlinkLimiter) recordReceived(kind wire.Kind) {
	if limiter == nil {
		return
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	delete(limiter.answers, kind)
}

func (limiter *downlinkLimiter) startRound(workstationCount int) {
	if limiter == nil {
		return
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.roundBytes = workstationCount * eventBytesPerWorkstation
}

// spendAllowances returns how many of length bytes the gateway has not caused.
func (limiter *downlinkLimiter) spendAllowances(length int) (surplusBytes int) {
	if limiter == nil {
		return 0
	}
	spendBytes := func(availableBytes *int) {
		spentBytes := min(length, *availableBytes)
		length -= spentBytes
		*availableBytes -= spentBytes
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	for _, allowance := range limiter.answers {
		// A declined answer may be on its way, and is still of use if it comes first.
		if allowance.declinedAt.IsZero() || time.Since(allowance.declinedAt) < reverseIdleTimeout {
			spendBytes(&allowance.sizeBytes)
		}
	}
	spendBytes(&limiter.roundBytes)
	return length
}

// chargeRead returns once the validator has paid for its earlier reads, or ctx ends.
func (limiter *downlinkLimiter) chargeRead(ctx context.Context, length int) {
	surplusTime := time.Duration(limiter.spendAllowances(length)) * downlinkByteTime
	if surplusTime > 0 {
		_ = limiter.work.WaitAndCharge(ctx, surplusTime) // The socket closes with ctx.
	}
}

// limitReads returns the function that takes the length of each read from a reverse connection. One that carries only
// answers is closed instead of delayed, or an honest validator's second copy of a model would delay its heartbeats for
// 20 minutes. It is dialed again only for a new request.
func (limiter *downlinkLimiter) limitReads(ctx context.Context, connection *Connection) func(length int) {
	if connection.lane == wire.LaneConsensus {
		return func(length int) { limiter.chargeRead(ctx, length) }
	}
	totalSurplusBytes := 0
	return func(length int) {
		surplusBytes := limiter.spendAllowances(length)
		totalSurplusBytes += surplusBytes
		if totalSurplusBytes > maxSurplusAnswerBytes {
			_ = connection.socket.Close()
		} else if surplusBytes > 0 {
			limiter.work.Charge(time.Duration(surplusBytes) * downlinkByteTime)
		}
	}
}

package dashboard

import (
	"context"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// maxCachedAnswerBytes bounds all cached answers but the latest.
const maxCachedAnswerBytes = 64 << 20

// answerKey identifies an answer, because the terms of a query are final.
type answerKey struct {
	study  membership.StudyID
	result wire.Digest
}

type cachedAnswer struct {
	key      answerKey
	response *answerResponse
}

// answerCache computes one answer at a time, because the intervals of one with noise can take all cores for seconds.
// The zero value is empty.
type answerCache struct {
	mutex sync.Mutex
	// answers is oldest first, and sizeBytes is the sum of their bodies' lengths.
	answers   []cachedAnswer
	sizeBytes int
	// computationDone is nil unless an answer is being computed.
	computationDone chan struct{}
}

// findResponse returns nil unless the answer is cached.
func (cache *answerCache) findResponse(key answerKey) *answerResponse {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.findResponseLocked(key)
}

func (cache *answerCache) findResponseLocked(key answerKey) *answerResponse {
	index := slices.IndexFunc(cache.answers, func(cached cachedAnswer) bool { return cached.key == key })
	if index < 0 {
		return nil
	}
	return cache.answers[index].response
}

// computeOnce returns the cached answer or the result of compute, or nil if ctx ends during another computation. Its
// own computation continues after ctx ends, so that the client's retry finds the result.
func (cache *answerCache) computeOnce(
	ctx context.Context, key answerKey, compute func() *answerResponse,
) (response *answerResponse) {
	for {
		cache.mutex.Lock()
		response = cache.findResponseLocked(key)
		done := cache.computationDone
		if response == nil && done == nil {
			cache.computationDone = make(chan struct{})
		}
		cache.mutex.Unlock()
		if response != nil {
			return response
		}
		if done == nil {
			defer func() { cache.finishComputation(key, response) }()
			return compute()
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil
		}
	}
}

// finishComputation stores response, which is nil after a panic.
func (cache *answerCache) finishComputation(key answerKey, response *answerResponse) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	close(cache.computationDone)
	cache.computationDone = nil
	if response == nil {
		return
	}
	for cache.sizeBytes > maxCachedAnswerBytes {
		cache.sizeBytes -= len(cache.answers[0].response.body)
		cache.answers = slices.Delete(cache.answers, 0, 1)
	}
	cache.answers = append(cache.answers, cachedAnswer{key, response})
	cache.sizeBytes += len(response.body)
}

package fleet

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAnswersWaitForABufferInOrderOfRoundAndWorkstation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newAnswerQueue(1, func() int { return 0 })
		queue.freeBuffers = nil
		var actual []answerKey
		for _, key := range []answerKey{{2, 0}, {1, 7}, {1, 3}} {
			go func() { _ = queue.borrowBuffer(t.Context(), key, func([]int32) { actual = append(actual, key) }) }()
			synctest.Wait()
		}
		queue.changeState(func() { queue.freeBuffers = [][]int32{nil} })
		synctest.Wait()
		if expected := []answerKey{{1, 3}, {1, 7}, {2, 0}}; !slices.Equal(actual, expected) {
			t.Errorf("the order is %v, expected %v", actual, expected)
		}
	})
}

func TestAnswersYieldToTheWorkOfARound(t *testing.T) {
	for busyRound, expectedCount := range map[int]int32{0: 4, 2: 1, 3: 2, 4: 4} {
		synctest.Test(t, func(t *testing.T) {
			queue := newAnswerQueue(1, func() int { return busyRound })
			queue.bufferCount = 4
			queue.freeBuffers = queue.freeBuffers[:4]
			var runningCount atomic.Int32
			for workstation := range 4 {
				go func() {
					_ = queue.borrowBuffer(t.Context(), answerKey{1, workstation}, func([]int32) {
						runningCount.Add(1)
						<-t.Context().Done()
					})
				}()
			}
			synctest.Wait()
			if actual := runningCount.Load(); actual != expectedCount {
				t.Errorf("%d answers run while round %d is busy, expected %d", actual, busyRound, expectedCount)
			}
		})
	}
}

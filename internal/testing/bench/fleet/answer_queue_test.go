package fleet

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestAnswersWaitForABufferInOrderOfRoundAndWorkstation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newAnswerQueue(1)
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

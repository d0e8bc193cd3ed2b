package transfer_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/transfer"
)

func TestBackoffGrowsWithTheSilenceAndEndsWithADisconnection(t *testing.T) {
	var backoff transfer.Backoff
	var actual []int
	for second := range 50 {
		if backoff.Advance(time.Unix(int64(second), 0), time.Second, second < 45 || second > 46) {
			actual = append(actual, second)
		}
	}
	if expected := []int{0, 1, 2, 3, 5, 8, 12, 18, 26, 34, 42, 47, 48, 49}; !slices.Equal(actual, expected) {
		t.Errorf("the repetitions are at %v, expected %v", actual, expected)
	}
}

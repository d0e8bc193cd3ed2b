package validator

import (
	"errors"
	"syscall"
	"testing"

	"tavora.example/fedledger/internal/store"
)

func TestOnlyARepeatedReadErrorInTheRecordsIsCorruption(t *testing.T) {
	readError := &store.Failure{Operation: "scan records", Cause: syscall.EIO}
	for results, expected := range map[[2]error]bool{
		{readError, readError}: true, {readError, nil}: false, {syscall.EMFILE, syscall.EMFILE}: false,
	} {
		callCount := 0
		err := repeatAfterReadError(func() error {
			callCount++
			return results[callCount-1]
		})
		if errors.Is(err, store.ErrCorrupt) != expected {
			t.Errorf("results %v give %v, expected isCorrupt=%t", results, err, expected)
		}
	}
}

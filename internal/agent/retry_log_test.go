package agent

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/workstation"
)

func TestOnlyARefusalIsLoggedAsOne(t *testing.T) {
	for failure, isRefusal := range map[error]bool{
		&workstation.OutcomeError{Outcome: workstation.OutcomeRefused}: true,
		fmt.Errorf("save the verified epochs: %w", syscall.ENOSPC):     false,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), refusalRetryDelay/2)
			defer cancel()
			var log strings.Builder
			logger := slog.New(slog.NewTextHandler(&log, nil))
			err := (&agent{logger: logger}).waitAfterRefusal(ctx, failure)
			if strings.Contains(log.String(), "validators refuse") != isRefusal {
				t.Errorf("the log of %q is %q, expected a refusal: %t", err, log.String(), isRefusal)
			}
		})
	}
}

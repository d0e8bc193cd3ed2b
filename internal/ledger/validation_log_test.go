package ledger

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

type stoppedClockHost struct{ host.Host }

func (stoppedClockHost) Now() time.Time { return time.Unix(1, 0) }

func TestForgedPayloadsDoNotFillTheLog(t *testing.T) {
	var output strings.Builder
	flooded := &instance{
		host: stoppedClockHost{}, pool: mempool.NewPool(0, 0), logger: slog.New(slog.NewTextHandler(&output, nil)),
	}
	for index := range byte(100) {
		entry := flooded.pool.AddPayload(&protocol.Payload{}, wire.Digest{index}, 0, time.Time{})
		flooded.rejectPayload(entry, errInvalidSignature)
	}
	if actual := strings.Count(output.String(), "\n"); actual != 1 {
		t.Errorf("the log has %d lines, expected 1", actual)
	}
}

package gateway

import (
	"bytes"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// observedFile calls onWrite during each write.
type observedFile struct {
	SpoolFile
	onWrite func()
}

func (file observedFile) Write(content []byte) (int, error) {
	file.onWrite()
	return len(content), nil
}

func TestOldUploadCountsTowardTheLimitOnlyWhileItWaitsForTheSpool(t *testing.T) {
	upload := &Upload{update: &maskedUpdate{}, parameterCount: 1, stallTimeout: time.Second}
	upload.hasher = protocol.NewUpdateHasher(wire.Domain{})
	body := upload.startBody(time.Time{})
	now := upload.startedAt.Add(upload.stallTimeout)
	var isCountedInWrite bool
	upload.update.file = observedFile{onWrite: func() { isCountedInWrite = upload.isLimitedByGateway(now) }}
	_, err := body.ReadFrom(bytes.NewReader(make([]byte, upload.GetSizeBytes())))
	if err != nil {
		t.Fatal(err)
	}
	if isCounted := upload.isLimitedByGateway(now); !isCountedInWrite || isCounted {
		t.Errorf("isLimitedByGateway is %t in a write and %t after it, expected true and false",
			isCountedInWrite, isCounted)
	}
}

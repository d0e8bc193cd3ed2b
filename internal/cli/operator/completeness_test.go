package operator

import (
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

func TestWaitCoversTheLogAndTheModels(t *testing.T) {
	t.Parallel()
	statuses := []protocol.Status{
		{IsReady: true, MissingEntryCount: 1}, {IsReady: true, IsBlockMissing: true},
		{IsReady: true, MissingArtifactCount: 1}, {IsReady: true},
	}
	for allowsMissingModels, expectedCount := range map[bool]int32{false: 4, true: 3} {
		requireStatusCount(t, statuses, allowsMissingModels, expectedCount)
	}
}

func TestWaitCoversTheCheckpointOfTheLogThatItFound(t *testing.T) {
	t.Parallel()
	requireStatusCount(t, []protocol.Status{
		{IsReady: true, LogSize: 10, CheckpointSize: 5}, {IsReady: true, LogSize: 12, CheckpointSize: 9},
		{IsReady: true, LogSize: 14, CheckpointSize: 10}, {IsReady: true, LogSize: 14, CheckpointSize: 14},
	}, false, 3)
}

func requireStatusCount(t *testing.T, statuses []protocol.Status, allowsMissingModels bool, expectedCount int32) {
	t.Helper()
	var requestCount atomic.Int32
	address := ledgertest.New(4, 1, 1).StartServer(t, func(response *protocol.Response) {
		response.Status = &statuses[requestCount.Add(1)-1]
	})
	key := ledgertest.DeriveKey(ledgertest.FormatWorkstation(0))
	dialer := transport.Dialer{Key: key, SilenceTimeout: testTimeout}
	serverKey := ledgertest.DeriveKey(ledgertest.FormatHospital(0)).GetPublicKey()
	client := &Client{endpoint: apiclient.NewEndpoint(dialer, address, serverKey)}
	_, err := client.WaitUntilComplete(t.Context(), allowsMissingModels)
	client.Close()
	if err != nil || requestCount.Load() != expectedCount {
		t.Errorf("allowsMissingModels=%t: the wait ends with %v after %d statuses, expected %d",
			allowsMissingModels, err, requestCount.Load(), expectedCount)
	}
}

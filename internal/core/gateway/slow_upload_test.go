package gateway_test

import (
	"io"
	"iter"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// steppedReader yields before each byte.
type steppedReader func(struct{}) bool

func (yield steppedReader) Read(buffer []byte) (int, error) {
	if !yield(struct{}{}) {
		return 0, io.ErrUnexpectedEOF
	}
	buffer[0] = 0
	return 1, nil
}

func TestUploadsThatCannotFinishBlockNoOtherRemoteUpload(t *testing.T) {
	const slowCount = 4
	cluster := startSubmitPhase(t, slowCount+1)
	gateway := cluster.Validators[1]
	var sendByteFunctions []func() (struct{}, bool)
	for _, slow := range cluster.Workstations[:slowCount] {
		session := gateway.Node.OpenSession(slow.Key.GetPublicKey())
		session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1}, func(*protocol.Response) {})
		cluster.WaitUntil("the start of the upload", func() bool { return session.GetUpload() != nil })
		upload := session.GetUpload()
		sendByte, stop := iter.Pull(func(yield func(struct{}) bool) { _, _ = upload.ReadFrom(steppedReader(yield)) })
		t.Cleanup(stop)
		sendByteFunctions = append(sendByteFunctions, sendByte)
	}
	healthy := cluster.Workstations[slowCount]
	healthy.StartUpload(gateway)
	const byteInterval = 200 * time.Millisecond
	for range 2 * nodetest.PhaseTimeout / byteInterval {
		for _, sendByte := range sendByteFunctions {
			sendByte()
		}
		cluster.RunFor(byteInterval)
	}
	cluster.RequireSuccess(healthy)
}

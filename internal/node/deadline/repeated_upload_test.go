package deadline_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// loseUpload crashes the first two validators and the gateway of punctual just after the deadline, while that
// workstation has yet to countersign.
func (cluster *outageCluster) loseUpload(punctual *nodetest.Workstation) {
	_, deadline := cluster.startUploads()
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 500*time.Millisecond)
	punctual.SendUpdate(punctual.Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(600 * time.Millisecond)
	for _, gateway := range []*nodetest.Validator{cluster.Validators[0], cluster.Validators[1], punctual.Home} {
		gateway.Stop()
	}
}

// Here the quorum needs one of the two validators, and the other one may return long before it can reach any peer.
func TestUploadIsRepeatedAtAGatewayThatRestartsLongBeforeTheQuorum(t *testing.T) {
	for name, index := range map[string]int{"validator": 2, "member": outageValidatorCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newOutageCluster(t)
			punctual := cluster.active[index]
			cluster.loseUpload(punctual)
			cluster.RunFor(20 * time.Second)
			punctual.Home.Start()
			cluster.RunFor(40 * time.Second)
			cluster.Validators[0].Start()
			cluster.WaitUntil("the gateway's readiness", punctual.Home.Core.IsReady)
			cluster.RunFor(2 * time.Second)
			cluster.Upload(punctual)
		})
	}
}

// slowReader runs cluster for interval before each read of at most chunkBytes.
type slowReader struct {
	io.Reader
	cluster    *outageCluster
	interval   time.Duration
	chunkBytes int
}

func (reader slowReader) Read(buffer []byte) (int, error) {
	reader.cluster.RunFor(reader.interval)
	return reader.Reader.Read(buffer[:min(len(buffer), reader.chunkBytes)])
}

// repeatUploadSlowly returns the answer to an upload of chunkCount chunks that starts 2 s after the restart.
func repeatUploadSlowly(t *testing.T, chunkCount int, interval time.Duration) *protocol.Response {
	cluster := newOutageCluster(t)
	punctual := cluster.active[0]
	cluster.loseUpload(punctual)
	cluster.RunFor(6 * time.Second)
	cluster.Validators[0].Start()
	cluster.Validators[1].Start()
	cluster.RunFor(2 * time.Second)
	session := nodetest.OpenSession(punctual.Home.Core, punctual.Key.GetPublicKey())
	call := func(request protocol.Request) (response *protocol.Response) {
		request.Round = punctual.GetRound()
		session.HandleRequest(&request, func(received *protocol.Response) { response = received })
		cluster.WaitUntil("the response", func() bool { return response != nil })
		return response
	}
	if response := call(protocol.Request{Operation: protocol.BeginUpload}); response.Refusal != nil {
		t.Fatalf("the start of the upload is refused: %v", response.Refusal)
	}
	body := field.AsBytes(punctual.Update.GetVector())
	_, err := session.GetUpload().ReadFrom(slowReader{bytes.NewReader(body), cluster, interval, 1 + len(body)/chunkCount})
	cluster.RequireNoError(err)
	response := call(protocol.Request{Operation: protocol.FinishUpload})
	if response.Commitment == nil {
		return response
	}
	request, err := punctual.Update.Countersign(response.Commitment)
	cluster.RequireNoError(err)
	return call(request)
}

func TestRepeatedUploadMayTakeTheRestOfTheGracePeriod(t *testing.T) {
	t.Parallel()
	if response := repeatUploadSlowly(t, 12, 500*time.Millisecond); response.Proof == nil {
		t.Errorf("the refusal of an upload of 6 s is %v, expected a receipt", response.Refusal)
	}
	refusal := repeatUploadSlowly(t, 12, time.Second).Refusal
	if refusal == nil || refusal.Code != protocol.RefusalLate {
		t.Errorf("the refusal of an upload of 12 s is %v, expected %s", refusal, protocol.RefusalLate)
	}
}

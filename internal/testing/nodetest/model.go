package nodetest

import (
	"bytes"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// ReplaceModel has a quorum approve file, a canonical file of the genesis manifest, and waits until the idle
// round has ended for that change.
func (cluster *Cluster) ReplaceModel(file []byte) {
	running := cluster.listRunning()
	session := running[0].Node.OpenSession(running[0].Key.GetPublicKey())
	sendRequest := func(request protocol.Request) (response *protocol.Response) {
		session.HandleRequest(&request, func(received *protocol.Response) { response = received })
		cluster.WaitUntil("the response to the model upload", func() bool { return response != nil })
		if response.Refusal != nil {
			cluster.test.Fatalf("operation %d is refused: %v", request.Operation, response.Refusal)
		}
		return response
	}
	manifest, err := model.InferManifest(file, model.InferOptions{})
	cluster.RequireNoError(err)
	idleRound := running[0].Node.GetStatus().Round
	motion := &governance.Motion{
		Change:            governance.NewModelChange(manifest, file),
		ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli(),
	}
	sendRequest(protocol.Request{Operation: protocol.BeginModelUpload, Action: &governance.Action{Propose: motion}})
	_, err = session.GetUpload().ReadFrom(bytes.NewReader(file))
	cluster.RequireNoError(err)
	proposal := sendRequest(protocol.Request{Operation: protocol.FinishUpload}).Outcome.Proposal
	cluster.RunFor(time.Second)
	for _, approver := range running[1:running[0].Node.GetStatus().Quorum] {
		approver.ApproveProposal(proposal)
	}
	cluster.WaitForAll("the next round", func(validator *Validator) bool {
		status := validator.Node.GetStatus()
		return status.Round > idleRound && status.CheckpointSize == status.LogSize
	})
}

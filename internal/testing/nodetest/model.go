package nodetest

import (
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
)

// ReplaceModel has a quorum approve file, a canonical file of the genesis manifest, and waits until the idle
// round has ended for that change.
func (cluster *Cluster) ReplaceModel(file []byte) {
	manifest, err := model.InferManifest(file, model.InferOptions{})
	cluster.RequireNoError(err)
	idleRound := cluster.listRunning()[0].Node.GetStatus().Round
	cluster.ApproveUpload(governance.NewModelChange(manifest, file), file)
	cluster.WaitForAll("the next round", func(validator *Validator) bool {
		status := validator.Node.GetStatus()
		return status.Round > idleRound && status.CheckpointSize == status.LogSize
	})
}

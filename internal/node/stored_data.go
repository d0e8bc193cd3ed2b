package node

import (
	"tavora.example/fedledger/internal/node/logstore"
)

// GetLog returns the stored log, which is safe to use outside the event loop.
func (node *Node) GetLog() *logstore.Log { return node.log }

// RepairSegment checks the segment of the log at start, and has it repaired. It is safe outside the event loop.
func (node *Node) RepairSegment(start int64) { node.catchup.RepairSegment(start) }

// RefetchLostArtifacts fetches the models and aggregates whose blobs have disappeared from the store.
func (node *Node) RefetchLostArtifacts() {
	if lostCount := node.artifacts.ForgetLost(); lostCount > 0 {
		node.Logger.Warn("models or aggregates are lost; fetching them from peers", "count", lostCount)
	}
}

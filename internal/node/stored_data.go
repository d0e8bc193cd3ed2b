package node

import (
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
)

// ReadSnapshot returns the snapshot from which a node would start on records, or nil if there is none.
func ReadSnapshot(records store.Store) (*round.Snapshot, error) {
	data, isFound := records.Get(snapshotKey)
	if !isFound {
		return nil, nil
	}
	return round.DecodeSnapshot(data)
}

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

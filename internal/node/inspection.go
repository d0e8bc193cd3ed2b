package node

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Inspect returns the validator's current state. It does not read the disk.
func (node *Node) Inspect() *core.Inspection {
	state := node.state
	inspection := &core.Inspection{
		Status:     node.GetStatus(),
		Membership: state.Membership,
		Snapshot:   state.Snapshot,
		Log:        node.log,
		Epochs:     node.certifier.ListEpochs(membership.FirstEpoch),
		Models:     state.Models,
		NormLimit:  state.GetNormLimit(),
		Evaluation: state.StudyState.Evaluation,

		GuiltyHospitals: slices.Clone(state.ListGuiltyHospitals()),
		EndedRounds:     node.participations.ListParticipations(),
		EarlierRounds:   node.participations.ListEarlierParticipations(),
		CurrentRound:    statistics.NewParticipation(state),
		FailureReports:  maps.Clone(node.sessions.FailureReports),
		OpenProposals:   slices.Clone(state.Governance.ListOpenProposals()),

		HasTooFewWorkstations: !state.HasEnoughWorkstations(),

		LoadArtifact: func(digest wire.Digest) []byte { return artifact.Load(node.Store, digest) },
	}
	for _, member := range state.Membership.Hospitals[len(state.Committee.Keys):] {
		inspection.Members = append(inspection.Members, protocol.PeerHealth{
			Hospital: member.Name, IsConnected: node.peers.IsConnected(member.Key),
			Round: node.peers.GetStatus(member.Key).Round,
		})
	}
	inspection.Checkpoint, _ = node.certifier.GetLatest()
	roles := node.roleManager.roles
	if roles != nil && roles.gateway != nil && roles.phase == state.Phase && len(state.CheckIns) > 0 {
		_, inspection.Deadline = roles.timer.GetWindow()
	}
	return inspection
}

package nodetest

import (
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// GetUploadBound returns H(h) under the genesis settings for the hospital with index.
func (cluster *Cluster) GetUploadBound(index int) time.Duration {
	members := &cluster.Genesis.Membership
	bounds := membership.NewDrainBounds(members.Hospitals, &members.Settings, cluster.parameterCount)
	return bounds.GetUploadBound(&members.Hospitals[index])
}

// StopAsDrained stops the validator after a heartbeat that keeps the others from waiting for it in phase of round.
func (validator *Validator) StopAsDrained(round uint64, phase protocol.Phase) {
	cluster := validator.cluster
	validator.Stop()
	status := peers.Status{Epoch: cluster.Committee.Epoch, Round: round, Phase: phase, IsDue: true}
	for index := range cluster.Committee.Keys {
		cluster.Inject(validator.Index, index, wire.NewMessage(wire.KindPeerStatus, status))
	}
}

package transport

import (
	"time"

	"tavora.example/fedledger/internal/identity"
)

// PacingPolicy describes the peers that are not validators of other hospitals. Its zero value lists none.
type PacingPolicy struct {
	// IsStandby marks the peers that have no say in the rates, so that each hospital has one.
	IsStandby map[identity.PublicKey]bool
	// IsLocal marks the peers on the hospital's own network, whose data does not use the uplink.
	IsLocal map[identity.PublicKey]bool
}

// countHospitals counts the own hospital, and each other one whose validator is in addresses.
func (policy PacingPolicy) countHospitals(addresses map[identity.PublicKey]string) int {
	count := 1
	for key := range addresses {
		if !policy.IsStandby[key] && !policy.IsLocal[key] {
			count++
		}
	}
	return count
}

// SetPacingPolicy applies from the next Acceptor.SetAccess, and must not run with that.
func (mesh *Mesh) SetPacingPolicy(policy PacingPolicy) { mesh.pacingPolicy = policy }

// isPacingOutdated reports whether key is a peer that would be paced differently if it started now.
func (mesh *Mesh) isPacingOutdated(key identity.PublicKey, _ string) bool {
	peer := mesh.getPeer(key)
	policy := mesh.pacingPolicy
	return peer != nil && (peer.isLocal != policy.IsLocal[key] || peer.isStandby != policy.IsStandby[key])
}

func (mesh *Mesh) startPacing(peer *peer) {
	peer.isLocal = mesh.pacingPolicy.IsLocal[peer.key]
	peer.isStandby = mesh.pacingPolicy.IsStandby[peer.key]
	peer.pacer = mesh.wideArea.NewPeer(!peer.isStandby)
	if peer.isLocal {
		peer.pacer = mesh.localArea.NewPeer(false)
	}
}

// localAreaRate, of 100 Gbit/s, leaves the hospital's own network to TCP.
const localAreaRate = 100e9 / 8

// systemClock implements pacing.Clock.
type systemClock struct{}

func (systemClock) Now() time.Time { return time.Now() }

func (systemClock) RunAfter(delay time.Duration, callback func()) { time.AfterFunc(delay, callback) }

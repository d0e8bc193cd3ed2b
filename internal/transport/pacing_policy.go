package transport

import (
	"context"
	"net"

	"tavora.example/fedledger/internal/identity"
)

// PacingPolicy describes the peers that are not validators of other hospitals. Its zero value lists none.
type PacingPolicy struct {
	// IsStandby marks the peers that get no probes, so that each hospital has one say in the rate.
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

// SetMaxRate caps the paced data at bytesPerSecond. With 0 there is no cap.
func (mesh *Mesh) SetMaxRate(bytesPerSecond float64) { mesh.scheduler.SetMaxRate(bytesPerSecond) }

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func (mesh *Mesh) needsPacing(key identity.PublicKey, address string) bool {
	return !isLoopback(address) && !mesh.pacingPolicy.IsLocal[key]
}

// isPacingOutdated reports whether key is a peer that would be paced or probed differently if it started at address.
func (mesh *Mesh) isPacingOutdated(key identity.PublicKey, address string) bool {
	peer := mesh.getPeer(key)
	isPaced := mesh.needsPacing(key, address)
	isProbed := isPaced && !mesh.pacingPolicy.IsStandby[key]
	return peer != nil && (isPaced != (peer.path != nil) || isProbed != peer.isProbed)
}

// startPacing registers peer with the scheduler until ctx ends, unless its data uses no wide-area link.
func (mesh *Mesh) startPacing(ctx context.Context, peer *peer) {
	if !mesh.needsPacing(peer.key, *peer.address.Load()) {
		return
	}
	peer.isProbed = !mesh.pacingPolicy.IsStandby[peer.key]
	peer.path = mesh.scheduler.AddPath(peer.isProbed)
	context.AfterFunc(ctx, peer.path.Close)
}

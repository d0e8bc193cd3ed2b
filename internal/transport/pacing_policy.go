package transport

import (
	"time"

	"tavora.example/fedledger/internal/identity"
)

// isLocalPeer reports whether key is on the hospital's own network, where data does not use the uplink.
func (mesh *Mesh) isLocalPeer(key identity.PublicKey) bool {
	return mesh.limitPolicy.OwnHospital != "" && mesh.limitPolicy.FindHospital(key) == mesh.limitPolicy.OwnHospital
}

// countHospitals counts the own hospital, and each other one whose validator is in addresses.
func (mesh *Mesh) countHospitals(addresses map[identity.PublicKey]string) int {
	count := 1
	for key, address := range addresses {
		if address != "" && !mesh.isLocalPeer(key) {
			count++
		}
	}
	return count
}

// isPacingOutdated reports whether key is a peer that would be paced differently if it started now.
func (mesh *Mesh) isPacingOutdated(key identity.PublicKey, address string) bool {
	peer := mesh.getPeer(key)
	return peer != nil && (peer.isLocal != mesh.isLocalPeer(key) || (*peer.address.Load() == "") != (address == ""))
}

func (mesh *Mesh) startPacing(peer *peer) {
	peer.isLocal = mesh.isLocalPeer(peer.key)
	// A light gateway, which has no address, has no say in the rates.
	peer.pacer = mesh.wideArea.NewPeer(*peer.address.Load() != "")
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

package node

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// shareKeyRetryDelay follows a failure of the ShareKeyStore.
const shareKeyRetryDelay = 10 * time.Second

// ShareKeyStore holds the private share keys. Its methods run outside the event loop, one at a time.
type ShareKeyStore interface {
	// CreateKey returns a fresh random key that survives a power loss.
	CreateKey() (*escrow.PrivateShareKey, error)
	// DeleteKey removes the key whose public half is publicKey.
	DeleteKey(publicKey escrow.PublicShareKey) error
}

type shareKeyRotation struct {
	// candidate is the key to announce, until a round uses it.
	candidate *escrow.PublicShareKey
	// isBusy is set during a call of the store, and for shareKeyRetryDelay after a failed one.
	isBusy bool
}

func (node *Node) findShareKeyIndex(publicKey escrow.PublicShareKey) int {
	return slices.IndexFunc(node.ShareKeys, func(key *escrow.PrivateShareKey) bool {
		return key.HasPublicKey(publicKey)
	})
}

// updateShareKeys takes the next step of a rotation: create a key, announce it, and delete the older ones once a round
// uses it. No earlier round needs those, because shares are stored decrypted.
func (node *Node) updateShareKeys() {
	state, rotation := node.state, &node.rotation
	if node.roles == nil || node.ShareKeyStore == nil || rotation.isBusy {
		return
	}
	hospital := &state.Membership.Hospitals[node.roles.self]
	announced := state.Governance.GetNextMembership().Hospitals[node.roles.self].ShareKey
	if rotation.candidate != nil && *rotation.candidate == hospital.ShareKey {
		rotation.candidate = nil
	}
	if node.findShareKeyIndex(hospital.ShareKey) > 0 {
		obsolete := node.ShareKeys[0].GetPublicKey()
		node.callShareKeyStore(func() (func(), error) {
			err := node.ShareKeyStore.DeleteKey(obsolete)
			// A subslice would keep the deleted private key reachable in memory.
			return func() { node.ShareKeys = slices.Clone(node.ShareKeys[1:]) }, err
		})
		return
	}
	createdUnixMillis := cmp.Or(state.Snapshot.Governance.ShareKeyTimes[hospital.Name], node.Genesis.FoundedUnixMillis)
	age := state.GetTime().Sub(time.UnixMilli(createdUnixMillis)).Abs()
	isExpired := node.ShareKeyLifetime > 0 && age >= node.ShareKeyLifetime
	// A routine rotation waits for a round with check-ins, so that it never makes an idle ledger produce a block.
	isDue := announced == hospital.ShareKey && isExpired && len(state.CheckIns) > 0
	switch {
	case !isDue && node.findShareKeyIndex(announced) >= 0:
		// The validator holds the key of the next round, and that key needs no rotation.
	case rotation.candidate != nil:
		node.submitAction(wire.HashBytes(rotation.candidate[:]), &governance.Action{ShareKey: rotation.candidate})
	default:
		node.callShareKeyStore(func() (func(), error) {
			key, err := node.ShareKeyStore.CreateKey()
			return func() {
				node.ShareKeys = append(slices.Clip(node.ShareKeys), key)
				rotation.candidate = new(key.GetPublicKey())
				node.Logger.Info("announcing a new share key", "round", node.state.Domain.Round)
			}, err
		})
	}
}

// callShareKeyStore runs call outside the event loop, and then its completion on the loop unless it failed.
func (node *Node) callShareKeyStore(call func() (completion func(), err error)) {
	node.rotation.isBusy = true
	node.Host.Go(func() func() {
		completion, err := call()
		if err != nil {
			return func() {
				node.Logger.Error("cannot rotate the share key", "error", err, "retry_delay", shareKeyRetryDelay)
				node.Host.After(shareKeyRetryDelay, func() { node.rotation.isBusy = false })
			}
		}
		return func() {
			node.rotation.isBusy = false
			completion()
			node.requestUpdate(0)
		}
	})
}

package node

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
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

// shareKeyRing holds and rotates the private share keys.
type shareKeyRing struct {
	*replica
	actions *actionSubmitter
	// keys is oldest first.
	keys []*escrow.PrivateShareKey
	// candidate is the key to announce, until a round uses it.
	candidate *escrow.PublicShareKey
	// isBusy is set during a call of the store, and for shareKeyRetryDelay after a failed one.
	isBusy bool
}

func (ring *shareKeyRing) findShareKeyIndex(publicKey escrow.PublicShareKey) int {
	return slices.IndexFunc(ring.keys, func(key *escrow.PrivateShareKey) bool {
		return key.HasPublicKey(publicKey)
	})
}

// updateShareKeys takes the next step of a rotation: create a key, announce it, and delete the older ones once a round
// uses it. No earlier round needs those, because shares are stored decrypted.
func (ring *shareKeyRing) updateShareKeys(self identity.HospitalIndex) {
	state := ring.state
	if ring.ShareKeyStore == nil || ring.isBusy {
		return
	}
	hospital := &state.Membership.Hospitals[self]
	announced := state.Governance.GetNextMembership().Hospitals[self].ShareKey
	if ring.candidate != nil && *ring.candidate == hospital.ShareKey {
		ring.candidate = nil
	}
	if ring.findShareKeyIndex(hospital.ShareKey) > 0 {
		obsolete := ring.keys[0].GetPublicKey()
		ring.callShareKeyStore(func() (func(), error) {
			err := ring.ShareKeyStore.DeleteKey(obsolete)
			// A subslice would keep the deleted private key reachable in memory.
			return func() { ring.keys = slices.Clone(ring.keys[1:]) }, err
		})
		return
	}
	createdUnixMillis := cmp.Or(state.Snapshot.Governance.ShareKeyTimes[hospital.Name], ring.Genesis.FoundedUnixMillis)
	age := state.GetTime().Sub(time.UnixMilli(createdUnixMillis)).Abs()
	isExpired := ring.ShareKeyLifetime > 0 && age >= ring.ShareKeyLifetime
	// A routine rotation waits for a round with check-ins, so that it never makes an idle ledger produce a block.
	isDue := announced == hospital.ShareKey && isExpired && len(state.CheckIns) > 0
	switch {
	case !isDue && ring.findShareKeyIndex(announced) >= 0:
		// The validator holds the key of the next round, and that key needs no rotation.
	case ring.candidate != nil:
		nonce := wire.HashBytes(ring.candidate[:])
		ring.actions.submitAction(self, nonce, &governance.Action{ShareKey: ring.candidate})
	default:
		ring.callShareKeyStore(func() (func(), error) {
			key, err := ring.ShareKeyStore.CreateKey()
			return func() {
				ring.keys = append(slices.Clip(ring.keys), key)
				ring.candidate = new(key.GetPublicKey())
				ring.Logger.Info("announcing a new share key", "round", ring.state.Domain.Round)
			}, err
		})
	}
}

// callShareKeyStore runs call outside the event loop, and then its completion on the loop unless it failed.
func (ring *shareKeyRing) callShareKeyStore(call func() (completion func(), err error)) {
	ring.isBusy = true
	ring.Host.Go(func() func() {
		completion, err := call()
		if err != nil {
			return func() {
				ring.Logger.Error("cannot rotate the share key", "error", err, "retry_delay", shareKeyRetryDelay)
				ring.Host.After(shareKeyRetryDelay, func() { ring.isBusy = false })
			}
		}
		return func() {
			ring.isBusy = false
			completion()
			ring.requestUpdate(0)
		}
	})
}

func (ring *shareKeyRing) findShareKey(publicKey escrow.PublicShareKey) *escrow.PrivateShareKey {
	if index := ring.findShareKeyIndex(publicKey); index >= 0 {
		return ring.keys[index]
	}
	ring.Logger.Warn("the share key that the ledger names is missing, so this validator holds no shares until it has "+
		"announced a new one", "round", ring.state.Domain.Round)
	return nil
}

package node

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// shareKeyRetryDelay follows a failure of the ShareKeyStore.
const shareKeyRetryDelay = 10 * time.Second

// idleRotationDivisor divides ShareKeyLifetime into the time for which a rotation waits for a round's first check-in,
// also after a restart: 15 minutes by default.
const idleRotationDivisor = 96

// minIsolationTimeout is the least time without a quorum after which the keys are deleted, whatever their lifetime.
const minIsolationTimeout = time.Hour

// shareKeyRing holds and rotates the private share keys.
type shareKeyRing struct {
	*replica
	actions *actionSubmitter
	// keys is oldest first.
	keys []*escrow.PrivateShareKey
	// candidate is the key to announce, until a round uses it. It was created in candidateRound.
	candidate      *escrow.PublicShareKey
	candidateRound uint64
	// firstKeyRound is the first round that can have used the current key, or 0 if an earlier process announced it.
	firstKeyRound uint64
	// isBusy is set during a call of the store, and for shareKeyRetryDelay after a failed one.
	isBusy bool
	// isolatedSince is zero while the validator hears a quorum.
	isolatedSince time.Time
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
		ring.firstKeyRound = ring.candidateRound + 1
	}
	if ring.findShareKeyIndex(hospital.ShareKey) > 0 {
		ring.deleteOldestKey()
		return
	}
	isDue := announced == hospital.ShareKey && ring.isRotationDue(hospital.Name)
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
				ring.candidateRound = ring.state.Domain.Round
				ring.Logger.Info("announcing a new share key", "round", ring.state.Domain.Round)
			}, err
		})
	}
}

func (ring *shareKeyRing) deleteOldestKey() {
	obsolete := ring.keys[0].GetPublicKey()
	ring.callShareKeyStore(func() (func(), error) {
		err := ring.ShareKeyStore.DeleteKey(obsolete)
		// A subslice would keep the deleted private key reachable in memory.
		return func() { ring.keys = slices.Clone(ring.keys[min(1, len(ring.keys)):]) }, err
	})
}

// deleteKeysAfterIsolation deletes the round's key and all older ones once the validator has heard no quorum for their
// lifetime. It may have missed its departure, and they decrypt the check-ins of ended rounds. The open round's shares
// are stored decrypted, so after a partition that round still ends.
func (ring *shareKeyRing) deleteKeysAfterIsolation() {
	state, now := ring.state, ring.Host.Now()
	index := state.Committee.FindIndex(ring.self)
	if index < 0 || state.Height == 0 || ring.peers.HasQuorum(state.Committee) {
		ring.isolatedSince = time.Time{}
		return
	}
	if ring.isolatedSince.IsZero() {
		ring.isolatedSince = now
	}
	if ring.ShareKeyStore == nil || ring.ShareKeyLifetime == 0 || ring.isBusy ||
		now.Sub(ring.isolatedSince) < max(ring.ShareKeyLifetime, minIsolationTimeout) {
		return
	}
	if ring.findShareKeyIndex(state.Membership.Hospitals[index].ShareKey) >= 0 {
		ring.Logger.Warn("deleting a share key, because no quorum has answered for share_key_lifetime")
		ring.deleteOldestKey()
	}
}

// isRotationDue reports whether the key of hospital has expired. A rotation ends a round without check-ins, so in one
// it waits for workstations, and skips a key that has decrypted nothing.
func (ring *shareKeyRing) isRotationDue(hospital string) bool {
	state := ring.state
	now := state.GetTime()
	if len(state.CheckIns) == 0 {
		now = ring.Host.Now() // The agreed time does not advance.
		lastActiveRound := state.Domain.Round - 1 - state.Snapshot.Governance.IdleRoundCount
		checkInTimeout := time.Duration(state.Study.Settings.CheckInTimeout)
		// The end of each paused round restarts the delay.
		delay := min(ring.ShareKeyLifetime/idleRotationDivisor, maxPausedRoundAge/4)
		if lastActiveRound < max(1, ring.firstKeyRound) || now.Sub(ring.openedAt) < max(checkInTimeout, delay) {
			return false
		}
	}
	createdUnixMillis := cmp.Or(state.Snapshot.Governance.ShareKeyTimes[hospital], ring.Genesis.FoundedUnixMillis)
	return ring.ShareKeyLifetime > 0 && now.Sub(time.UnixMilli(createdUnixMillis)).Abs() >= ring.ShareKeyLifetime
}

// callShareKeyStore runs call outside the event loop, and then its completion on the loop unless it failed.
func (ring *shareKeyRing) callShareKeyStore(call func() (completion func(), err error)) {
	ring.isBusy = true
	ring.Host.Go(func() func() {
		completion, err := call()
		ring.Tasks.RecordResult(host.TaskShareKeyRotation, err)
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

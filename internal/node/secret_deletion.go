package node

import (
	"errors"
	"math"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/store"
)

// deleteSecrets deletes all shares and share keys, while the validator has no roles. It blocks the event loop, so that
// no later step finds them.
func (manager *roleManager) deleteSecrets() (err error) {
	custody.DeleteEndedRounds(manager.Store, math.MaxUint64)
	if manager.ShareKeyStore != nil {
		for _, key := range manager.shareKeys.keys {
			err = errors.Join(err, manager.ShareKeyStore.DeleteKey(key.GetPublicKey()))
		}
	}
	manager.shareKeys.keys = nil
	manager.shareKeys.candidate = nil
	return err
}

// deleteSecretsOfLostRounds deletes the secrets if the ledger has lost a round whose shares may have been released.
func (manager *roleManager) deleteSecretsOfLostRounds() {
	if !manager.releases.isReleasedRoundLost() && !manager.releases.isRosterLost() {
		return
	}
	current := manager.state.Domain.Round
	if len(manager.shareKeys.keys) > 0 {
		manager.Logger.Warn("deleting the share keys, because the ledger may have lost a round that used them",
			"round", current)
	}
	err := manager.deleteSecrets()
	if err != nil {
		panic(&store.Failure{Operation: "delete the share keys of lost rounds", Cause: err})
	}
	manager.releases.resetRelease(current, unknownClosure)
}

// deleteSecretsAfterDeparture ends the roles and deletes the secrets, and again if a rotation has added a key.
func (manager *roleManager) deleteSecretsAfterDeparture() {
	departure := &manager.departure
	wasDeparted := departure.isDeparted
	departure.isDeparted = departure.hasDeparted()
	if !departure.isDeparted || wasDeparted && len(manager.shareKeys.keys) == 0 {
		return
	}
	manager.Logger.Info("deleting the shares and share keys, because the validator is removed or replaced")
	manager.stopRoles()
	err := manager.deleteSecrets()
	manager.Tasks.RecordResult(host.TaskSecretDeletion, err)
	if err != nil {
		manager.Logger.Error("cannot delete the share keys; the next start tries again", "error", err)
	}
}

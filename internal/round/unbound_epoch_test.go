package round_test

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/wire"
)

// Both histories have replaced a validator's key in protocol 5, with different keys.
func TestHistoriesThatDivergedBeforeTheUpgradeSignDifferentVotes(t *testing.T) {
	upgradeWithKey := func(name string) wire.Digest {
		ledger := newStudyLedger(t, 4, 0, 1)
		ledger.keys["h3"] = deriveKey(name)
		ledger.upgradeFromProtocol5(func(snapshot *round.Snapshot) {
			snapshot.Domain.Epoch++
			snapshot.Membership.Hospitals[3].Key = deriveKey(name).GetPublicKey()
		})
		return ledger.Committee.KeysDigest
	}
	abandoned, agreed := upgradeWithKey("abandoned"), upgradeWithKey("agreed")
	knownissue.ExpectFailure(t, "an epoch of protocol 5 does not bind its validators' keys", func() error {
		if abandoned == agreed {
			return errors.New("the votes of both histories sign the same KeysDigest")
		}
		return nil
	})
}

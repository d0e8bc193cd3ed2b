package workstation

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/membership"
)

// A receipt that is fetched after its round has a checkpoint that already covers the next opening.
func TestLateReceiptIsNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		requireValue(cluster.prepareUpdate().Submit(t.Context()))
		cluster.EndEpoch()
		restarted := cluster.newClient(0, Config{})
		requireValue(restarted.GetReceipt(t.Context(), 1))
		if _, err := restarted.WaitForRound(t.Context(), 2); err != nil {
			t.Fatal(err)
		}
	})
}

func TestReceiptOfAnEndedEpochMustBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		original := requireValue(cluster.prepareUpdate().Submit(t.Context()))
		cluster.EndEpoch()
		renewed := requireValue(cluster.newClient(0, Config{}).GetReceipt(t.Context(), 1))
		file := *cluster.Genesis
		file.Epochs = []membership.EpochProof{membership.EpochProof(renewed.listEpochProofs()[0])}
		exported := requireValue(ParseGenesis(requireValue(file.Format())))
		if err := VerifyReceipt(exported, original); !errors.Is(err, ErrEndedEpoch) {
			t.Errorf("a receipt that the founders signed gives %v, expected %v", err, ErrEndedEpoch)
		}
		if err := VerifyReceipt(exported, renewed); err != nil {
			t.Error(err)
		}
	})
}

func TestRestartedClientKeepsItsEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		cluster.EndEpoch()
		var saved []byte
		saveErr := errors.New("disk full")
		client := cluster.newClient(0, Config{SaveTrust: func(trust []byte) error {
			saved = trust
			return saveErr
		}})
		if _, err := client.WaitForRound(t.Context(), 2); !errors.Is(err, saveErr) {
			t.Fatalf("WaitForRound returns %v, expected %v", err, saveErr)
		}
		saveErr = nil
		receipt := requireValue(cluster.joinRound(2, client)[0].Submit(t.Context(), cluster.Model))
		for name, config := range map[string]Config{"Trust": {Trust: saved}, "LastReceipt": {LastReceipt: receipt}} {
			if trust := cluster.newClient(0, config).trust; trust.GetEpoch() != 2 || trust.GetPinnedRound() != 2 {
				t.Errorf("%s gives epoch %d and pinned round %d, expected epoch 2 and round 2",
					name, trust.GetEpoch(), trust.GetPinnedRound())
			}
		}
		_, err := loadTrust(Config{Genesis: newCluster(t, 4, 2).genesis, Trust: saved})
		if err == nil || !strings.Contains(err.Error(), "ledger") {
			t.Errorf("the trust of another ledger gives %v, expected an error that names the ledger", err)
		}
	})
}

// Version 1 stored all epochs that the client knew, also if a lagging validator had served an earlier checkpoint.
func TestVersion1ReceiptWithLaterEpochsVerifiesWithTheFoundingFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		receipt := requireValue(cluster.prepareUpdate().Submit(t.Context()))
		cluster.EndEpoch()
		cluster.EndEpoch()
		receipt.Epochs = requireValue(cluster.newClient(0, Config{}).GetReceipt(t.Context(), 1)).Epochs
		if err := VerifyReceipt(cluster.genesis, receipt); err != nil {
			t.Error(err)
		}
		file := *cluster.Genesis
		file.Epochs = []membership.EpochProof{membership.EpochProof(receipt.listEpochProofs()[0])}
		exported := requireValue(ParseGenesis(requireValue(file.Format())))
		if err := VerifyReceipt(exported, receipt); !errors.Is(err, ErrEndedEpoch) {
			t.Errorf("a genesis file of epoch 2 gives %v, expected %v", err, ErrEndedEpoch)
		}
	})
}

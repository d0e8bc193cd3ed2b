package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestDepartedValidatorDeletesTheSharesOfAnInvestigatedRound(t *testing.T) {
	cluster := nodetest.NewCluster(t, 5, 1, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.Upload(cluster.Workstations...)
	cluster.WaitForResult(cluster.Workstations[0])
	cluster.RunFor(5 * time.Second)
	if names := cluster.Validators[4].Disk.ListBlobs(custody.BlobDirectory); len(names) > 0 {
		t.Errorf("the departed validator keeps the shares in %v", names)
	}
}

type countingShareKeyStore struct{ createdCount, deletedCount int }

func (store *countingShareKeyStore) CreateKey() (*escrow.PrivateShareKey, error) {
	store.createdCount++
	return escrow.DeriveShareKey([32]byte{byte(store.createdCount)}), nil
}

func (store *countingShareKeyStore) DeleteKey(escrow.PublicShareKey) error {
	store.deletedCount++
	return nil
}

func TestIdleLedgerReplacesOnlyAUsedShareKey(t *testing.T) {
	const lifetime = time.Minute
	for roundCount := range 2 {
		cluster := nodetest.NewCluster(t, 4, 1)
		keyStore := &countingShareKeyStore{}
		validator := cluster.Validators[3]
		validator.AdjustConfig = func(config *node.Config) {
			config.ShareKeyStore = keyStore
			config.ShareKeyLifetime = lifetime
		}
		validator.Stop()
		validator.Start()
		cluster.RunFor(5 * time.Second)
		for range roundCount {
			cluster.RunRound(cluster.Workstations...)
		}
		cluster.RunFor(lifetime / 2)
		earlyCount := keyStore.createdCount
		cluster.RunFor(4 * lifetime)
		if expected := (countingShareKeyStore{roundCount, roundCount}); earlyCount != 0 || *keyStore != expected {
			t.Errorf("after %d rounds, %d keys are created early and the counts are %+v, expected 0 and %+v",
				roundCount, earlyCount, *keyStore, expected)
		}
	}
}

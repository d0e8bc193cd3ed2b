package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestShareKeyWithALongLifetimeRotatesDuringAPause(t *testing.T) {
	for _, lifetime := range []time.Duration{24 * time.Hour, 7 * 24 * time.Hour} {
		cluster := nodetest.NewCluster(t, 4, 1)
		cluster.RunRound(cluster.Workstations...)
		cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining})
		cluster.RunFor(time.Minute)
		keyStore := &countingShareKeyStore{}
		cluster.Validators[3].AdjustConfig = func(config *core.Config) {
			config.ShareKeyStore = keyStore
			config.ShareKeyLifetime = lifetime
		}
		stopValidators(cluster)
		cluster.RunFor(2 * lifetime)
		for _, validator := range cluster.Validators {
			validator.Start()
		}
		cluster.RunFor(3 * time.Hour)
		if expected := (countingShareKeyStore{1, 1}); *keyStore != expected {
			t.Errorf("with lifetime %v, the counts of share keys are %+v, expected %+v", lifetime, *keyStore, expected)
		}
	}
}

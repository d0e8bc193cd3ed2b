package node_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// Each validator receives what a departed one would that reaches no former peer.
func TestIsolatedValidatorsDeleteTheirShareKeysAndKeepTheRound(t *testing.T) {
	t.Parallel()
	const lifetime = time.Hour
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	for _, validator := range cluster.Validators {
		attachDirectory := validator.AdjustConfig
		validator.AdjustConfig = func(config *core.Config) {
			attachDirectory(config)
			config.ShareKeyLifetime = lifetime
		}
		validator.Stop()
		validator.Start()
	}
	waitForOpenRound(cluster, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	requireKeys := func(expected bool) {
		t.Helper()
		for index, validator := range cluster.Validators {
			hasKey := slices.ContainsFunc(directories[index].keys, func(key *escrow.PrivateShareKey) bool {
				return key.HasPublicKey(validator.ShareKey.GetPublicKey())
			})
			if hasKey != expected {
				t.Fatalf("validator %d has hasKey=%t, expected %t", index, hasKey, expected)
			}
		}
	}
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = true }
	cluster.RunFor(lifetime - time.Minute)
	requireKeys(true)
	cluster.RunFor(2 * time.Minute)
	requireKeys(false)
	for _, validator := range cluster.Validators {
		validator.Stop()
		validator.Start()
	}
	cluster.Intercept = nil
	waitForOpenRound(cluster, 1)
	cluster.RequirePublished(cluster.Workstations[1:]...)
	waitForOpenRound(cluster, 2)
	cluster.RunFor(time.Minute)
	cluster.RunRound(cluster.Workstations...)
}
